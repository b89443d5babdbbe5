#!/usr/bin/env bash
# Promise (docs/kmer.md): lines may be wrapped. These have one letter each.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python3 -c 'print(("@r\n" + "\n".join("ACGT" * 40 + "+" + "@I+I" * 40) + "\n") * 50, end="")' >in.fq
relay-kmer count -q -n 7 in.fq --histo out.histo 2>log && { echo "ok: it was counted"; exit 0; }
grep -q "sound as a whole" log || exit 2
echo "BUG: a sound file of FASTQ was refused"; exit 1
