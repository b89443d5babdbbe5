// Turns what the failure detector and the processes find into this agent's report: whom it accuses,
// whom it vouches for, and whether it still has doubts.
#pragma once

#include <map>

#include "membership/colleagues.hpp"
#include "membership/deadline.hpp"
#include "membership/findings.hpp"

namespace relay {

class Complaints {
 public:
  /// All must outlive this.
  Complaints(Findings& known, Colleagues& colleagues, Mesh& mesh, Deadline& deadline)
      : known_(known), colleagues_(colleagues), mesh_(mesh), deadline_(deadline) {}

  /// A connection with that agent or its processes has had no answer for the timeout. Returns
  /// whether that is news.
  bool complain_of(int agent, Time now);
  /// A process here could not call that rank for the timeout.
  void note_dead_link(Rank peer) { uncallable_.insert(peer); }
  void note_unanswered_call(Rank peer, Time now) { unanswered_at_[peer] = now; }

  /// Returns a new cause for alarm, if there is one.
  std::optional<Cause> look_for_trouble(Time now);
  /// At each step after the alarm. This agent last wrote to all at `asked_at`.
  void update_doubts(const std::optional<Ruling>& decision, Time asked_at, Time now);

  /// Whether the processes have found a link dead, which the agents' may not be.
  bool concern_process_links() const { return !uncallable_.empty(); }
  /// Those that the next decision does without: it removes them, or leaves them to the succession.
  const AgentSet& deferred() const { return deferred_; }
  /// When a silent agent last answered again. What it had to say may take a moment longer.
  Time mended_at() const { return mended_at_; }

 private:
  std::optional<Cause> look_at_process_links(Time now);
  void update_deferred(Time now);
  void vouch_or_ask(int agent, bool has_vouched, Time now);
  bool awaits_word_of_a_dead_link() const;
  bool awaits_unanswered_calls(Time now);

  Findings& known_;
  Colleagues& colleagues_;
  Mesh& mesh_;
  Deadline& deadline_;
  AgentSet doubted_;
  AgentSet deferred_;
  Time mended_at_;
  RankSet uncallable_;
  std::map<Rank, Time> unanswered_at_;
};

}  // namespace relay
