// What the control threads of a job say to each other. Every connection opens with the dialler's
// Hello, and the answer is Accepted, Later, Succession or Elsewhere.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <variant>

#include "link/channel.hpp"
#include "membership/gossip.hpp"
#include "os/address.hpp"

namespace relay {

class Generation;

struct LinkRequest {
  ConveyorId conveyor = 0;
  int hop = 0;
  /// The fingerprint of the dialler's plan for the conveyor.
  std::uint64_t plan = 0;

  static auto fields(auto& self) { return std::tie(self.conveyor, self.hop, self.plan); }
};

struct Hello {
  Purpose purpose = Purpose::control;
  /// Incarnations.
  std::uint64_t from = 0;
  std::uint64_t to = 0;
  /// Of the dialler's generation.
  std::uint64_t roster_id = 0;
  int generation = 0;
  std::optional<LinkRequest> link;
  std::optional<Member> applicant;

  Callee callee() const { return {purpose, to}; }

  static auto fields(auto& self) {
    return std::tie(self.purpose, self.from, self.to, self.roster_id, self.generation, self.link,
                    self.applicant);
  }
};

/// A message with nothing in it but its kind.
template <int Kind>
struct Signal {
  static auto fields(auto&) { return std::tuple{}; }
};

using Accepted = Signal<0>;
/// This process has yet to hear of the dialler's generation.
using Later = Signal<1>;
/// For every few gossips, so that they do not pile up in front of a paused process.
using Receipt = Signal<2>;
/// "Is your application running?"
using Ping = Signal<3>;
/// "Are you there?", and its answer. See sounding.hpp.
using Knock = Signal<4>;
using Here = Signal<5>;

struct Pong {
  /// Since the application last called Relay.
  std::uint32_t away_ms = 0;

  static auto fields(auto& self) { return std::tie(self.away_ms); }
};

/// The sender is in this generation now. Members of the one before are told a Succession instead.
struct Elsewhere {
  Roster roster;

  static auto fields(auto& self) { return std::tie(self.roster); }
};

using Message = std::variant<Hello, Accepted, Later, Elsewhere, Gossip, Receipt, Farewell, Ping,
                             Pong, Succession, Knock, Here>;

inline void tell(Channel& channel, const Message& message, std::vector<int> descriptors = {}) {
  channel.send(wire::encode(message), std::move(descriptors));
}

/// Where a process listens for others on its node.
os::Address local_address_of(std::uint64_t incarnation);
/// How `caller` reaches `member`.
os::Address address_of(const Member& member, const Member& caller);

// How this process reaches and greets another of its generation.
os::Address address_of(Rank rank, const Generation& generation);
Hello hello_to(Rank rank, Purpose purpose, const Generation& generation);

}  // namespace relay
