#!/usr/bin/env bash
# Promise (docs/state.md): a loss changes no result. Each attempt sets a value of the State to the
# job's size between two calls, and a process is killed in the second.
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
    Word stride = 0;
    relay::State state{checkpoints, updates, stride};
    if (state.run(1, [](Word) {}) == Status::failed) return Status::failed;
    stride = now.size();
    const auto count = [&](Word phase) {
      if (phase == 2 && now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
      for (Word read = now.rank(); read < 1200; read += stride) counts.add(0, 1);
    };
    if (state.run(3, count) == Status::failed) return Status::failed;
    for (const Word count : counts.local().values()) std::printf("%lu\n", count);
    return updates.finish();
  }).has_value();
}
END
result=$(launch 60 -n 4 --emulate-nodes 4 ./case)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 2400)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where a calm run gives 2400"
