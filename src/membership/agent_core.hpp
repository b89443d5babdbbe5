// An agent without its sockets, through all generations: its own processes, its mesh, and the
// membership of the generation that it has members in. Without members it is an outsider, which
// follows the generations and asks for its spares and replacements to be admitted.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "membership/deaf_links.hpp"
#include "membership/eviction.hpp"
#include "membership/farewell_relay.hpp"
#include "membership/pace_monitor.hpp"
#include "membership/pause_monitor.hpp"
#include "membership/survey.hpp"

namespace relay {

/// What the agent knows of one of its processes.
struct Standing {
  Member member;
  /// A spare or a replacement that no regroup has admitted.
  bool is_applicant = false;
  /// The last that it was a member of.
  int generation = 0;
  /// The last of those in which any process went on with the job.
  int working_generation = 0;
  /// The application has been told that this generation failed.
  bool has_failed = false;
  /// Not once it has gone, nor from a failure until it asks to regroup.
  bool is_carrying_on = true;
};

class AgentCore {
 public:
  struct Notice {
    /// Incarnations.
    std::vector<std::uint64_t> to;
    ToProcess message;
  };

  /// Whether the kernel's queue of calls is full, for a process on this host.
  using QueueGauge = std::function<bool(const Member&)>;

  AgentCore(Network& network, AgentAddress self, const Timeouts& timeouts,
            QueueGauge is_queue_full = {}, const TrafficLimits& limits = {});

  /// For many agents in one process, as in the simulator, to keep each roster once between them.
  using Seater = std::function<std::shared_ptr<const Seating>(Roster)>;
  void set_seater(Seater seater) { seater_ = std::move(seater); }

  /// All that are to form the job. Among many, it hangs up on most soon after it has met them.
  void expect(std::shared_ptr<const AgentList> agents, Time now);
  /// The others' addresses are known before the roster is. Only a whole mesh may form a job, or an
  /// agent that was paused before it could be called would pass for unreachable.
  void connect_to(const std::vector<AgentAddress>& agents, Time now);
  bool is_connected() const;
  /// Of an agent that connect_to() was given.
  bool is_connected_with(AgentId peer) const { return mesh_.has_met(peer); }
  /// For one that the first roster leaves out, whether or not it has been called.
  void forget(AgentId peer);
  /// The first generation, or the latest for an agent that comes late.
  void start(Roster roster, Time now) { enter(std::move(roster), now); }
  const Roster* roster() const { return roster_; }

  // Processes are known by their incarnations.

  /// `ledger` must outlive this. Of the processes' timeouts, the shortest count.
  void enrol(const Member& member, bool is_applicant, const Timeouts& timeouts,
             LedgerMemory& ledger);
  void hear(std::uint64_t process, const FromProcess& message, Time now);
  void note_exit(std::uint64_t process, bool is_orderly = false);
  /// Whether a replacement is on its way, and has yet to enrol.
  void expect_applicant(bool is_expected) { expects_applicant_ = is_expected; }
  const Standing& standing(std::uint64_t process) const { return processes_.at(process).standing; }
  /// Whether some process here goes on with the job.
  bool is_carrying_on() const;
  /// Whether it has been named lost, and has not called Relay for the pause limit.
  bool is_hung(std::uint64_t process, Time now) const;
  /// Whether some process anywhere has seen this generation fail, and ended instead of going on.
  bool has_any_given_up() const;
  /// In this generation. See Membership.
  bool have_all_gone() const { return membership_ && membership_->have_all_gone(); }
  /// Anywhere that answers.
  bool has_members_left() const;
  /// Whether the job failed longer ago than pauses within the limit can explain: one before the
  /// first survivor asks for a regroup, and one for which that waits.
  bool is_regroup_overdue(Time now) const;

  /// Has the processes here hand over and leave, as soon as another host can take over.
  void give_notice(Time now) { notice_at_ = std::min(notice_at_, now); }
  /// Has it take notice once its host sets the job's pace.
  void drain_if_slow() { drains_if_slow_ = true; }
  bool has_notice() const { return notice_at_ != never; }
  /// See Membership.
  bool has_heir() const { return membership_ && membership_->has_heir(); }

  /// Call after any of the above, after anything on the network, and at the deadline.
  std::vector<Notice> step(Time now);
  Time deadline() const;

  /// An agent whose processes have been lost still has a vote, which the survivors may need.
  bool is_needed(bool can_be_replaced = true) const;
  /// Whether all its members have left in good order, and nobody here waits to be admitted. It
  /// should then say farewell, so that whatever becomes of it later costs the others no vote.
  bool is_vacated() const;
  /// Says farewell. Any process that is still here is lost. Keep stepping until has_left().
  void leave(Time now);
  bool has_left() const;

 private:
  struct Process {
    Standing standing;
    LedgerMemory* ledger = nullptr;
    /// In the current generation.
    std::optional<Rank> rank;
    bool is_present = true;
    bool has_left = false;
    bool has_called_leave = false;
    /// It had been named lost by then, as for the pause limit, so it did not choose to go.
    bool has_left_excluded = false;
    bool was_refused = false;
    /// See exit_cause().
    bool has_exited_in_order = false;
    /// It has yet to be given a generation.
    bool is_new = true;
    /// While it waits in regroup().
    std::optional<RegroupRequest> request;
    Time asked_at{};
    /// One question at a time, so that none pile up in front of a paused process.
    bool is_asked_about_queue = false;
    std::uint64_t times_emptied = 0;

    bool is_waiting_to_join() const { return is_present && is_new; }
    bool is_member() const { return is_present && rank; }
    RecoveryFlags& flags() const { return ledger->header().recovery; }
    Duration absence(Time now) const {
      return now - std::min(now, ledger->header().attendance.last_call.load());
    }
  };
  using RanksByIncarnation = std::unordered_map<std::uint64_t, Rank>;

  void hear(AgentId from, const PeerMessage& message, Time now);
  /// Returns whether the message was one of those.
  bool hear_of_farewells(AgentId from, const PeerMessage::Body& message, Time now);
  void hear_last_words(const LastWords& words, Time now);
  void finish_leaving(Time now);
  bool is_from_a_rival(AgentId from, const PeerMessage& message) const;
  void give_up(const std::vector<int>& rivals);
  void hear_too_early(AgentId from, const PeerMessage& message, Time now);
  void bring_up_to_date(AgentId peer, std::uint64_t its_roster, Time now);
  void send_what_followed(AgentId peer, std::uint64_t its_roster, Time now);
  void note_departure(AgentId peer, Time now);
  void introduce(AgentId outsider, Time now);
  void repeat_to(AgentId peer, Time now);
  void say_farewell(AgentId peer, Time now);
  void send(AgentId peer, PeerMessage::Body message, Time now);
  wire::Bytes encode(PeerMessage::Body message) const;

  void succeed(Succession succession, Time now);
  void enter(Roster roster, Time now, std::optional<Succession> succession = {});
  void close_generation(const RanksByIncarnation& staying);
  void admit(const RanksByIncarnation& ranks);

  void ask_about_queue(std::uint64_t process, Rank rank, Time now);
  void hear_about_queue(AgentId from, const PeerMessage::Body& message, Time now);
  void repeat_about_queues(AgentId peer, Time now);
  QueueState queue_state(Rank rank);
  void pass_on(const QueueState& state);
  void answer_for_the_gone();

  /// Each returns why not, if it does not.
  std::optional<std::string> drain(Time now);
  std::optional<std::string> evict(const std::vector<AgentId>& ids, int spare_nodes);
  void follow_notice(Time now);
  void apply_short_timeout(Time now);
  void announce_applicants();
  void hear_pace(AgentId from, Pace pace, Time now);
  void hear_too_slow(Time now);
  /// As in RecoveryFlags, by the member that knows best.
  int spare_nodes() const;

  void raise_alarm(const Cause& cause);
  void read_ledgers();
  void report_exit(const Process& process);
  void report_dead_link(Rank rank, Rank peer);
  void judge_silent_links(Time now);
  Presence presence(Time now) const;
  void watch_for_pauses(Time now);
  void publish_lateness(Time now);
  Membership::Wishes wishes() const;
  Succession outsiders() const;
  std::vector<Member> applicants() const;
  void tell_processes();
  void look_after_applicants(Time now);
  void refuse(Process& process, std::string why);
  void refuse_applicants(const char* why);
  void tell_members(ToProcess message);

  Mesh mesh_;
  Survey survey_{mesh_};
  FarewellRelay farewells_{mesh_};
  Timeouts timeouts_;
  bool has_own_timeouts_ = false;
  bool expects_applicant_ = false;
  bool drains_if_slow_ = false;
  std::map<std::uint64_t, Process> processes_;
  std::vector<Notice> notices_;
  DeafLinks deaf_links_;

  Seater seater_;
  std::shared_ptr<const Seating> seating_;
  /// Its two parts.
  const Roster* roster_ = nullptr;
  const Electorate* electorate_ = nullptr;
  /// What led to the roster, for agents that are one generation behind.
  std::optional<Succession> succession_;
  /// The successions that were made without a quorum. They go before any roster, so that those that
  /// were left behind know not to follow it.
  std::vector<wire::Bytes> secessions_;
  /// Agents of this generation that have gone on with another side.
  std::set<AgentId> rivals_;
  /// Unless this agent is an outsider.
  std::optional<Membership> membership_;
  std::optional<PauseMonitor> pauses_;
  ShortTimeout short_timeout_;
  PaceMonitor paces_;
  /// By this agent, in this generation.
  std::vector<AgentId> evicted_;
  /// What the processes have been told of it.
  std::optional<Leavers> leavers_;
  bool has_told_ruling_ = false;
  bool has_judged_links_ = false;

  int most_to_broadcast_;
  QueueGauge is_queue_full_;
  /// The processes that wait to hear of each rank's queue, and what other agents have asked.
  std::map<Rank, std::set<std::uint64_t>> queue_askers_;
  std::map<AgentId, RankSet> queues_asked_by_;

  /// Messages of a later generation.
  std::vector<Mesh::Event> early_;
  /// Peers that have left, and may yet turn up in the next roster.
  std::set<AgentId> departed_;
  /// Peers that an earlier generation went on without, before their timeout.
  std::set<AgentId> dropped_early_;
  /// Peers that have been brought up to date, and from which roster.
  std::set<std::pair<AgentId, std::uint64_t>> informed_;

  /// What outsiders ask of this agent, and what it has asked as one.
  std::map<AgentId, JoinRequest> join_requests_;
  JoinRequest own_request_;
  std::uint64_t tidied_roster_ = 0;
  Time request_due_ = never;
  Time notice_at_ = never;
  /// When the notice is to fail this generation, until that time has come.
  Time notice_due_ = never;
  /// Once it leaves.
  std::optional<Farewell> farewell_;
  /// Until another has passed it on, it tells nobody itself.
  bool is_farewell_held_ = false;
};

}  // namespace relay
