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
  /// As of the last step. What is done for each of them backs off with their number.
  int late_peers = 0;
  /// The least among the peers.
  Duration latency{};
  /// This agent's, once it is leaving.
  std::optional<wire::Bytes> farewell{};
  /// When the next step is due.
  Time deadline = never;

  bool is_leaving() const { return farewell.has_value(); }
  void step_by(Time time) { deadline = std::min(deadline, time); }
};

}  // namespace relay::detector
