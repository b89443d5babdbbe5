#!/usr/bin/env bash
# Promise (docs/results.md): relay inspect names each file that is damaged or missing. All files of
# rank 0 are missing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
count 4 "" || verdict 2 "the job failed"
files=(saved/commit-*/rank-0*)
((${#files[@]} > 1)) || verdict 2 "the part lies in one file"
rm "${files[@]}"
relay inspect saved >report 2>&1
for file in "${files[@]}"; do
  grep -qF "$file " report || verdict 1 "BUG: relay inspect does not name $file"
done
verdict 0 "OK: all are named"
