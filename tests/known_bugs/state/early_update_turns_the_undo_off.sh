#!/usr/bin/env bash
# Promise (docs/state.md): what a retry changes again between two calls is undone. Here a harmless
# update comes before the first call, and a process is killed in the second.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <csignal>
#include <relay/relay.hpp>

using relay::Status;
using Word = std::uint64_t;

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  return job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::Array<Word> counts{updates, 1};
    relay::Array<std::uint32_t, relay::Min> distances{updates, 1};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    distances.update(0, 0);
    const auto count = [&](Word phase) {
      if (phase == 2 && now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
      for (Word& count : counts.local().values()) count += phase == 0 ? 10 : 1;
    };
    if (state.run(1, count) == Status::failed) return Status::failed;
    for (Word& count : counts.local().values()) count *= 2;
    if (state.run(3, count) == Status::failed) return Status::failed;
    for (const Word count : counts.local().values()) std::printf("%lu\n", count);
    return updates.finish();
  }).has_value();
}
END
result=$(launch 60 -n 4 --emulate-nodes 4 ./case)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 22)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where a calm run gives 22"
