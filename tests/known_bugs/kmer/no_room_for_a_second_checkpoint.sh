#!/bin/bash
# K4: any process may die at any step. Here the disk has room for one checkpoint and a half.
[[ $1 == inside ]] || { unshare -rm true || exit 2; exec unshare -rm bash "$0" inside; }
source "$(dirname "$0")/common.bash"

mkdir disk && mount -t tmpfs tmpfs disk || exit 2
trap 'umount "$folder/disk"; rm -rf "$folder"' EXIT
reads 2000 100 >reads.fa
unitigs() {
  rm -rf disk/graph
  timeout -k 2 60 relay run -n 3 --no-pin relay-kmer unitigs -q reads.fa --min-count 1 -o graph.fa \
    --clean --checkpoint disk/graph "$@"
}
unitigs || exit 2
mount -o remount,size=$(($(du -sk disk | cut -f1) * 3 / 2))k disk && unitigs || exit 2
unitigs --kill 1@cleaning 2>errors && { echo "ok: the survivors went on"; exit 0; }
grep "No space" errors || { cat errors; exit 2; }
echo "BUG: one loss ended the job, though its checkpoint was whole"; exit 1
