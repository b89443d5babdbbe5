"""Copies build/bin with another hint in each read-ahead prefetch."""
import re, shutil
for name, hint in (("t1", 2), ("nta", 0)):
    shutil.copytree("build/bin", name, dirs_exist_ok=True)
    code = open("build/bin/relay-bench", "rb").read()
    change = lambda m: m[0][:2] + bytes([m[0][2] & 0xc7 | hint << 3]) + m[0][3:]
    open(name + "/relay-bench", "wb").write(re.sub(rb"\x0f\x18(?:[\x88-\x8f]|\x8c\x24)\x00\x0c\x00\x00", change, code))
