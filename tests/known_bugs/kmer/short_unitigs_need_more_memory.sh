#!/bin/bash
# A graph takes about 80 bytes for each k-mer that is kept. Here each is a unitig of its own, k is 127,
# and three nodes hold copies of the commit.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

reads 1500000 127 >lone.fa
mib=$((51 + 80 * 1500000 / 3 / 2 ** 20))
timeout -k 2 120 relay run -n 3 --emulate-nodes 3 \
  relay-kmer unitigs -q -k 127 lone.fa --min-count 1 -o out.fa --max-memory "${mib}M" 2>log &&
  { echo "ok: the graph fitted"; exit 0; }
grep -q "too little memory" log || exit 2
echo "BUG: the graph did not fit in $mib MiB"; exit 1
