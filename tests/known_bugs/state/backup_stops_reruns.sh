#!/usr/bin/env bash
# Promise (docs/state.md): a copy of the highest commit is a backup, and with --resume=any the same
# command starts again from it.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
CRASHES=1 try_supervised saved
mkdir backup
cp -a saved/commit-of-run7 backup || verdict 2 "nothing was committed"
rm -r saved && mv backup saved
relay inspect saved || verdict 2 "the backup is not whole"
try_supervised saved && verdict 0 "OK: the job started again"
grep 'no job to rejoin' log0 || verdict 2 "the job failed for another reason"
verdict 1 "BUG: the backup verifies, but the job can't start again from it"
