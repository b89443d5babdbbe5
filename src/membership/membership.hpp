// One generation, as one agent sees it: who is lost, how the epochs ended, and who forms the next.
// No I/O: reports and votes go in, messages and decisions come out, and time is an argument.
//
// At an alarm, each agent halts its processes' ledgers and reports to all the others, in a large
// job through a leader (report_sender.hpp). Once the
// reports have held still for a moment, a pure function of them gives a ruling (blame.hpp), the
// lowest agent that has reported proposes it, and Paxos fixes it. Once every agent that stays is
// ready, a second instance fixes the succession.
//
// Those that stay and are a quorum tell their processes only what has been decided, however long
// that takes. An agent that finds no quorum gives them the ruling that another on its side has
// given, or else its own. It goes on only with those that were told the same.
#pragma once

#include <map>
#include <span>

#include "membership/blame.hpp"
#include "membership/report_sender.hpp"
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
  Report& own_report() { return own_; }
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
  /// A connection with that agent or its processes has had no answer for the timeout. Returns
  /// whether that is news.
  bool complain_of(int agent, Time now);
  /// Names them on an operator's word, in a report that goes out at the next step.
  void evict(const AgentSet& agents);
  /// As Mesh::is_paused().
  bool is_paused(int agent, Time since, Time now) {
    return mesh_.is_paused(electorate_.id_of(agent), since, now);
  }
  bool is_sparse() const { return mesh_.is_sparse(); }
  bool is_broadcasting() const { return sender_.is_broadcasting(); }
  /// A process here could not call that rank for the timeout.
  void note_dead_link(Rank peer) { uncallable_.insert(peer); }
  void note_unanswered_call(Rank peer, Time now) { unanswered_at_[peer] = now; }
  /// The links with that agent's processes keep going deaf.
  void note_deaf_link(int agent) { deaf_.insert(agent); }
  /// Whether some agent was named for its deaf links with this one, and with no other.
  bool has_blamed_alone() const;
  /// Why the ledgers must be halted and the report given a cause, if they must. Call before step().
  std::optional<Cause> look_for_trouble(Time now);

  /// What this agent's processes ask of a regroup.
  struct Wishes {
    /// Whether they are all waiting for it. That is so too if none is left.
    bool is_ready = false;
    /// Until when they wait for replacements. Nothing if none is left.
    std::optional<Time> replacements_due;
    bool allow_minority = false;
    /// The applicants of agents that have no members, and the addresses of those agents.
    Succession outsiders;
    RegroupNews news;
    /// Until when some of them wait even for replacements that no agent expects.
    Time unexpected_due{};
  };
  void step(const Wishes& wishes, Time now);
  Time deadline() const { return std::min({deadline_, sender_.deadline(), forwarder_.deadline()}); }
  /// The last thing to send before leaving.
  Farewell farewell() const;

  /// Once some have left, while all else is well.
  std::optional<Leavers> leavers() const;
  /// The ranks that any report or ruling has given up, so far.
  const RankSet& lost() const { return lost_; }
  /// Whether any agent's processes have asked to regroup, and wait for newcomers.
  bool awaits_replacements() const;
  /// Whether some agent without notice has a process left, which could take over from the rest.
  bool has_heir() const;
  /// Those that a report has named or accused, or that this agent has complained of.
  AgentSet written_off() const { return gone_ | accused_ | timed_out_ | given_up_ | own_.given_up; }
  /// In any agent's Report.
  AgentSet dropped_early() const { return dropped_early_ | own_.dropped_early; }
  bool is_quorum(const AgentSet& agents) const { return electorate_.is_quorum(agents, left_); }
  /// When this agent first halted its processes, or never.
  Time alarmed_at() const { return alarmed_at_; }
  /// In any agent's Report.
  bool has_quitter() const;
  /// Whether every member is known to have gone. Nobody can then regroup.
  bool have_all_gone() const;
  /// The agents that any report has seen end without a farewell.
  const AgentSet& dead() const { return dead_; }
  /// What to tell this agent's processes.
  const std::optional<Ruling>& ruling() const { return told_; }
  const std::optional<Ruling>& decision() const { return judging_.decision(); }
  /// The agents that were not named when the reports were last judged.
  const AgentSet& staying() const { return staying_; }
  /// Not if it is out of the job, nor if the others wait for its launcher to be started again and
  /// are a quorum without it.
  bool needs_own_vote(bool can_be_replaced = true) const;
  /// The agents whose ranks are all lost, but without whose word the rest can't rule or regroup.
  AgentSet vacant_but_needed() const;
  /// Whether that rank can't be in the next generation.
  bool is_excluded(Rank rank) const;
  /// Set once it is plain that those that stay have no quorum: how many votes they have.
  std::optional<int> minority() const { return minority_; }
  const std::optional<Succession>& succession() const { return regrouping_.decision(); }

 private:
  /// Whose votes a ballot needs.
  enum class Voters { quorum, quorum_or_all, all };

  void hear_digest(int from, const Digest& digest, Time now);
  void merge(int from, const Report& report, Time now) { merge({&from, 1}, report, now); }
  void merge(std::span<const int> authors, const Report& report, Time now);
  bool is_well_formed(const Report& report) const;
  bool is_well_formed(const Ruling& ruling) const;
  bool is_well_formed(const Succession& succession) const {
    return succession.fits(roster_.size(), electorate_.size());
  }
  template <typename Value>
  void hear_about(Paxos<Value>& paxos, int from, const PeerMessage::Body& message, Time now);
  template <typename Value>
  void pursue(Paxos<Value>& paxos, std::optional<Value> value, Time ready_at, Voters voters,
              Time now);
  void broadcast(PeerMessage::Body message, Time now);
  void publish(Time now);
  /// Whether the agents may not all reach one leader, or each must hear the others at first hand.
  bool needs_broadcast() const;
  void remind_of_doubts(Time now);

  /// Those whose fate this agent leaves to others, unless they answer it.
  AgentSet accused_on_hearsay() const;
  /// Those of them that it does not even call.
  AgentSet excused() const;
  void update_doubts(Time now);
  bool awaits_word_of_a_dead_link() const;
  bool awaits_word_of_deaf_links() const;
  bool awaits_unanswered_calls(Time now);
  /// The others wait for an agent with doubts only while it shows that it is running. The news is
  /// due 2 s after the timeout, however long that is, but signs must not fill a slow link.
  Duration reminder_interval() const {
    return std::min<Duration>(mesh_.timeout() / 8, 500ms + 2 * latency());
  }
  /// Whether the reports can be judged. If so, assessment_ is up to date.
  bool has_settled(Time now);
  void seek_ruling(Time now);
  /// Their kernels, at least.
  bool have_answered(const AgentSet& agents, Time since) const;
  bool are_most_paused(Time now);
  bool are_paused(const AgentSet& agents, Time since, Time now);
  /// What an agent that stays has told its processes without a decision, if this one can too.
  std::optional<Ruling> precedent() const;
  AgentSet accused_but_in_touch() const;
  /// For an agent without a quorum: whether those may be about to decide, and what they would if
  /// they are a quorum that names this one.
  bool awaits_the_other_side(Time now);
  std::optional<Ruling> ruling_of_the_other_side() const;
  bool may_rule_alone(Time now);
  /// The most that a slow network adds to a round trip with any that stay.
  Duration latency() const { return colleagues_.latency_of(staying()); }
  void take_ruling(const Ruling& ruling, Time now);
  void let_the_named_leave(Time now);
  void seek_succession(const Wishes& wishes, Time now);
  Succession draw_succession(const Wishes& wishes) const;
  /// If not, the next step is due then.
  bool has_come(Time time, Time now);

  const Roster& roster_;
  Mesh& mesh_;
  const Electorate& electorate_;
  Colleagues colleagues_;
  const int self_;
  /// By agent. This agent's is the one that it last sent.
  ReportTable reports_;
  std::vector<Time> heard_at_;
  Report own_;
  Report sent_;
  ReportForwarder forwarder_;
  ReportSender sender_;
  /// Those that have timed out, which are reported together once there are no doubts.
  AgentSet timed_out_;
  AgentSet doubted_;
  RankSet uncallable_;
  std::map<Rank, Time> unanswered_at_;
  AgentSet deaf_;

  // What follows from the reports.
  std::optional<Cause> alarm_;
  AgentSet reported_;
  /// The roster's and the decided ruling's, so the same for all that propose a succession.
  AgentSet departing_;
  /// Those, and those that have said farewell.
  AgentSet left_;
  AgentSet gone_;
  AgentSet dead_;
  AgentSet given_up_;
  AgentSet dropped_early_;
  /// Those that have told their processes a ruling of their own.
  AgentSet ruled_alone_;
  AgentSet accused_;
  AgentSet vouched_;
  RankSet lost_;
  std::optional<Assessment> assessment_;
  AgentSet staying_;

  Time alarmed_at_ = never;
  /// When the last loss or complaint became known, and the last agent reported for the first time.
  Time evidence_at_{};
  Time reported_at_{};
  Time accused_at_{};
  /// When a silent agent last answered again. What it had to say may take a moment longer.
  Time mended_at_{};
  Time published_at_{};
  Time reminded_at_{};
  Time repeated_at_{};
  /// Since when this agent has had a ruling to propose, and a succession.
  Time ruling_ready_at_ = never;
  Time succession_ready_at_ = never;
  Time deadline_ = never;
  /// Those that have spoken since this agent last asked them all to.
  AgentSet awake_;
  Time pinged_at_{};
  Time quiet_since_{};

  Paxos<Ruling> judging_;
  Paxos<Succession> regrouping_;
  /// To send at the next step, and to whom.
  std::vector<std::pair<int, PeerMessage::Body>> votes_;
  /// Of those that left because they were out of the job.
  std::map<int, Vote<Succession>> last_votes_;
  std::optional<Ruling> told_;
  bool has_taken_decision_ = false;
  std::optional<int> minority_;
};

}  // namespace relay
