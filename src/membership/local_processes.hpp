// An agent's own processes, through all generations: their places in the job, their ledgers, what
// goes from those into the agent's report, and what they are to be told.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "membership/membership.hpp"

namespace relay {

inline constexpr const char* refusal_of_the_excluded =
    "the others have named this process lost. Start it again to have it readmitted";

/// What the agent knows of one of its processes.
struct Standing {
  Member member;
  /// A spare or a replacement that no regroup has admitted.
  bool is_applicant = false;
  /// The last that it was a member of.
  int generation = 0;
  /// The application has been told that this generation failed.
  bool has_failed = false;
  /// Not once it has gone, nor from a failure until it asks to regroup.
  bool is_carrying_on = true;
};

struct LocalProcess {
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
  /// It was admitted at a regroup, and no earlier generation has made progress with it.
  bool is_untried = false;
  /// As in its last Partners, with the generation of that and its `spare_nodes` then.
  std::set<AgentId> partners;
  int partners_told_in = 0;
  int spare_nodes_then = 0;
  /// Those of them that have lost a process in a generation that is over.
  std::set<AgentId> lost_partners;
  /// While it waits in regroup().
  std::optional<RegroupRequest> request;
  Time asked_at;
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

/// They are known by their incarnations.
class LocalProcesses {
 public:
  struct Notice {
    /// Incarnations.
    std::vector<std::uint64_t> to;
    ToProcess message;
  };
  using RanksByIncarnation = std::unordered_map<std::uint64_t, Rank>;

  /// `membership` must outlive this. It is there whenever a process has a rank.
  explicit LocalProcesses(std::optional<Membership>& membership) : membership_(membership) {}

  void enrol(const Member& member, bool is_applicant, LedgerMemory& ledger) {
    processes_[member.incarnation] = {.standing = {member, is_applicant}, .ledger = &ledger};
  }
  bool contains(std::uint64_t incarnation) const { return processes_.contains(incarnation); }
  LocalProcess& at(std::uint64_t incarnation) { return processes_.at(incarnation); }
  const LocalProcess& at(std::uint64_t incarnation) const { return processes_.at(incarnation); }
  auto begin() { return processes_.begin(); }
  auto end() { return processes_.end(); }
  auto begin() const { return processes_.begin(); }
  auto end() const { return processes_.end(); }

  /// What one that is present says of itself. Any other message is ignored.
  void hear(LocalProcess& process, const FromProcess& message, Time now);
  void note_exit(std::uint64_t incarnation, bool is_orderly = false);
  /// Halts the ledgers, and gives the report that cause unless it has a graver one.
  void raise_alarm(const Cause& cause);
  void read_ledgers();
  void report_untried();
  void report_partners();
  /// Before the generation that it ends is closed.
  void hear(const Succession& succession);

  /// Before the membership of a generation ends, and after that of the next has begun.
  void close_generation(const RanksByIncarnation& staying);
  void admit(const RanksByIncarnation& ranks);

  /// Whether some process here goes on with the job.
  bool is_carrying_on() const;
  /// As in RecoveryFlags, by the member that knows best.
  int spare_nodes() const;
  bool hold_nothing() const;
  Misfit misfit() const;
  /// In this generation.
  bool have_progressed() const;
  bool need_direct_paths() const;
  Presence presence(Time now) const;
  /// Without the outsiders.
  Wishes wishes() const;
  std::vector<Member> applicants() const;
  /// While the host is to leave, they wait and ask for no seat.
  void hold_applicants(bool are_held) { are_applicants_held_ = are_held; }
  bool has_member() const {
    return std::ranges::any_of(processes_,
                               [](const auto& entry) { return entry.second.is_member(); });
  }

  void tell(Notice notice) { notices_.push_back(std::move(notice)); }
  /// Who has left, the ruling, and who can't regroup.
  void tell_news();
  void refuse(LocalProcess& process, std::string why);
  void refuse_applicants(const char* why);
  std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }

 private:
  /// A newcomer can't tell by itself that the job has no commits to lose.
  bool is_stateless() const;
  const Roster& roster() const { return membership_->known().roster; }
  void hear_abort(Rank rank, const Cause& cause);
  void hear_shortage(Rank rank, const Shortage& shortage);
  bool has_new_copies(const LocalProcess& process) const;
  void hear_partners(LocalProcess& process, const RankSet& ranks);
  void report_exit(const LocalProcess& process);
  void tell_members(ToProcess message);

  std::optional<Membership>& membership_;
  std::map<std::uint64_t, LocalProcess> processes_;
  std::vector<Notice> notices_;
  /// What they have been told of this generation.
  std::optional<Leavers> leavers_;
  bool has_told_ruling_ = false;
  bool are_applicants_held_ = false;
  /// What this generation was aborted with here, whether or not the ruling says so.
  std::optional<Cause> abort_;
  bool is_a_first_host_ = false;
};

}  // namespace relay
