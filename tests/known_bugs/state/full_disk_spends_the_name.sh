#!/usr/bin/env bash
# Promise (docs/launchers.md): with --resume=any, each host repeats its command until that
# succeeds. The disk is full at the first try, and has room at the second.
[[ -n ${HAS_OWN_MOUNTS:-} ]] || { unshare --mount true || exit 2; HAS_OWN_MOUNTS=1 exec unshare --mount "$0" "$@"; }
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
mkdir disk
mount -t tmpfs -o size=20M,nr_inodes=100 tmpfs disk || exit 2
touch disk/filler{1..100} 2>/dev/null
try_supervised disk/saved
grep -q 'No space' log0 log1 || verdict 2 "the disk was not full"
rm disk/filler*
try_supervised disk/saved && verdict 0 "OK: the second try succeeded"
grep 'no job to rejoin' log0 || verdict 2 "the job failed for another reason"
verdict 1 "BUG: the disk has room again, but the job can't start"
