#!/usr/bin/env bash
# Promise (docs/updates.md): a paused target only delays, if one call of a handler fits in half of
# what is free. Six handlers each send a tenth of a later mailbox's cap. The control has one.
# shellcheck disable=SC1091,SC2046
source "$(dirname "$0")/common.bash"
cat >case.cpp <<'END'
#include <unistd.h>

#include <cstdlib>
#include <deque>
#include <optional>
#include <relay/relay.hpp>

int main(int, char** arguments) {
  using Post = relay::Mailbox<std::uint64_t>;
  constexpr std::size_t cap = 1 << 20;
  const auto job = relay::Job::join();
  relay::Updates updates{job};
  std::optional<Post> sink;
  const auto pass_on = [&](std::uint64_t call, auto) {
    for (std::uint64_t item = 0; item < cap / 160; ++item) sink->send(1, (call + item) * 0x9e3779b97f4a7c15);
  };
  std::deque<Post> sources;
  for (std::uint64_t label = std::atoi(arguments[1]); label > 0; --label)
    sources.emplace_back(updates, pass_on, relay::UpdateOptions{.conveyor = {.label = label}});
  sink.emplace(updates, [](auto, auto) {}, relay::UpdateOptions{.overflow_bytes = cap});
  if (updates.finish() != relay::Status::done) return 1;
  if (job.rank() == 1) sleep(3);
  for (int call = 0; job.rank() == 0 && call < 40; ++call) {
    for (Post& source : sources) source.send(0, call);
    for (int turn = 0; turn < 20; ++turn, usleep(1000)) updates.begin_and_serve();
  }
  return updates.finish() == relay::Status::done ? 0 : 1;
}
END
c++ -std=c++20 -O1 case.cpp -o case $(pkg-config --cflags --libs relay) || verdict 2 "could not build"
timeout 60 relay run -n 2 --no-pin ./case 1 || verdict 2 "the control went wrong"
timeout 60 relay run -n 2 --no-pin ./case 6 && verdict 0 "OK: the phase was done"
verdict 1 "BUG: a target that stayed away for 3 s failed the phase"
