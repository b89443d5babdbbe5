// Asks the other members, in rounds, whether they reach the peers that this agent does not.
//
// All agents may be looking for the same dead host, so a round asks only some. That is enough: a
// host with many dead paths asks only those that it reaches, finds a third at once, and its first
// message shows the other end the way. Those that are asked lie scattered over the members, since
// neighbours share a rack, and each passes on the third that it has found itself.
#pragma once

#include <functional>
#include <set>

#include "membership/detour/direct_paths.hpp"

namespace relay::detour {

class Search {
 public:
  /// Whether the members could decide anything without those.
  using IsQuorumWithout = std::function<bool(const std::vector<AgentId>&)>;

  /// `paths` must outlive this. A round asks up to `most_thirds`.
  Search(DirectPaths& paths, int most_thirds) : paths_(paths), most_thirds_(most_thirds) {}

  void set_quorum_rule(IsQuorumWithout rule) { is_quorum_without_ = std::move(rule); }
  /// The next round is soon, and those after it ever further apart.
  void hurry();
  void slow_down();
  /// The next round asks this one, whomever else it does.
  void suggest(AgentId third) { suggested_.insert(third); }
  /// Another agent has a route through that one. Zero is nobody.
  void take_tip(AgentId third);
  /// It carries a route, so every round asks it.
  void note_success(AgentId third) { proven_ = third; }
  /// Returns whether a round has begun. A `full` one asks as many as it may.
  bool step(const std::vector<AgentId>& wanted, bool full, Time now);

  /// One that is late or unsure leaves the third mute, and it is asked again.
  void note_answer(AgentId third, bool is_of_use);
  /// The connection to that third is new, or has room again, so the question may have been lost.
  void note_loss(AgentId third);
  /// That third runs, and its answer or the question may have been lost.
  void note_word_from(AgentId third, Time now);
  /// All that were asked then have answered, or have had their time.
  bool is_round_over(Time begun_at, Time now);

  /// Whether some member other than `peer` is within reach, and so might bridge their path.
  bool has_possible_third(AgentId peer) const;
  /// And has let a question lie.
  bool has_mute_third(AgentId peer, Time now) const;
  /// This side is a quorum only with such thirds, so to wait for them costs next to nothing.
  /// Those first asked after `round` count only once an answer would be too late.
  bool needs_the_mute(Time now, Time round = never) const;
  /// It is no longer a reason for any of those.
  void write_off(AgentId third) { written_off_.insert(third); }
  void note_new_members();

 private:
  struct Question {
    /// It has given no useful answer since then.
    Time owed_since;
    Time first_asked_at;
    Time asked_at;
  };

  bool is_possible_third(AgentId third, AgentId peer) const;
  std::vector<AgentId> mute_thirds(Time now, Time round = never) const;
  Time next_round() const;
  void begin_round(bool full, Time now);
  bool can_be_asked(AgentId third) const;
  void ask_again(AgentId third);
  bool ask(AgentId third, Time now);

  DirectPaths& paths_;
  int most_thirds_;
  std::map<AgentId, Question> unanswered_;
  /// They have spoken since they let a question lie, and have yet to answer a new one. Each has its
  /// `owed_since`.
  std::map<AgentId, Time> woken_;
  std::vector<AgentId> wanted_;
  IsQuorumWithout is_quorum_without_;
  std::set<AgentId> suggested_;
  std::set<AgentId> written_off_;
  /// Since hurry().
  int rounds_ = 0;
  Time last_round_{};
  /// When the rounds so far would have ended at the steady pace.
  Time paid_until_{};
  AgentId proven_ = 0;
  /// How far the full rounds have gone round the members.
  int passed_ = 0;
};

}  // namespace relay::detour
