// Finds out which processes a long wait is for, logs them, and applies the pause limit. No I/O.
//
// A process that is calling Relay asks its neighbours whether their applications are too. Those
// that are merely stuck behind a paused process say yes, so only the paused are named. Other
// traffic makes no difference, since no epoch can end without them. But questions cost packets
// and wake-ups, so while its own items move, and there is no pause limit, it asks only rarely.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "job/switchboard.hpp"
#include "relay/base/rank.hpp"

namespace relay {

/// What the application's thread is up to. It writes, and the control thread reads.
struct Attendance {
  /// When it last called advance(), or waited in Relay.
  std::atomic<Time> last_call{Clock::now()};
  /// When an item or a wave last moved.
  std::atomic<Time> last_progress{};
};

class Vigil {
 public:
  struct Findings {
    std::vector<Rank> to_ping;
    /// Worth a line in the log, in ascending order, and the shortest time that one has been away.
    std::vector<Rank> to_report;
    Duration reported_absence{};
    std::vector<Rank> past_pause_limit;
  };

  Vigil(const Timeouts& timeouts, const Attendance& attendance);

  /// `neighbours` are in ascending order.
  Findings review(const std::vector<Rank>& neighbours, Time now);
  Time next_review() const { return last_review_ + interval_; }

  /// The network may be why that neighbour has not answered, so its pause limit starts afresh.
  void doubt_path(Rank rank, Time now);
  void hear_pong(Rank rank, Duration away, Time now);
  /// The connection is new, so a ping that was on the old one will never be answered.
  void forget_ping(Rank rank);

 private:
  struct Neighbour {
    /// The latest time at which its application is known, or presumed, to have been running.
    Time seen_running;
    bool is_pinged = false;
    Duration next_report;
    Time path_doubted_at{};
    /// When it was first reviewed, or last said that it was running.
    Time vouched_at = seen_running;
  };

  Timeouts timeouts_;
  const Attendance& attendance_;
  /// A wait is logged after this long, and then whenever it has doubled.
  Duration long_wait_;
  Duration interval_;
  Time last_review_{};
  std::map<Rank, Neighbour> neighbours_;
};

}  // namespace relay
