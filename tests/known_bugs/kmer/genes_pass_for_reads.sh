#!/bin/bash
# No default drops the k-mers of an assembly. Genes of up to 600 bases look like reads, though.
source "$(dirname "$0")/common.bash"

reads 1 500 >gene.fa
{ cat gene.fa gene.fa; sed '2s/A/C/60' gene.fa; } >genes.fa
unitigs() { timeout -k 2 40 relay run -n 2 --no-pin relay-kmer unitigs -q genes.fa "$@"; }
unitigs --min-count 1 -o whole.fa || exit 2
unitigs -o default.fa || { echo "ok: the default was refused"; exit 0; }
cmp -s whole.fa default.fa && { echo "ok: the variant was kept"; exit 0; }
echo "BUG: the variant of a gene was dropped as an error"; exit 1
