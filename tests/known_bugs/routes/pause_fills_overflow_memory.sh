#!/bin/bash
# P5: a pause only delays, even if a handler without a cap sends to the paused process.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
read -ra flags < <(pkg-config --cflags --libs relay)
c++ -std=c++20 -O2 "$(dirname "$0")/handlers_and_overflow_memory.cpp" -o "$work/client" "${flags[@]}" ||
  { echo "could not build"; exit 2; }

outcome=$(timeout 60 relay run -n 3 "$work/client" pause) || { echo "could not run"; exit 2; }
[ "$outcome" = shows ] && { echo "BUG: overflow memory grew for all of the pause"; exit 1; }
echo ok
