#!/usr/bin/env bash
# Promise (docs/state.md): the table of what a restore and a commit need on top of the containers.
# After a restore of keyed lists, the heap still holds a freed copy of the part, which that table
# has no room for.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O1 <<'END'
#include <malloc.h>

#include <csignal>
#include <fstream>
#include <random>
#include <relay/relay.hpp>

long resident_mib() {
  long size = 0, resident = 0;
  std::ifstream{"/proc/self/statm"} >> size >> resident;
  return resident * sysconf(_SC_PAGESIZE) >> 20;
}

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  return job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::KeyedLists<std::uint64_t, std::uint64_t> lists{updates};
    relay::State state{checkpoints, updates};
    const auto fill = [&](std::uint64_t) {
      std::mt19937_64 random(now.rank());
      for (int list = 0; list < 1'400'000; ++list) {
        const auto key = random();
        for (int element = 0; element < 4; ++element) lists.append(key, random());
      }
    };
    if (state.run(1, fill) == relay::Status::failed) return relay::Status::failed;
    if (now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
    if (now.generation() > 0 && now.rank() == 0) {
      const long before = resident_mib();
      malloc_trim(0);
      std::printf("%ld\n", before - resident_mib());
    }
    return relay::Collectives{now}.barrier();
  }).has_value();
}
END
dead=$(launch 100 -n 3 --emulate-nodes 3 ./case)
[[ -n $dead ]] || verdict 2 "the job did not restore"
((dead < 32)) && verdict 0 "OK: $dead MiB of freed heap stayed"
verdict 1 "BUG: beside a part of 96 MiB, $dead MiB of freed heap stayed in memory"
