#!/bin/bash
# Reads that are given twice are refused. That misses a copy in another order, such as sorted BAM.
source "$(dirname "$0")/common.bash"

reads 100 200 >one.fa
{ tail -n 100 one.fa; head -n 100 one.fa; } >other.fa
count() { timeout -k 2 40 relay run -n 2 --no-pin relay-kmer count -q "$@"; }
count other.fa || exit 2
count one.fa other.fa || { echo "ok: the repeat was noticed"; exit 0; }
echo "BUG: every read was counted twice"; exit 1
