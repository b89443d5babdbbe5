// A node's end of its channel to the meeting point. It calls until it is answered, keeps the
// start-up timeout, and ends up with a roster or with the reason why there is none.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "link/channel.hpp"
#include "rendezvous/messages.hpp"
#include "rendezvous/venue.hpp"

namespace relay::rendezvous {

/// Nothing if the call has answered itself, as one to a free port of this host may.
std::unique_ptr<Channel> call_meeting(os::Poller& poller, const os::Address& address,
                                      const Secret& secret);

class Delegate {
 public:
  struct Config {
    Venue venue;
    std::string secret;
    Announcement node;
    /// The limit on each of the two rounds, for a job of that size.
    std::function<Duration(int job_size)> startup_timeout;
  };

  /// The job has formed. The channel goes with it, for a Liaison to keep.
  struct Outcome {
    Roster roster;
    Seating seating;
    os::Address meeting_address;
    std::unique_ptr<Channel> channel;
  };

  Delegate(os::Poller& poller, Config config, Time now);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const;

  const std::optional<Placement>& placement() const { return placement_; }
  /// Once placed: the address by which other hosts can reach this one.
  const std::string& own_ip() const { return own_ip_; }
  /// Only one of these two is ever set. The outcome is handed over once.
  std::optional<Outcome> take_outcome() { return std::exchange(outcome_, std::nullopt); }
  const std::optional<StartFailure>& failure() const { return failure_; }

  /// These processes now wait for the job. The first call starts the second round's clock.
  void enrol(Enrolments enrolments, Time now);
  void send(const ToMeeting& message);

 private:
  void dial(Time now);
  void keep_calling(Time now);
  /// Returns whether the message made sense.
  bool handle(FromMeeting message);
  bool accept_placement(const Placement& placement);
  bool accept_charter(Charter charter);
  void watch_the_clock(Time now);
  void blame_node_zero(const std::string& explanation);
  void fail(StartFailure failure);

  os::Poller& poller_;
  Config config_;
  os::Address meeting_address_;
  std::unique_ptr<Channel> channel_;
  Time next_call_;
  Duration call_interval_;
  std::string last_obstacle_ = "no answer";

  Time timeout_ = never;
  bool is_awaited_ = false;
  bool has_given_up_ = false;
  /// With a roster or a failure.
  bool is_settled_ = false;

  std::optional<Placement> placement_;
  std::string own_ip_;
  std::optional<Outcome> outcome_;
  std::optional<StartFailure> failure_;
};

}  // namespace relay::rendezvous
