// Listens to what one agent sends to the others. It traces that, times faults by it, and checks
// that no two agents ever announce different rulings.
#pragma once

#include <span>

#include "population.hpp"

namespace relay::sim {

class Wiretap {
 public:
  Wiretap(Population& population, const AgentBody& sender)
      : population_(population), sender_(sender) {}

  /// `process` is any of the sender's.
  void note(std::span<const std::byte> bytes, int process);

 private:
  void unwrap(const PeerMessage& message);
  void examine(const PeerMessage& message);

  Population& population_;
  const AgentBody& sender_;
  /// Most messages go to everyone, and are examined only once.
  wire::Bytes last_bytes_;
  bool is_news_ = false;
  bool is_of_a_ballot_ = false;
};

}  // namespace relay::sim
