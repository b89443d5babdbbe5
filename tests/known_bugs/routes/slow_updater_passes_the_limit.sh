#!/bin/bash
# G20: with a pause limit, a process that keeps the others waiting for that long is lost.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
c++ -std=c++20 -O1 "$(dirname "$0")/slow_updater_passes_the_limit.cpp" -o "$work/client" $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
outcome() { timeout 40 relay run -n 2 --no-pin --pause-limit 2 "$work/client" "$@"; }

[ "$(outcome)" = named ] || { echo "could not run"; exit 2; }
case $(outcome updating) in
  named) echo ok ;;
  done) echo "BUG: it kept the other waiting for four times the limit"; exit 1 ;;
  *) echo "could not run"; exit 2 ;;
esac
