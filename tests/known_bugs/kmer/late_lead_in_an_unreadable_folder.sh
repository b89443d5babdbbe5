#!/bin/bash
# B12, G25: a process that was named lost harms no result. Rank 0's host freezes just before its rename, in a folder that may be
# written but not read. The others finish, a second job writes the same file, and the host wakes.
if [ $$ != 1 ]; then
  unshare --net true && command -v ip setpriv >/dev/null || { echo "could not run: needs root, iproute2 and setpriv"; exit 2; }
  exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0"
fi
ip link set lo up
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > freeze.cpp <<'C'
#include <fcntl.h>
#include <unistd.h>
#include <csignal>
extern "C" int renameat(int, const char*, int, const char*);
extern "C" int rename(const char* from, const char* to) {
  kill(getppid(), SIGSTOP);
  raise(SIGSTOP);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
C
c++ -shared -fPIC freeze.cpp -o freeze.so || { echo "could not build"; exit 2; }
printf '>r\nAAAAAAAA\n' > reads.fa; mkdir -m 300 box
count=(setpriv --bounding-set -dac_override,-dac_read_search relay-kmer count -q reads.fa --dump box/dump)
host() {
  RELAY_SECRET=0123456789abcdef RELAY_JOB_NAME=first exec relay run -n 1 --no-pin --nodes 3 --node-rank $1 \
    --rendezvous 127.0.0.1:7000 --timeout 4 --pause-limit 4 env "${@:2}" "${count[@]}" -k 3
}
host 0 LD_PRELOAD="$work/freeze.so" & frozen=$!
host 1 & second=$!
host 2 & wait $second $! && relay run -n 1 --no-pin "${count[@]}" -k 5 || { echo "could not run: a job failed"; exit 2; }
newer=$(cat box/dump)
kill -CONT $(cat /proc/$frozen/task/$frozen/children) $frozen; wait $frozen
[ "$(cat box/dump)" = "$newer" ] && { echo "ok: the newer result stands"; exit 0; }
echo "BUG: '$newer' was replaced by the lost process's '$(cat box/dump)'"; exit 1
