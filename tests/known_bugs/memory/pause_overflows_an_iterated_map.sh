#!/usr/bin/env bash
# Promise (docs/updates.md): senders to a map that is being iterated wait for as long as any
# process is paused. Rank 0 iterates and updates rank 2, which is stopped for 4 s. Rank 1 sends the
# map messages.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O1 <<'END'
#include <unistd.h>

#include <csignal>
#include <relay/relay.hpp>

int main() {
  using Word = std::uint64_t;
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::HashMap<Word, std::string, relay::Assign> map{updates, {.overflow_bytes = 1 << 20}};
  relay::Array<Word> out{updates, 3};
  std::vector<Word> keys;
  for (Word key = 0; keys.size() < 1000; ++key)
    if (map.owner(key) == 0) keys.push_back(key);
  for (const Word key : keys) map.update(key, "ACGT");
  if (updates.finish() == relay::Status::failed) return 1;

  updates.begin_and_serve();
  if (job.rank() == 0) {
    map.local().for_each([&](Word key, const auto&) {
      for (int step = 0; step < 2000; ++step) out.add(2, key);
    });
  } else if (job.rank() == 1) {
    sleep(2);
    for (int step = 0; step < 1'000'000 && !updates.failure(); ++step)
      map.update(keys[step % 1000], "ACGT");
  } else if (!std::system(("(sleep 4; kill -CONT " + std::to_string(getpid()) + ") &").c_str())) {
    std::raise(SIGSTOP);
  }
  if (updates.finish() == relay::Status::failed) std::puts(updates.failure()->message.c_str());
}
END
launch 60 -n 3 ./case >out
grep overflow_bytes out && verdict 1 "BUG: a pause failed the phase"
[[ -s out ]] && verdict 2 "the phase failed for another reason"
verdict 0 "OK: the phase was done"
