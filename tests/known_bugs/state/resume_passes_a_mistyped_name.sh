#!/usr/bin/env bash
# Promise (docs/limits.md): --resume=N refuses a commit with under N phases. The second job has a
# slip in its name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
count 3 sample-7 || verdict 2 "the first job failed"
count 4 Sample-7 --resume=3 | grep 'phase 0' || verdict 0 "OK: it was refused"
verdict 1 "BUG: a job with --resume=3 began at phase 0"
