#!/bin/bash
# A disk that comes back old is caught up before it answers. A new job takes a directory that was
# put back to an older state for the latest.
# shellcheck disable=SC2015,SC2046
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>

int main(int, char** arguments) {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.directory = "saved"}};
  relay::Updates updates{job};
  relay::State state{checkpoints, updates};
  if (state.run(std::atoi(arguments[1]), [](auto) {}) == relay::Status::failed) return 1;
  std::printf("%d\n", static_cast<int>(state.phase()));
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
export RELAY_LAUNCHER=none
./case 1 && cp -a saved old && [ "$(./case 3)" = 3 ] || { echo "could not commit"; exit 2; }
rm -r saved && mv old saved
phase=$(./case 0) || exit 0
[ "$phase" = 3 ] && exit 0
echo "BUG: three phases were committed, and the job went on from $phase"
exit 1
