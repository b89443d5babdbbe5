#!/bin/bash
# Truncated input is an error. The front of a FASTA file is a FASTA file too.
source "$(dirname "$0")/common.bash"

reads 100 200 >whole.fa
head -c 10000 whole.fa >cut.fa
count() { timeout -k 2 40 relay run -n 2 --no-pin relay-kmer count -q "$1"; }
count whole.fa || exit 2
count cut.fa || { echo "ok: the cut was noticed"; exit 0; }
echo "BUG: half of a FASTA file passed for whole"; exit 1
