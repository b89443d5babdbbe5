// The program whose state is kept, and the same program run by one process without Relay.
#pragma once

#include <cstdint>
#include <string>

#include "relay/relay.hpp"

namespace client {

struct Program {
  explicit Program(relay::Updates& updates);

  /// Makes this process's share of a phase's updates.
  void update(std::uint64_t phase);

  /// What differs in this process from the serial answer after so many phases, or nothing.
  std::string find_error(std::uint64_t phases) const;

  const relay::Job& job;
  relay::Array<std::uint64_t> sums;
  relay::HashMap<std::uint64_t, std::uint64_t, relay::Combining<relay::Add>> counts;
  relay::KeyedLists<std::uint32_t, std::uint64_t> lists;
  /// A letter for each phase.
  std::string diary;
};

}  // namespace client
