#!/usr/bin/env bash
# Promise (docs/state.md): each slice counts exactly once, so a loss changes no result. A total is
# taken from a container, and passed to a call whose two rounds change that container. A process is
# killed in the second.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <csignal>
#include <relay/relay.hpp>

int main() {
  using relay::Status;
  using Word = std::uint64_t;
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  return job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::HashMap<Word, Word> counts{updates};
    relay::State state{checkpoints, updates};
    const auto add = [](Word round, Word slice, auto& counts, Word amount, relay::Job& now) {
      if (round == 2 && now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
      counts.add(slice, amount);
    };
    if (state.run_resumable(relay::Until{1}, 10, add, counts, Word{10}, now) == Status::failed)
      return Status::failed;
    Word own = 0;
    counts.local().for_each([&](Word, Word count) { own += count; });
    const auto total = relay::Collectives{now}.all_reduce(own);
    if (!total || state.run_resumable(relay::Until{3}, 10, add, counts, *total, now) == Status::failed)
      return Status::failed;
    if (const Word* count = counts.local().find(7)) std::printf("%lu\n", *count);
    return updates.finish();
  }).has_value();
}
END
result=$(launch 60 -n 4 --emulate-nodes 4 ./case)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 210)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where 210 is right"
