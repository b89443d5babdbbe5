#!/usr/bin/env bash
# Promise (docs/state.md): a loss changes no result. Each attempt asks who owns the keys of a map
# outside the State, and only then restores.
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
    relay::Updates rebuilt{now};
    relay::HashMap<Word, Word> index{rebuilt};
    std::vector<relay::Rank> owners;
    for (Word key = 0; key < 1000; ++key) owners.push_back(index.owner(key));

    relay::Updates updates{now};
    relay::HashMap<Word, Word> counts{updates};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    for (Word key = 0; key < 1000; ++key)
      if (index.owner(key) != owners[key]) std::printf("%lu\n", key);
    return state.run(3, [&](Word phase) {
      if (phase == 1 && now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
      counts.add(phase, 1);
    });
  }).has_value();
}
END
launch 60 -n 4 --emulate-nodes 4 ./case >out || verdict 2 "the job failed"
[[ -s out ]] || verdict 0 "OK: the keys kept their owners"
verdict 1 "BUG: after a loss, the restore gave the keys of another Updates to other owners"
