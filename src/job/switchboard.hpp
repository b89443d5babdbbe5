// What every part of the control thread shares: its poller, the job's secret and timeouts, the
// budget and the paths for its calls, and the connections that are kept or on their way out.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "channel/channel.hpp"
#include "job/host_path.hpp"
#include "job/kept_connections.hpp"
#include "os/lack.hpp"
#include "roster/timeouts.hpp"

namespace relay {

class Switchboard {
 public:
  Switchboard(const Secret& job_secret, const Timeouts& job_timeouts)
      : secret(job_secret), timeouts(job_timeouts) {}

  /// The roster must stay until the next call.
  void enter(const SharedRoster& roster, Rank self);
  /// It lasts for as long as that host is in the roster. Only trouble needs one.
  HostPath& path_to(AgentId host);
  /// See HostPath.
  std::optional<Time> detoured_since(AgentId host) const;

  /// Asks for the control thread's next step to be no later than this.
  void wake_by(Time time) { deadline_ = std::min(deadline_, time); }
  /// For a call that can only wait. It is the same for all, so that those of a split share steps.
  static Time next_look(Time now) { return now - now.time_since_epoch() % 250ms + 250ms; }
  /// Sleeps until then, or until there is something to read or write.
  void wait();

  /// Closes a channel once the peer's kernel has what was sent on it, or has had its chance.
  void hang_up(std::unique_ptr<Channel> channel, Time now);
  bool is_hanging_up() const { return !closing_.empty(); }
  void continue_hanging_up(Time now);

  /// Call with each new connection to another host.
  void note_round_trip(const os::Socket& socket);
  /// The slowest in this generation. Every wait in a call allows for the round trips that it takes.
  Duration round_trip() const { return round_trip_; }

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
  /// It may be replaced until the first roster.
  CallBoard board;
  CallBudget budget{board, timeouts.timeout};
  Thirds thirds{poller, secret, board};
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
  std::map<AgentId, HostPath> paths_;
  std::list<Closing> closing_;
};

}  // namespace relay
