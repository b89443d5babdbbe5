#!/usr/bin/env bash
# Promise (docs/state.md): on 4 nodes, commits hold twice a part, and saved changes add up to an
# eighth of that. These parts have 2.4 MB of random bits, of which 4% change before each commit.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <random>
#include <relay/relay.hpp>

int main() {
  const std::size_t words = 300'000;
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  relay::Updates updates{job};
  relay::Array<std::uint64_t> array{updates, words * job.size()};
  relay::State state{checkpoints, updates};
  std::mt19937_64 random(job.rank());
  return state.run(16, [&](std::uint64_t phase) {
    std::printf("%zu\n", 100 * checkpoints.held_bytes() / (8 * words));
    for (auto& word : array.local().values())
      if (phase == 0 || random() % 25 == 0) word = random();
  }) == relay::Status::failed;
}
END
launch 90 -n 4 --emulate-nodes 4 ./case >out || verdict 2 "the job failed"
most=$(sort -n out | tail -n 1)
((most <= 235)) && verdict 0 "OK: commits held $most% of a part"
verdict 1 "BUG: commits held $most% of a part, where 225% are promised"
