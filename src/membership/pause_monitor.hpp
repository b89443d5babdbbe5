// Finds out which processes a long wait is for, and applies the pause limit. No I/O.
//
// While any of its processes is calling Relay, an agent looks at its own, and asks the agents after
// it in turn about theirs. It stops at the first that has a caller too, since that one covers the
// rest. So a healthy job costs each agent one question at a time. Processes that are merely stuck
// behind a paused one keep calling, so only the paused are found.
#pragma once

#include "membership/membership.hpp"
#include "roster/timeouts.hpp"

namespace relay {

class PauseMonitor {
 public:
  /// A process that has not called Relay for this long is not waiting.
  static constexpr Duration lapse = 500ms;

  /// Both must outlive it.
  PauseMonitor(const Roster& roster, Membership& membership, const Timeouts& timeouts);

  Time deadline() const { return last_review_ + interval_; }
  /// Call at the deadline. It puts those past the limit in the agent's report, and returns a line
  /// for the log if one is due.
  std::optional<std::string> review(const Presence& own, Time now);
  void hear(int agent, const Presence& presence, Time now);
  /// A question or its answer may have been lost.
  void ask_again(int agent, Time now);

 private:
  struct Peer {
    Time asked_at = never;
    Time answered_at{};
    /// When its silence would have begun, without the time in which the network was to blame.
    Time counts_from{};
    /// Until then, the network may have been why it did not answer.
    Time troubled_at{};
    // At the last review: when the path had last worked, whether the question was not yet with its
    // kernel, and whether a write was overdue.
    Time worked_at{};
    bool was_pending = false;
    bool was_losing = false;
    Presence presence;

    void discount_trouble(const PeerStatus& status, Time silent_since, Time now);
  };

  /// Returns whether that agent covers those after it.
  bool judge(int agent, Time now);
  void note_absence(Rank rank, Duration absence);

  const Roster& roster_;
  Membership& membership_;
  std::optional<Duration> limit_;
  /// After a cut, TCP's back-off can hold an answer up for this long.
  Duration time_to_resend_;
  /// A wait is logged after this long, and then whenever it has doubled.
  Duration long_wait_;
  Duration next_warning_;
  Duration interval_;
  std::map<int, Peer> peers_;
  Time last_review_{};
  /// Nobody is at fault for a time in which nobody here was waiting.
  Time waiting_since_{};

  // Of the current review.
  RankSet awaited_;
  /// The lost, but for those whose agent is waited for in their place.
  RankSet unawaited_;
  Duration longest_absence_{};
};

}  // namespace relay
