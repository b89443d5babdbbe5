"""A shared library is versioned, and exports what its header declares and nothing else.

Usage: exports_test.py LIBRARY HEADER PREFIX
"""

import pathlib
import re
import subprocess
import sys

library, header, prefix = sys.argv[1:]


def output_of(*command):
    return subprocess.run([*command, library], check=True, capture_output=True, text=True).stdout


code = re.sub(r"/\*.*?\*/", "", pathlib.Path(header).read_text(), flags=re.DOTALL)
declared = set(re.findall(rf"\b({prefix}\w+)\(", code))
declared |= set(re.findall(rf"extern const \w+ ({prefix}\w+)", code))

symbols = [line.split() for line in output_of("nm", "--dynamic", "--defined-only").splitlines()]
exported = {name.split("@")[0] for _, kind, name in symbols if kind != "A"}

assert exported == declared, f"in the header or the library only: {exported ^ declared}"
assert re.search(r"SONAME\s+librelay\S*\.so\.\d+\n", output_of("objdump", "--private-headers"))
