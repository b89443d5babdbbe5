#!/bin/bash
# Truncated input is an error. A killed bcl2fastq leaves whole blocks of whole records and no end
# block, and so does one that has finished. So does any killed writer that ends its blocks early.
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
# This writer has an end block, and puts 200 reads into each of the others.
end_block = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")
open("cut_of_another.gz", "wb").write((block * 20 + end_block)[:10 * len(block)])
END
count() { timeout -k 2 40 relay run -n 2 --no-pin relay-kmer count -q "$1"; }
count whole.gz || exit 2
cmp whole.gz cut_of_another.gz && echo "half of the other writer's file is the whole of this one"
count cut.gz || count cut_of_another.gz || { echo "ok: the cuts were noticed"; exit 0; }
echo "BUG: some of the blocks passed for a whole file"; exit 1
