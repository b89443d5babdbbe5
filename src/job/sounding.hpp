// Finds a firewall that refuses new calls and lets old connections be. No watch shows one, and
// after a large crash it would pass the living off as dead. So a peer is called now and then: if
// that is refused, and the peer answers a knock afterwards, something else has refused for it.
#pragma once

#include <optional>

#include "job/bare_call.hpp"
#include "job/messages.hpp"
#include "job/switchboard.hpp"

namespace relay {

class Sounding {
 public:
  Sounding(Switchboard& switchboard, const os::Address& address, Time now);

  /// Call at every step, with the control connection to the peer if that is up.
  void step(Channel* control, Time now);
  /// Call with each message from that connection.
  void hear(const Message& message, Time now);

  bool has_sighted_firewall() const { return has_sighted_firewall_; }

 private:
  /// Each call follows an answer, so that calls never fill the queue of a paused process.
  enum class Stage { resting, knocking_before, calling, knocking_after };

  void call(Time now);
  void follow_call(Channel& control, Time now);
  void rest();

  Switchboard& switchboard_;
  os::Address address_;
  Duration period_;
  Stage stage_ = Stage::resting;
  Time next_round_;
  std::optional<BareCall> call_;
  bool has_sighted_firewall_ = false;
};

}  // namespace relay
