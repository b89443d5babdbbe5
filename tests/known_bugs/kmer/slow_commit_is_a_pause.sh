#!/bin/bash
# G21: a pause limit names only a process that was paused. One that waits 8 s for its disk in the commit of
# --checkpoint is at work, just as when it syncs an output.
source "$(dirname "$0")/common.bash"

build_hook <<'END'
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  const char* rank = getenv("RELAY_RANK");
  if (rank && *rank == '0' && mkdir("struck", 0700) == 0) sleep(8);
  return syscall(SYS_fsync, file);
}
END
reads 10 1000 >reads.fa
timeout -k 2 60 relay run -n 4 --no-pin --pause-limit 3 env LD_PRELOAD="$folder/hook.so" \
  relay-kmer unitigs reads.fa --min-count 1 -o out.fa --checkpoint kept 2>errors
[ -d struck ] || { cat errors; exit 2; }
grep -q "lost rank 0" errors || { echo "ok: nobody was named"; exit 0; }
echo "BUG: $(grep -m1 'lost rank 0' errors)"; exit 1
