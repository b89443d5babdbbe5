#!/bin/bash
# G28: a loss is never an exception, even with large items and a memory bound that only just did.
work=$(mktemp -d) && cd "$work" && trap 'rm -rf "$work"' EXIT
cat > case.cpp <<'END'
#include <csignal>
#include <cstdio>
#include <relay/relay.hpp>

int main() try {
  auto job = relay::Job::join();
  const auto failure = job.run_with_recovery([](relay::Job& now) {
    relay::ByteConveyor conveyor{now, {.memory_bytes = 8 << 20}, 512 << 10};
    conveyor.begin(16);
    if (now.generation() == 0 && now.rank() == 5) std::raise(SIGKILL);
    relay::Status status = relay::Status::working;
    while (status == relay::Status::working) status = conveyor.advance(true);
    return status;
  });
  std::puts(failure ? failure->message.c_str() : "done");
} catch (const relay::Error& error) {
  std::puts(error.what());
}
END
c++ -std=c++20 case.cpp -o case $(pkg-config --cflags --libs relay) ||
  { echo "could not build"; exit 2; }
timeout -k 2 60 relay run -n 8 --emulate-nodes 2 --no-pin ./case | tee out
grep -q '^done' out && exit 0
grep -q 'too small for 7 processes' out || { echo "could not run: another failure"; exit 2; }
echo "BUG: the bound did for 8 processes, but not for 7"
exit 1
