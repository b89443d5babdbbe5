#!/bin/bash
# docs/state.md: a slice that gives other updates after a loss fails the job. One whose argument is
# a struct with a std::optional does not, and the result mixes the two attempts.
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <csignal>
#include <cstdio>
#include <optional>
#include <relay/relay.hpp>

struct Edge {
  int to;
  std::optional<int> weight;
};

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::Lists<Edge> lists{updates, 6};
    relay::State state{checkpoints, updates};
    if (state.restore() == relay::Status::failed) return relay::Status::failed;
    return state.run_resumable(lists, 9, [&](std::uint64_t slice, auto update) {
      if (slice >= 6 && now.generation() == 0 && now.rank() == 1) std::raise(SIGKILL);
      for (int key = 0; key < 6; ++key) update(key, Edge{key, now.generation()});
    });
  });
  std::puts(failure ? failure->message.c_str() : "done");
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
relay run -n 3 ./case | tee out
grep -q 'other updates than before' out && exit 0
grep -q '^done' out || { echo "could not run: the job failed for another reason"; exit 2; }
echo "BUG: the slices changed, and the phase was done"
exit 1
