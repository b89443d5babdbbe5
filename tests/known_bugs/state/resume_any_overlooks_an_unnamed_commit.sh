#!/usr/bin/env bash
# Promise (docs/state.md): --resume=any starts afresh only if nothing is there. A job commits
# without a name, and then gets the name which that flag demands.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
count 3 "" || verdict 2 "the first job failed"
count 4 sample --resume=any | grep 'phase 0' || verdict 0 "OK: it went on, or was refused"
verdict 1 "BUG: the job began at phase 0, beside a commit of 3 phases"
