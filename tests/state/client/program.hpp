// The program whose state is kept, and the same program run by one process without Relay.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "relay/relay.hpp"

namespace client {

struct Program {
  /// With `in_turn`, each phase updates only one of the containers.
  Program(relay::Updates& phases, bool in_turn);

  /// Makes this process's share of a phase's updates.
  void update(std::uint64_t phase);

  /// Runs the whole phase, which must be one that updates a single container. An update is left
  /// out if before_update() returns false.
  relay::Status run_resumable(std::uint64_t phase, relay::State& state,
                              const std::function<bool()>& before_update);

  static std::uint64_t updates_per_phase();

  /// What differs in this process from the serial answer after so many phases, or nothing.
  std::string find_error(std::uint64_t phases) const;

  relay::Updates& updates;
  const relay::Job& job;
  bool takes_turns;
  relay::Array<std::uint64_t> sums;
  relay::HashMap<std::uint64_t, std::uint64_t, relay::Combining<relay::Add>> counts;
  relay::KeyedLists<std::uint32_t, std::uint64_t> lists;
  /// A letter for each phase.
  std::string diary;
};

}  // namespace client
