#!/usr/bin/env bash
# Promise (docs/state.md): with full copies, a commit holds three times a part, unless slices have
# rewritten most of it. These change 30 elements, and a process is killed and replaced among them.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <csignal>
#include <random>
#include <relay/relay.hpp>

int main() {
  using Word = std::uint64_t;
  static constexpr std::size_t words = 300'000;
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.commit_interval = std::chrono::milliseconds{0}}};
  return job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::Array<Word> array{updates, 3 * words};
    relay::State state{checkpoints, updates};
    std::mt19937_64 random(now.rank());
    const auto fill = [&](Word) { for (Word& word : array.local().values()) word = random(); };
    if (state.run(1, fill) == relay::Status::failed) return relay::Status::failed;
    const auto make = [](Word slice, auto& array, const auto& now, const auto& checkpoints) {
      if (now.generation() == 0 && now.rank() == 1 && slice > 10) std::raise(SIGKILL);
      std::printf("%zu\n", 100 * checkpoints.held_bytes() / (8 * words));
      array.add(slice, 1);
    };
    return state.run_resumable(relay::Phase{1}, 30, make, array, now, checkpoints);
  }).has_value();
}
END
launch 60 -n 3 --emulate-nodes 3 --restart ./case >out || verdict 2 "the job failed"
most=$(sort -n out | tail -n 1)
((most <= 350)) && verdict 0 "OK: commits held $most% of a part"
verdict 1 "BUG: commits held $most% of a part, where 300% are promised"
