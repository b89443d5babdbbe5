#!/bin/bash
# docs/kmer.md: a file that changes while it is needed is an error. Here it is written through a shared mapping,
# which moves none of its times, where only rank 2 has read it, and just as that process dies.
source "$(dirname "$0")/common.bash"

build_hook <<'END'
#include <signal.h>
#include <sys/stat.h>
#include <unistd.h>
int raise(int signal) {
  mkdir("dying", 0700);
  while (access("written", F_OK) != 0) usleep(10000);
  return kill(getpid(), signal);
}
END
reads 300 10000 >reads.fa
count() { timeout -k 2 40 relay run -n 3 --no-pin env LD_PRELOAD="$folder/hook.so" relay-kmer count -q reads.fa "$@"; }
count --histo before || exit 2
timeout 40 python3 - <<'END' &
import mmap, os, time
with open("reads.fa", "r+b") as file, mmap.mmap(file.fileno(), 0) as text:
    text[:] = text[:]
    os.mkdir("mapped")
    while not os.path.exists("dying"):
        time.sleep(0.01)
    text[-9000:-5000] = b"N" * 4000
    os.mkdir("written")
END
while [ ! -d mapped ]; do kill -0 $! || exit 2; sleep 0.05; done
count --histo during --kill 2@counting 2>errors
wait $! || exit 2
grep -q "changed during the run" errors && { echo "ok: the change was noticed"; exit 0; }
[ -f during ] && count --histo after || exit 2
{ cmp -s during before || cmp -s during after; } && { echo "ok: the count is of one version"; exit 0; }
echo "BUG: $(head -1 during) is neither $(head -1 before) nor $(head -1 after)"; exit 1
