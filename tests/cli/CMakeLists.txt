# What the command lines of all programs have in common.
add_python_test(cli.numbers numbers_test.py ARGS -v LABELS cli TIMEOUT 300 PROCESSORS 2)
