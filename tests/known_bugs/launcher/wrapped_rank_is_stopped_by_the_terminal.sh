#!/usr/bin/env bash
# Promise: a job in the foreground of a terminal runs as its programs would by themselves. The terminal
# has `tostop`, and the ranks print from behind `timeout`.
source "$(dirname "$0")/common.bash"
on_terminal() {
  python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' \
    bash -c "stty $1; relay run -n 2 timeout -k 1 3 echo hi" </dev/null | grep -c '^hi'
}
[[ $(on_terminal -tostop) == 2 ]] || verdict 2 "the job did not run on a plain terminal"
[[ $(on_terminal tostop) == 2 ]] && verdict 0 "OK: both ranks printed"
verdict 1 "BUG: a rank was stopped as it printed"
