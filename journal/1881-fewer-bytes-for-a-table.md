# 1881-fewer-bytes-for-a-table
