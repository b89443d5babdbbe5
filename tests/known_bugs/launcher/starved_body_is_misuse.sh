#!/usr/bin/env bash
# Promise (docs/state.md): a process that is refused memory is lost. Here its phase has containers of its own.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
timeout 60 relay run -n 3 --emulate-nodes 3 --no-pin "$1" throw-in-a-body memory >log 2>&1
grep -q "ended with 2" log && verdict 0 "OK: the others went on"
grep -q "misuse: .*destroyed a" log || verdict 2 "the job failed in another way"
verdict 1 "BUG: one process's refusal of memory ended the job as misuse"
