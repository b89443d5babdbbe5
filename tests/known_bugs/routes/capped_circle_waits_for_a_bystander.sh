#!/bin/bash
# P8: an item needs only the processes on its route.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
read -ra flags < <(pkg-config --cflags --libs relay)
c++ -std=c++20 -O2 "$(dirname "$0")/handlers_and_overflow_memory.cpp" -o "$work/client" "${flags[@]}" ||
  { echo "could not build"; exit 2; }

outcome=$(timeout 60 relay run -n 3 "$work/client" circle) || { echo "could not run"; exit 2; }
[ "$outcome" = shows ] && { echo "BUG: two handlers waited for a third process"; exit 1; }
echo ok
