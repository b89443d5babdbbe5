#!/bin/bash
# G7 (P8): an accepted item arrives while the processes on its route keep calling advance. Here a process that is
# not on the route holds it up.
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
c++ -std=c++20 -O2 "$(dirname "$0")/bystander_holds_item.cpp" -o "$work/client" $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
took() { timeout 40 relay run -n 12 --emulate-nodes 4 "$work/client" "$1" | awk '/^took/ { print $2 }'; }

control=$(took quiet)
tried=$(took busy)
[ -n "$control" ] && [ -n "$tried" ] || { echo "could not run"; exit 2; }
echo -n "the item took $control ms, and $tried ms behind items for a rank that was computing: "
if [ "$tried" -gt 4000 ]; then echo BUG; exit 1; fi
echo ok
