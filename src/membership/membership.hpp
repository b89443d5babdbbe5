// One generation, as one agent sees it: who is lost, how the epochs ended, and who forms the next.
// No I/O: reports and votes go in, messages and decisions come out, and time is an argument.
//
// At an alarm, each agent halts its processes' ledgers and reports to all the others, in a large
// job through a leader (report_sender.hpp). Once the
// reports have held still for a moment, a pure function of them gives a ruling (blame.hpp), the
// lowest agent that has reported proposes it, and Paxos fixes it. Once every agent that stays is
// ready, a second instance fixes the succession. Those that the ruling names have no vote in that.
//
// Those that stay and are a quorum tell their processes only what has been decided. But if most are
// paused, the rest may announce a list of exits, which any later proposer adopts. An agent that
// finds no quorum gives them the ruling that another on its side has given, or else its own. It
// goes on only with those that were told the same.
//
// This holds the ballots. findings.hpp has what is known, complaints.hpp writes this agent's
// report, lone_ruling.hpp rules without a ballot, and next_generation.hpp draws the succession.
#pragma once

#include "membership/decision_inquiry.hpp"
#include "membership/lone_ruling.hpp"
#include "membership/next_generation.hpp"
#include "membership/path_test.hpp"
#include "membership/traffic_limits.hpp"

namespace relay {

class Membership {
 public:
  /// Losses that strike together are noticed a little apart, and should make one list.
  static constexpr Duration settling_time = 300ms;

  /// The references must outlive it, this agent must have members, and the others must be in the
  /// mesh.
  Membership(const Roster& roster, const Electorate& electorate, Mesh& mesh,
             int most_to_broadcast = TrafficLimits{}.most_to_broadcast);
  /// Its parts point into it.
  Membership(const Membership&) = delete;
  Membership& operator=(const Membership&) = delete;

  const Electorate& electorate() const { return electorate_; }
  int self() const { return self_; }
  const PeerStatus& status_of(int agent) const { return colleagues_.status_of(agent); }

  /// For the agent to add what it knows of its own processes. step() sends what has changed.
  Report& own_report() { return known_.own; }
  void set_carried_paths(DeadLinks paths) { known_.carried = std::move(paths); }
  const Findings& known() const { return known_; }
  Complaints& complaints() { return complaints_; }
  /// One that is not well formed is ignored.
  void hear(int from, const PeerMessage::Body& message, Time now);
  /// Whether that agent is going on with a minority that has no say over this one, since the rest
  /// are a quorum.
  bool is_secession(int from, const Succession& succession) const;
  /// Sends that agent everything that it may have missed.
  void repeat_to(int agent, Time now);
  void send(int agent, PeerMessage::Body message, Time now) {
    colleagues_.send(agent, std::move(message), now);
  }
  /// Those that have not reported, or not lately shown that they run. All do while any has a
  /// request.
  AgentSet unheard(Time now);
  /// As Mesh::is_paused().
  bool is_paused(int agent, Time since, Time now) {
    return colleagues_.is_paused(agent, since, now);
  }
  /// While it is, no host may go by choice.
  bool is_path_test_open() const { return path_test_.is_open(); }
  bool is_broadcasting() const { return sender_.is_broadcasting(); }
  /// Why the ledgers must be halted and the report given a cause, if they must. Call before step().
  std::optional<Cause> look_for_trouble(Time now);

  void step(const Wishes& wishes, Time now);
  Time deadline() const {
    return std::min({deadline_.time(), sender_.deadline(), forwarder_.deadline()});
  }
  /// The last thing to send before leaving.
  Farewell farewell() const;

  /// The ranks that any report or ruling has given up, so far.
  const RankSet& lost() const { return known_.lost; }
  /// What to tell this agent's processes.
  const std::optional<Ruling>& ruling() const { return known_.told; }
  const std::optional<Ruling>& decision() const { return judging_.decision(); }
  /// Not if it is out of the job, nor if the others wait for its launcher to be started again and
  /// are a quorum without it.
  bool needs_own_vote(bool can_be_replaced = true) const;
  /// Whether that rank can't be in the next generation.
  bool is_excluded(Rank rank) const;
  /// Set once it is plain that those that stay have no quorum: how many votes they have.
  std::optional<int> minority() const { return minority_; }
  const std::optional<Succession>& succession() const { return regrouping_.decision(); }

 private:
  /// Whose votes a ballot needs.
  enum class Voters { quorum, quorum_or_all, all };

  void hear_digest(int from, const Digest& digest, Time now);
  void merge(int from, const Report& report, Time now) {
    known_.merge({&from, 1}, report, mesh_.timeout(), now);
  }
  bool is_well_formed(const Report& report) const;
  bool is_well_formed(const Ruling& ruling) const;
  bool is_well_formed(const Succession& succession) const {
    return roster_.can_be_followed_by(succession, electorate_.size());
  }
  template <typename Value>
  void hear_about(Paxos<Value>& paxos, int from, const PeerMessage::Body& message, Time now);
  template <typename Value>
  void pursue(Paxos<Value>& paxos, std::optional<Value> value, Time ready_at, Voters voters,
              Time now);
  void publish(Time now);
  /// Whether the agents may not all reach one leader, or each must hear the others at first hand.
  bool needs_broadcast() const;
  /// Whether those that stay may be no quorum, if the named were still counted.
  bool is_quorum_only_by_the_decision() const;

  void update_doubts(Time now);
  void judge_requests(Time now);
  /// The others wait for an agent with doubts only while it shows that it is running. The news is
  /// due 2 s after the timeout, however long that is, but signs must not fill a slow link.
  Duration reminder_interval() const {
    return std::min<Duration>(mesh_.timeout() / 8, 500ms + 2 * latency());
  }
  Duration patience() const {
    return 3 * reminder_interval() + 2 * latency() + sender_.longest_detour();
  }
  /// By the decision, and by the reports as they stand.
  AgentSet name_the_lost() const;
  /// Whether the reports can be judged. If so, assessment_ is up to date.
  bool has_settled(Time now);
  /// The assessment, with the removals and the shortages.
  Assessment draw_ruling() const;
  void seek_ruling(Time now);
  /// The most that a slow network adds to a round trip with any that stay.
  Duration latency() const { return colleagues_.latency_of(known_.staying); }
  /// For an agent that stays, while too few run to decide.
  void tell_ahead_of_the_paused(const Ruling& ruling, Time now);
  void take_ruling(const Ruling& ruling, Time now);
  /// A proposer accepts its value before it asks others to, so the two may be a quorum by
  /// themselves. tests/model/regroup.pml has the rule.
  bool has_accepted_the_chosen_succession() const;
  void seek_succession(const Wishes& wishes, Time now);

  const Roster& roster_;
  Mesh& mesh_;
  const Electorate& electorate_;
  Colleagues colleagues_;
  const int self_;
  Findings known_;
  Deadline deadline_;
  Report sent_;
  ReportForwarder forwarder_;
  ReportSender sender_;
  Complaints complaints_{known_, colleagues_, mesh_, deadline_};
  LoneRuling alone_{known_, complaints_, colleagues_, sender_, deadline_};
  DecisionInquiry inquiry_{known_, colleagues_};
  PathTest path_test_{known_, colleagues_, deadline_};

  Time published_at_{};
  Time reminded_at_{};
  Time repeated_at_{};
  /// Since when this agent has had a ruling to propose, and a succession.
  Time ruling_ready_at_ = never;
  Time succession_ready_at_ = never;

  Paxos<Ruling> judging_;
  Paxos<Succession> regrouping_;
  /// To send at the next step, and to whom.
  std::vector<std::pair<int, PeerMessage::Body>> votes_;
  bool has_taken_decision_ = false;
  bool has_spread_decision_ = false;
  std::optional<int> minority_;
};

}  // namespace relay
