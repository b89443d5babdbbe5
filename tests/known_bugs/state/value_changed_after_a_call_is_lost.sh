#!/usr/bin/env bash
# Promise (docs/state.md): whatever follows a call belongs to the next phase. A value of the State
# is halved after each resumable phase of a loop. The whole job dies in the second, and is run
# again.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay <<'END'
#include <csignal>
#include <relay/relay.hpp>

int main() {
  using Word = std::uint64_t;
  relay::Updates updates{relay::Job::join()};
  relay::Checkpoints checkpoints;
  relay::Array<Word> total{updates, 1};
  Word step = 64;
  relay::State state{checkpoints, updates, step};
  if (state.restore() == relay::Status::failed) return 1;
  const auto make = [](Word, auto& total, Word step) {
    if (step == 32 && std::getenv("CRASHES")) std::raise(SIGKILL);
    total.add(0, step);
  };
  for (; state.phase() < 3; step /= 2)
    if (state.run_resumable(relay::Phase{state.phase()}, 1, make, total, step) == relay::Status::failed)
      return 1;
  std::printf("%lu\n", *total.local().find(0));
}
END
CRASHES=1 launch 60 -n 1 --checkpoint-dir saved ./case
result=$(launch 60 -n 1 --checkpoint-dir saved --resume ./case)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 112)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where 112 is right"
