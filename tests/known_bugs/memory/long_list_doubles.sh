#!/usr/bin/env bash
# Promise (docs/updates.md): a very long list grows in place, so it takes little more than its
# size. This one's elements have 72 bytes.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <sys/resource.h>

#include <array>
#include <relay/relay.hpp>

int main() {
  relay::Updates updates{relay::Job::join()};
  relay::KeyedLists<std::uint64_t, std::array<long, 9>> lists{updates};
  for (long index = 0; index < (1 << 21) + 1000; ++index) lists.append(1, {index});
  if (updates.finish() == relay::Status::failed) return 1;
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld\n", usage.ru_maxrss >> 10);
}
END
peak=$(launch 60 -n 1 ./case) || verdict 2 "the job failed"
((peak < 250)) && verdict 0 "OK: a list of 144 MiB took $peak MiB"
verdict 1 "BUG: a list of 144 MiB took $peak MiB while it grew"
