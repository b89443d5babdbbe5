#!/usr/bin/env bash
# Promise (docs/updates.md): overflow memory passes half of its cap only for a circle of handlers.
# These form none, but two large calls fill two mailboxes at once. The control makes small calls.
# shellcheck disable=SC1091,SC2046
source "$(dirname "$0")/common.bash"
cat >case.cpp <<'END'
#include <cstdlib>
#include <optional>
#include <relay/relay.hpp>

int main(int, char** arguments) {
  using Post = relay::Mailbox<long>;
  const long burst = std::atol(arguments[1]);
  relay::Updates updates{relay::Job::join()};
  const auto capped = [](std::uint64_t label) {
    return relay::UpdateOptions{.conveyor = {.label = label}, .overflow_bytes = 16 << 20};
  };
  const auto send = [](Post& post, long items) {
    for (long item = 0; item < items; ++item) post.send(0, item);
  };
  long splits = 0;
  std::optional<Post> split, sink;
  Post parse{updates, [&](auto, auto) { send(*split, 8); }, capped(1)};
  Post count{updates, [&](auto, auto) { send(*sink, 8); }, capped(2)};
  split.emplace(updates, [&](auto, auto) { send(count, ++splits == 1000 ? burst : 0); }, capped(3));
  sink.emplace(updates, [](auto, auto) {}, capped(4));
  Post start{updates, [&](auto, auto) { send(parse, burst), send(count, burst); }, capped(5)};
  for (long sent = 0; sent < 700'000; sent += burst) start.send(0, 0);
  return updates.finish() == relay::Status::done ? 0 : 1;
}
END
c++ -std=c++20 -O1 case.cpp -o case $(pkg-config --cflags --libs relay) || verdict 2 "could not build"
timeout 60 relay run -n 1 --no-pin ./case 10000 || verdict 2 "the control went wrong"
timeout 60 relay run -n 1 --no-pin ./case 700000 && verdict 0 "OK: the phase was done"
verdict 1 "BUG: handlers without a circle overflowed"
