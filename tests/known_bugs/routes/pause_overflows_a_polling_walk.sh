#!/usr/bin/env bash
# P5: a pause only delays, also while a process polls for the paused one inside a walk.
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
read -ra flags < <(pkg-config --cflags --libs relay)
c++ -std=c++20 -O2 "${0%.sh}.cpp" -o "$work/client" "${flags[@]}" ||
  { echo "could not build"; exit 2; }
outcome() { rm -f "$work"/{go,made}; env --chdir "$work" timeout 60 relay run -n 3 ./client "$@"; }

[ "$(outcome)" = "done" ] || { echo "the control went wrong"; exit 2; }
case $(outcome pause) in
  *overflow*) echo "BUG: a pause failed the phase with overflow"; exit 1 ;;
  done) echo ok ;;
  *) exit 2 ;;
esac
