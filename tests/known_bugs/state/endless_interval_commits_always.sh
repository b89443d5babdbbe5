#!/usr/bin/env bash
# Promise (docs/state.md): commit_interval sets the time between commits of slices. Here it is the
# longest that there is.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <relay/relay.hpp>

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.commit_interval = std::chrono::milliseconds::max()}};
  relay::Updates updates{job};
  relay::Array<long> total{updates, 1};
  relay::State state{checkpoints, updates};
  const auto make = [](std::uint64_t, relay::Array<long>& total) { total.add(0, 1); };
  return state.run_resumable(relay::Phase{0}, 40, make, total) == relay::Status::failed;
}
END
RELAY_LOG=info launch 60 -n 2 ./case 2>log || verdict 2 "the job failed"
commits=$(grep -c 'saves a commit' log) || verdict 0 "OK: nothing was committed within the phase"
verdict 1 "BUG: a phase of 40 slices committed $commits times"
