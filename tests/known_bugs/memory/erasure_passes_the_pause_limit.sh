#!/usr/bin/env bash
# Promise (docs/guarantees.md): the pause limit spares Relay's own long work. Rank 0 waits in
# finish() with 25 million packed lists, of which rank 1 erases one.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O2 <<'END'
#include <relay/relay.hpp>

int main() {
  using Word = std::uint64_t;
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::HashMap<Word, std::vector<Word>, relay::Erasable<relay::Append>, Word> lists{updates};
  for (Word key = 0; job.rank() == 0 && key < 50'000'000; ++key)
    if (lists.owner(key) == 0) lists.append(key, key);
  if (updates.finish() == relay::Status::failed) return 1;

  Word first = 0;
  while (lists.owner(first) != 0) ++first;
  if (job.rank() == 1) lists.erase(first);
  const bool is_done = updates.finish() == relay::Status::done;
  if (job.rank() == 1) std::puts(is_done ? "done" : updates.failure()->message.c_str());
}
END
launch 90 -n 2 --pause-limit 1 ./case >out
grep -qx "done" out && verdict 0 "OK: the phase was done"
grep 'pause limit' out || verdict 2 "the lists were not made"
verdict 1 "BUG: one erasure had the lists' owner dropped"
