#!/bin/bash
# G29: two hosts of three go on, even if all of their processes are replacements.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
c++ -std=c++20 "$(dirname "$0")/only_replacements_are_left.cpp" -o "$work/client" $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
export RELAY_SECRET=0123456789abcdef0123456789abcdef RELAY_JOB_NAME=case RELAY_JOIN_DIR=$work
port=$((20000 + RANDOM % 10000))
for host in 0 1 2; do
  timeout 40 relay run --nodes 3 --node-rank $host --rendezvous 127.0.0.1:$port -n 2 --restart --no-pin \
    "$work/client" >"$work/out$host" &
done
wait

case $(sort -u "$work"/out[01]) in
  done) echo ok ;;
  "not admitted") echo "BUG: the replacements were turned away"; exit 1 ;;
  *) echo "could not run"; exit 2 ;;
esac
