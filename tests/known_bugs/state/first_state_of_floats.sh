#!/bin/bash
# docs/state.md: with a directory, a job outlives more losses than it has copies. In phase 0 it does
# not, if its first state has sums of floats, which differ when they are made again.
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
read -ra flags <<<"$(pkg-config --cflags --libs relay)"
c++ -std=c++20 "$here/first_state_of_floats.cpp" -o program "${flags[@]}" || exit 3
relay run -n 6 ./program 2>errors && exit 0
grep 'the committed state is gone' errors || exit 3
echo "BUG: the job was aborted, though it filled its map as before"
exit 1
