#!/bin/bash
# Data that was confirmed as saved is never lost. A new job has restored and not yet committed. One
# part's file is damaged and another part's process is lost, so each part still has a sound copy.
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>

int main(int count, char**) {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.copies = 0, .directory = "saved"}};
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::Array<int> counts{updates, 100};
    relay::State state{checkpoints, updates};
    if (state.run(1, [](std::uint64_t) {}) == relay::Status::failed) return relay::Status::failed;
    if (updates.finish() == relay::Status::failed) return relay::Status::failed;
    if (count > 1 && now.generation() == 0 && now.rank() == 2) {
      if (std::system("for file in saved/commit-*/rank-0; do echo >$file; done") == 0)
        std::raise(SIGKILL);
    }
    return updates.finish();
  });
  std::puts(failure ? failure->message.c_str() : "done");
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
run() { timeout -k 2 30 relay run -n 3 --emulate-nodes 3 --no-pin ./case "$@"; }
run >out && grep -q '^done' out || { echo "could not run: the first job failed"; exit 2; }
run with-faults | tee out
grep -q '^done' out && exit 0
grep -q 'rank-0 is damaged' out || { echo "could not run: another failure"; exit 2; }
echo "BUG: a commit is gone, though each part had a sound copy"
exit 1
