// What a fuzzer is made of. An input is a script: steps with a separator between them, each a byte
// that says what to do and the bytes to do it with. With no lengths in it, it takes mutation well.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "channel/wire.hpp"
#include "roster/roster.hpp"

namespace relay::fuzz {

struct Step {
  std::uint8_t action = 0;
  wire::Bytes bytes;

  /// Takes one of `count` choices out of the action, and leaves the rest for the next call.
  int choose(int count) {
    const int choice = action % count;
    action = static_cast<std::uint8_t>(action / count);
    return choice;
  }
};

using Script = std::vector<Step>;

// Each fuzzer defines these two.

/// Well-behaved conversations to start from.
std::vector<Script> seeds();
/// The script has at least one step.
void play(Script script);

template <typename T>
Step step_of(int action, const T& message) {
  return {static_cast<std::uint8_t>(action), wire::encode(message)};
}

/// Ends the run if a property does not hold.
void require(bool holds, const char* property);

/// Moves to an empty network namespace, so that no address in an input can lead anywhere and every
/// local name is free. Where the system forbids that, the fuzzer says so and is skipped.
void leave_the_network();

/// Rank r has incarnation r + 1. Consecutive ranks share a node, and node n has agent n + 1.
Member sample_member(Rank rank, int node_width);
AgentAddress sample_address(AgentId agent);
Roster sample_roster(int size, int node_width);

/// Uses a roster as the library does once it has accepted it.
void require_usable(const Roster& roster);

}  // namespace relay::fuzz
