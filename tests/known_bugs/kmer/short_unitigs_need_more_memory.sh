#!/bin/bash
# A graph takes about 80 bytes for each k-mer that is kept. Here nearly each is a unitig of its own.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

flanks=$(reads 1 80 | tail -n 1)
reads 600000 20 | sed "/^>/!s/.*/${flanks:0:40}&${flanks:40}/" >barcodes.fa
timeout -k 2 60 relay-kmer count -q -n 1 barcodes.fa --histo histo || exit 2
mib=$(awk '$1 > 1 { kept += $2 } END { print int(51 + 80 * kept / 2^20) }' histo)
timeout -k 2 60 relay-kmer unitigs -q -n 1 barcodes.fa --min-count 2 -o out.fa --max-memory "${mib}M" 2>log &&
  { echo "ok: the graph fitted"; exit 0; }
grep -q "too little memory" log || exit 2
echo "BUG: the graph did not fit in $mib MiB"; exit 1
