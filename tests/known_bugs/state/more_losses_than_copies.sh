#!/bin/bash
# Data that was confirmed as saved is never lost. With one copy and no directory, a commit is gone
# when two nodes are lost together.
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <csignal>
#include <cstdio>
#include <relay/relay.hpp>

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    // The second may outlive the first by a regroup, but not by a restore.
    const bool is_doomed = now.launch_rank(now.rank()) >= 3;
    if (is_doomed && now.generation() > 0) std::raise(SIGKILL);
    relay::Updates updates{now};
    relay::Array<int> counts{updates, 100};
    return relay::State{checkpoints, updates}.run(2, [&](std::uint64_t phase) {
      if (phase == 1 && is_doomed) std::raise(SIGKILL);
    });
  });
  std::puts(failure ? failure->message.c_str() : "done");
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
timeout -k 2 60 relay run -n 5 --emulate-nodes 5 --no-pin ./case | tee out
grep -q '^done' out && exit 0
grep -q 'committed state is gone' out || { echo "could not run: another failure"; exit 2; }
echo "BUG: a commit that was done is gone"
exit 1
