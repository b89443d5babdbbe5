#!/bin/bash
# With little memory there are more passes. Here only the second frame of zstd has a long window.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

reads 700 100000 | zstd -q -1 --long=26 >long.zst || exit 2
reads 1 100 | zstd -q | cat - long.zst >joined.zst
count() { timeout -k 2 60 relay-kmer count -q -n 1 --max-memory 150M "$1" 2>log; }
count long.zst || exit 2
count joined.zst && { echo "ok: it fitted"; exit 0; }
grep -q "too little memory" log || exit 2
echo "BUG: no room was left for the second frame's window"; exit 1
