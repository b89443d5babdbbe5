#!/bin/bash
# K8: truncated input is an error. A killed bcl2fastq leaves whole blocks of whole records and no end
# block, and so does one that has finished.
source "$(dirname "$0")/common.bash"

python3 - <<'END' || exit 2
import struct, zlib
header = b"@A00123:45:HXXXXDSXX:1:1101:1000:2000 1:N:0:ACGT\n"
text = (header + b"A" * 100 + b"\n+\n" + b"I" * 100 + b"\n") * 200
packer = zlib.compressobj(4, zlib.DEFLATED, -15)
body = packer.compress(text) + packer.flush()
block = (b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", len(body) + 25) + body +
         struct.pack("<II", zlib.crc32(text), len(text)))
open("whole.gz", "wb").write(block * 10)
open("cut.gz", "wb").write(block * 4)
END
count() { timeout -k 2 40 relay run -n 2 --no-pin relay-kmer count -q "$1"; }
count whole.gz || exit 2
count cut.gz || { echo "ok: the cut was noticed"; exit 0; }
echo "BUG: four blocks of ten passed for a whole file"; exit 1
