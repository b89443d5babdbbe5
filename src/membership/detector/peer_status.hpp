// What the failure detector tells the rest of the agent about one peer.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "os/clock.hpp"

namespace relay {

/// Why a peer counts as unreachable.
enum class Unreachable : std::uint8_t {
  silent,
  uncallable,
  shut_out,
  broken_in_a_pause,
  takes_no_data,
  timed_out_there,
  reset_when_challenged,
};

/// For the log.
std::string_view describe(Unreachable why);

struct PeerStatus {
  /// The path worked in both directions at this time, or later.
  Time answered_at{};
  /// Its timeout runs from then, but for this agent's own pauses. Nothing if it was never reached.
  std::optional<Time> worked_at;
  /// Both connections are up.
  bool is_connected = false;
  /// It takes nothing on the connection that stands, but its kernel has taken another call.
  bool is_jammed = false;
  /// There is a working way to write to it, or it is jammed.
  bool is_callable = true;
  /// An answer is overdue, or there is no connection to write to.
  bool is_late = false;
  /// Its kernel has taken a call and not the data on it, and nothing since.
  bool may_take_no_data = false;
  /// It is running, and what it has written has not got through.
  bool is_held_up = false;
  std::optional<Unreachable> unreachable;
  /// Both connections have closed as at an exit, and a call is to show whether that was one.
  bool has_closed = false;
  bool is_gone = false;
  /// Its kernel has all that was sent, but for pings.
  bool is_told = false;
  /// What was sent before this time is with its kernel, or has a call waiting there.
  Time pending_since = never;
  /// A write is not acknowledged by its second try, and not for want of room.
  bool has_lost_a_write = false;
  /// But others have lately taken about as long, and were acknowledged.
  bool may_only_be_slow = false;
  /// Until then, the network may have been why nothing came from it.
  Time troubled_at{};
  /// What a round trip has lately taken, if that is more than on any fast network.
  Duration latency{};
  /// What is written to it goes in small packets, since larger ones did not get through.
  bool has_small_packets = false;

  bool is_unreachable() const { return unreachable.has_value(); }
  bool is_absent() const { return is_gone || is_unreachable(); }
};

}  // namespace relay
