// What all the peers of one agent share.
#pragma once

#include "membership/detector/signing.hpp"

namespace relay::detector {

struct Context {
  Network& network;
  AgentAddress self;
  Timing timing;
  SigningScouts scouts;
  std::size_t peer_count = 0;
  /// The least among the peers.
  Duration latency{};
  bool is_leaving = false;
  /// When the next step is due.
  Time deadline = never;

  void step_by(Time time) { deadline = std::min(deadline, time); }
};

}  // namespace relay::detector
