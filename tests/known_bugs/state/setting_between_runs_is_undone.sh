#!/usr/bin/env bash
# Promise (docs/guarantees.md): a loss changes no result. Each attempt sets up two tables for its own
# job, one before each run(). A process is killed in the second.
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
    relay::Array<Word> first{updates, 64, {.name = "first"}};
    relay::Array<Word> second{updates, 64, {.name = "second"}};
    relay::Array<Word> total{updates, 1, {.name = "total"}};
    relay::State state{checkpoints, updates};
    const auto set_up = [&](auto& strides) {
      strides.local().for_each([&](Word, Word& stride) { stride = now.size(); });
    };
    const auto count_by = [&](auto& strides) {
      for (Word item = now.rank(); item < 120; item += *strides.local().find(now.rank()))
        total.add(0, 1);
    };
    if (state.restore() == Status::failed) return Status::failed;
    set_up(first);
    if (state.run(2, [&](Word) { count_by(first); }) == Status::failed) return Status::failed;
    set_up(second);
    const Status status = state.run(6, [&](Word phase) {
      if (phase == 4 && now.generation() == 0 && now.rank() == 3) std::raise(SIGKILL);
      count_by(second);
    });
    if (status == Status::done && now.rank() == 0) std::printf("%lu\n", *total.local().find(0));
    return status;
  }).has_value();
}
END
result=$(launch 60 -n 4 --emulate-nodes 4 ./case)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 720)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where 720 is right"
