#!/usr/bin/env bash
# Promise (docs/state.md): a process may call leave() between two phases. Here it gives run() an
# earlier end than the others do.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <relay/relay.hpp>

int main() {
  auto job = relay::Job::join();
  const bool leaves = job.rank() == 2;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::Array<int> counts{updates, 1};
    relay::State state{checkpoints, updates};
    return state.run(leaves ? 1 : 3, [&](std::uint64_t) { counts.add(0, 1); });
  });
  if (failure) std::puts(failure->message.c_str());
  if (leaves && !failure) job.leave();
  return failure.has_value();
}
END
launch 60 -n 3 --emulate-nodes 3 ./case >out && verdict 0 "OK: the job finished"
grep -q "its State differs" out || verdict 2 "the job failed for another reason"
verdict 1 "BUG: processes that gave run() different ends were refused as misuse"
