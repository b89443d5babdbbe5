#!/usr/bin/env bash
# Promise (hash_map.hpp): what find() returns is valid until the next update. This pointer is taken
# in a walk after the last update_here(), and only a read follows.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
compile relay -O1 <<'END'
#include <cstdio>
#include <relay/relay.hpp>

int main() {
  using Word = std::uint64_t;
  relay::Updates updates{relay::Job::join()};
  relay::HashMap<Word, Word> map{updates};
  map.update_here(1, 7);
  const Word* found = nullptr;
  map.local().for_each([&](Word key, Word) {
    for (Word other = 2; other < 1000; ++other) map.update_here(other, 1);
    found = map.local().find(key);
  });
  std::puts(map.local().find(1) == found ? "stayed" : "moved");
  return updates.finish() == relay::Status::failed;
}
END
outcome=$(launch 60 -n 1 ./case) || verdict 2 "the job failed"
[[ $outcome == stayed ]] && verdict 0 "OK: the pointer is valid"
verdict 1 "BUG: a read moved the entry, and the pointer dangles"
