#!/bin/bash
# B8: a paused process only delays the epoch, even if a handler sends to it.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
c++ -std=c++20 -O2 "$(dirname "$0")/pause_fills_overflow_memory.cpp" -o "$work/client" $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
outcome() { timeout 40 relay run -n 3 "$work/client" "$1"; }

[ "$(outcome 0)" = done ] || { echo "could not run"; exit 2; }
case $(outcome 6) in
  done) echo ok ;;
  overflow) echo "BUG: the pause failed the phase"; exit 1 ;;
  *) echo "could not run"; exit 2 ;;
esac
