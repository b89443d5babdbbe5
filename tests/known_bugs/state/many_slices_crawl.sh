#!/usr/bin/env bash
# Promise (docs/state.md): a slice costs next to nothing, and a slow process leaves some to the
# others. The same work is done in large slices and in small ones, and their processor times are
# compared.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O1 <<'END'
#include <relay/relay.hpp>

int main(int, char** arguments) {
  const long in_a_slice = std::atol(arguments[1]);
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  relay::Updates updates{job};
  relay::Array<long> counts{updates, 1000};
  relay::State state{checkpoints, updates};
  const auto make = [](std::uint64_t slice, relay::Array<long>& counts, const long& steps) {
    for (long step = 0; step < steps; ++step) asm volatile("");
    counts.add(slice % 1000, 1);
  };
  const long steps = in_a_slice * (job.rank() == 1 ? 12'000 : 200);
  return state.run_resumable(relay::Phase{0}, 2'000'000 / in_a_slice, make, counts, steps) ==
         relay::Status::failed;
}
END
export RELAY_COMMIT_INTERVAL_S=600 RELAY_LOG=info
TIMEFORMAT=%0U
seconds=$({ time launch 50 -n 2 ./case 1000 2>log; } 2>&1) || verdict 2 "the control went wrong"
ulimit -t $((2 * seconds + 3))
launch 90 -n 2 ./case 1 2>log && verdict 0 "OK: small slices cost little more"
grep -q "deals again" log || verdict 2 "no slices were dealt again"
grep "died of signal" log || verdict 2 "the job was only slow"
verdict 1 "BUG: a process used over twice the $seconds s that the job needs with large slices"
