#!/usr/bin/env bash
# Promise (docs/results.md): the last commit can be read and verified, and its directory may hold
# other files. Here that is an archive whose name starts as a subfolder's does.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
count 1 run7 || verdict 2 "the job failed"
tar cf saved/commit-of-run7.tar -C saved commit-of-run7 || exit 2
relay inspect saved && verdict 0 "OK: the archive is ignored"
verdict 1 "BUG: relay inspect fails for the whole directory"
