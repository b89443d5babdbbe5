// What agents say to get round a dead path. These belong to no generation.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <tuple>
#include <vector>

#include "channel/wire.hpp"
#include "os/clock.hpp"
#include "roster/roster.hpp"

namespace relay {

/// Encoded PeerMessages, numbered in a row. Two routes may overtake each other, so from an agent's
/// first detour to a peer on, all its messages to that peer travel like this, by whichever route.
struct Parcel {
  AgentAddress sender;
  std::uint64_t first_number = 0;
  std::vector<wire::Bytes> messages;

  static auto fields(auto& self) { return std::tie(self.sender, self.first_number, self.messages); }
};

/// What a third knows of a peer by its own connections. Clocks differ, so times go as ages.
struct Sighting {
  static constexpr std::uint32_t long_ago = std::numeric_limits<std::uint32_t>::max();

  AgentId peer = 0;
  /// It could pass messages on, in both directions.
  bool is_sound = false;
  /// The third has just woken, and has yet to find out.
  bool is_unsure = false;
  /// When it last answered a third of this third's. That shows only that it lived.
  std::optional<std::uint32_t> detoured_ms_ago;
  /// The third of the third's own route to it, or zero.
  AgentId reached_through = 0;
  // The rest are as in PeerStatus.
  bool is_connected = false;
  bool is_jammed = false;
  bool has_lost_a_write = false;
  std::uint32_t answered_ms_ago = long_ago;
  /// Nothing if the third does not know the peer, has never reached it, or has seen it go.
  std::optional<std::uint32_t> worked_ms_ago;
  std::uint32_t troubled_ms_ago = long_ago;
  std::uint32_t latency_ms = 0;
  /// The encoded message, if it has left in good order.
  std::optional<wire::Bytes> farewell;

  static auto fields(auto& self) {
    return std::tie(self.peer, self.is_sound, self.is_unsure, self.detoured_ms_ago,
                    self.reached_through, self.is_connected, self.is_jammed, self.has_lost_a_write,
                    self.answered_ms_ago, self.worked_ms_ago, self.troubled_ms_ago, self.latency_ms,
                    self.farewell);
  }
};

/// From one leaver, on behalf of another. See farewell_forwarder.hpp.
struct ForwardedFarewell {
  AgentId leaver = 0;
  /// The encoded message.
  wire::Bytes farewell;

  static auto fields(auto& self) { return std::tie(self.leaver, self.farewell); }
};

/// From a third to one end: all the hosts to which it carries links of that one's processes.
struct CarriedLinks {
  std::vector<AgentId> other_ends;

  static auto fields(auto& self) { return std::tie(self.other_ends); }
};

/// To a possible third: does it reach those?
struct SightingQuery {
  /// By the asker's clock. The answer repeats it.
  Duration::rep asked_ticks = 0;
  std::vector<AgentId> peers;

  static auto fields(auto& self) { return std::tie(self.asked_ticks, self.peers); }
};

struct Sightings {
  Duration::rep asked_ticks = 0;
  std::vector<Sighting> sightings;

  static auto fields(auto& self) { return std::tie(self.asked_ticks, self.sightings); }
};

/// To the third of a route: pass these on, if there are any, and say how things stand.
struct RelayRequest {
  Duration::rep asked_ticks = 0;
  AgentId peer = 0;
  /// The number of the route's first message, with which the sender began to repeat everything.
  std::uint64_t route = 0;
  std::uint64_t first_number = 0;
  std::vector<wire::Bytes> messages;
  /// Unless zero: has the peer been paused since the third first saw this number?
  std::uint64_t pause_question = 0;

  static auto fields(auto& self) {
    return std::tie(self.asked_ticks, self.peer, self.route, self.first_number, self.messages,
                    self.pause_question);
  }
};

struct RelayReceipt {
  Duration::rep asked_ticks = 0;
  std::uint64_t route = 0;
  /// The peer's kernel has all the route's messages below this number.
  std::uint64_t told_until = 0;
  /// One may have been lost, so no more is passed on. A new route would now get through.
  bool is_broken = false;
  /// The question to which the answer is yes, or zero.
  std::uint64_t paused_for = 0;
  Sighting sighting;

  static auto fields(auto& self) {
    return std::tie(self.asked_ticks, self.route, self.told_until, self.is_broken, self.paused_for,
                    self.sighting);
  }
};

}  // namespace relay
