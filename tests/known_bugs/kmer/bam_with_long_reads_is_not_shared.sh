#!/usr/bin/env bash
# Promise: all processes share the reading of BAM. These reads have three million bases each.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
reads 4 3000000 | samtools import -0 - -o in.bam || exit 2
relay-kmer count -n 3 in.bam --histo out.histo 2>log || exit 2
grep -q "read by 1 process" log || { echo "ok: the reading was shared"; exit 0; }
echo "BUG: one process of three read all of a BAM file"; exit 1
