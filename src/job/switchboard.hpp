// What every part of the control thread shares: its poller, the job's secret and timeouts, the
// hosts that can carry its calls, and the connections that are kept or on their way out.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "channel/channel.hpp"
#include "job/kept_connections.hpp"
#include "job/thirds.hpp"
#include "os/lack.hpp"
#include "roster/timeouts.hpp"

namespace relay {

class Switchboard {
 public:
  Switchboard(const Secret& job_secret, const Timeouts& job_timeouts)
      : secret(job_secret), timeouts(job_timeouts) {}

  /// Asks for the control thread's next step to be no later than this.
  void wake_by(Time time) { deadline_ = std::min(deadline_, time); }
  /// Sleeps until then, or until there is something to read or write.
  void wait();

  /// Closes a channel once the peer's kernel has what was sent on it, or has had its chance.
  void hang_up(std::unique_ptr<Channel> channel, Time now);
  bool is_hanging_up() const { return !closing_.empty(); }
  void continue_hanging_up(Time now);

  /// Call with each new connection to another host.
  void note_round_trip(const os::Socket& socket);
  void forget_round_trips() { round_trip_ = {}; }
  /// The slowest since then. Every wait in a call allows for the round trips that it takes.
  Duration round_trip() const { return round_trip_; }
  /// As a conveyor is made, every host greets every other at once. For so long, an answer that is
  /// missing may only be waiting in a queue. Zero in a small job.
  Duration length_of_a_rush() const;

  /// For whoever runs out of descriptors or memory, and tries again later.
  void note_shortage(const os::Exhausted& error) {
    shortage = error.what();
    lacking = os::lack_behind(error);
  }
  /// Closes the kept connections if there is a shortage, which counts only if it then comes back.
  void relieve_shortage() {
    if (shortage && kept.close_all()) shortage.reset();
  }

  os::Poller poller;
  const Secret secret;
  const Timeouts timeouts;
  Thirds thirds{poller, secret};
  KeptConnections kept{poller};
  /// What note_shortage() was last told, and what is lacking.
  std::optional<std::string> shortage;
  const char* lacking = nullptr;

 private:
  struct Closing {
    std::unique_ptr<Channel> channel;
    Time since;
    Time next_poll;
  };

  Time deadline_{};
  Duration round_trip_{};
  std::list<Closing> closing_;
};

}  // namespace relay
