// An agent without its sockets, through all generations: its own processes, its mesh, and the
// membership of the generation that it has members in. Without members it is an outsider, which
// follows the generations and asks for its spares and replacements to be admitted.
//
// This hands each message to the part that it is for, and takes them all into the next generation.
#pragma once

#include "membership/admissions.hpp"
#include "membership/dead_path_watch.hpp"
#include "membership/evictor.hpp"
#include "membership/leaving.hpp"
#include "membership/pause_monitor.hpp"
#include "membership/queue_queries.hpp"
#include "membership/slow_host_watch.hpp"
#include "membership/third_release.hpp"
#include "membership/vacant_bridge.hpp"

namespace relay {

class AgentCore {
 public:
  using Notice = LocalProcesses::Notice;
  using QueueGauge = QueueQueries::Gauge;

  AgentCore(Network& network, AgentAddress self, const Timeouts& timeouts,
            QueueGauge is_queue_full = {}, const TrafficLimits& limits = {});

  void set_seater(Lineage::Seater seater) { lineage_.set_seater(std::move(seater)); }
  void set_bridge_gauge(DeadPathWatch::Gauge gauge) { dead_paths_.set_gauge(std::move(gauge)); }

  /// The others' addresses are known before the roster is. A job forms only once any two are
  /// connected, directly or by a third, or an agent that was paused before it could be called would
  /// pass for unreachable.
  void connect_to(const std::vector<AgentAddress>& agents, Time now);
  bool is_connected() const;
  /// Of an agent that connect_to() was given.
  bool is_connected_with(AgentId peer) const { return mesh_.has_met(peer); }
  /// For one that the first roster leaves out, whether or not it has been called.
  void forget(AgentId peer);
  /// The first generation, or the latest for an agent that comes late.
  void start(Roster first, Time now) { enter(std::move(first), now); }
  const Roster* roster() const { return lineage_.roster(); }

  // Processes are known by their incarnations.

  /// `ledger` must outlive this. Of the processes' timeouts, the shortest count.
  void enrol(const Member& member, bool is_applicant, const Timeouts& timeouts,
             LedgerMemory& ledger);
  void hear(std::uint64_t process, const FromProcess& message, Time now);
  void note_exit(std::uint64_t process, bool is_orderly = false) {
    processes_.note_exit(process, is_orderly);
  }
  /// Whether a replacement is on its way, and has yet to enrol.
  void expect_applicant(bool is_expected) { expects_applicant_ = is_expected; }
  const Standing& standing(std::uint64_t process) const { return processes_.at(process).standing; }
  /// Whether some process here goes on with the job.
  bool is_carrying_on() const { return processes_.is_carrying_on(); }
  /// Whether it has been named lost, and has not called Relay for the pause limit.
  bool is_hung(std::uint64_t process, Time now) const;
  /// Whether some process anywhere has seen this generation fail, and ended instead of going on.
  bool has_any_given_up() const;
  /// In this generation. See Findings.
  bool has_any_exited_beyond(Epoch epochs) const {
    return membership_ && membership_->known().has_any_exited_beyond(epochs);
  }
  bool have_all_gone() const { return membership_ && membership_->known().have_all_gone(); }
  /// Anywhere that answers.
  bool has_members_left() const { return admissions_.has_members_left(); }
  /// It has no members itself, as before its admission, and is in touch with some.
  bool follows_a_running_job() const {
    return !membership_ && !leaving_.has_begun() && has_members_left();
  }
  /// Whether the job failed longer ago than pauses within the limit can explain: one before the
  /// first survivor asks for a regroup, and one for which that waits.
  bool is_regroup_overdue(Time now) const;

  /// Has the processes here hand over and leave, as soon as another host can take over.
  void give_notice(Time now) { drain_.give_notice(now); }
  /// Has it take notice once its host sets the job's pace.
  void drain_if_slow() { slow_hosts_.drain_if_slow(); }
  const Drain& drain() const { return drain_; }
  /// By an eviction or an early drop. It then takes no applicant.
  bool was_removed() const { return evictor_.was_removed(); }

  /// Call after any of the above, after anything on the network, and at the deadline.
  std::vector<Notice> step(Time now);
  Time deadline() const;

  /// An agent whose processes have been lost still has a vote, which the survivors may need. Any
  /// that has none left may be needed as a third.
  bool is_needed(bool can_be_replaced = true) const;
  bool is_a_bridge_without_members() const { return !membership_ && bridging_.is_needed(); }
  /// Whether all its members have left in good order, and nobody here waits to be admitted. It
  /// should then say farewell, so that whatever becomes of it later costs the others no vote.
  bool is_vacated() const;
  /// Says farewell. Any process that is still here is lost. Keep stepping until has_left().
  void leave(Time now) { leaving_.begin(now); }
  bool has_left() const { return leaving_.is_over(evictor_.dropped_early()); }

 private:
  const Electorate& electorate() const { return context_.electorate(); }

  bool is_quorum_without(const std::vector<AgentId>& out) const;
  void take_order(const LocalProcess& process, const Order& order, Time now);
  void hear_of_a_link(Rank rank, const FromProcess& message, Time now);
  void report_dead_link(Rank rank, const DeadLink& link);
  void watch_for_pauses(Time now);

  void hear(AgentId from, const PeerMessage& message, Time now);
  bool is_from_a_rival(AgentId from, const PeerMessage& message) const;
  void give_up(const std::vector<int>& rivals);
  void hear_too_early(AgentId from, const PeerMessage& message, Time now);
  void forget_early_words_of(AgentId peer);
  void note_departure(AgentId peer, Time now);
  void repeat_to(AgentId peer, Time now);

  void succeed(Succession succession, Time now);
  void enter(Roster next, Time now, std::optional<Succession> succession = {});
  void close_generation(const LocalProcesses::RanksByIncarnation& staying);

  Mesh mesh_;
  Lineage lineage_{mesh_};
  /// Unless this agent is an outsider.
  std::optional<Membership> membership_;
  std::optional<PauseMonitor> pauses_;
  LocalProcesses processes_{membership_};
  AgentContext context_{mesh_, lineage_, processes_, membership_};

  Timeouts timeouts_;
  int most_to_broadcast_;
  bool has_own_timeouts_ = false;
  bool expects_applicant_ = false;

  Leaving leaving_{context_};
  ThirdRelease third_release_{context_};
  DeadPathWatch dead_paths_{context_};
  VacantBridge bridging_{context_};
  Admissions admissions_{context_};
  Drain drain_{context_, admissions_};
  Evictor evictor_{context_};
  SlowHostWatch slow_hosts_{context_, drain_};
  QueueQueries queues_;

  /// Agents of this generation that have gone on with another side.
  std::set<AgentId> rivals_;
  /// Messages of a later generation.
  std::vector<Mesh::Event> early_;
  /// Peers that have left, and may yet turn up in the next roster.
  std::set<AgentId> departed_;
};

}  // namespace relay
