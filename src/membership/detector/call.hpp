// One attempt to connect with a peer.
#pragma once

#include <memory>

#include "membership/network.hpp"

namespace relay::detector {

inline bool is_closed(const Connection& connection) {
  return connection.state() > Connection::State::open;
}

struct Call {
  /// Null once it has failed, has been given up, or has become the outbound connection.
  std::unique_ptr<Connection> connection;
  Time made_at{};
  /// When some kernel was seen to have answered it.
  Time taken_at{};
  /// When it was seen to have a challenge.
  Time challenged_at = never;
  /// When DataCheck first asked whether it carries data.
  Time tried_at = never;
  /// The same for Signing, and the answer.
  Time asked_at = never;
  bool has_carried_data = false;
  /// Once a second, since nothing else can show whether the peer is paused.
  bool is_probed_often = false;

  bool is_connecting() const { return is_in(Connection::State::connecting); }
  /// Some kernel has taken it, and no agent has taken it up.
  bool is_ringing() const { return is_in(Connection::State::greeting); }
  bool is_open() const { return is_in(Connection::State::open); }
  bool is_in(Connection::State state) const { return connection && connection->state() == state; }
};

}  // namespace relay::detector
