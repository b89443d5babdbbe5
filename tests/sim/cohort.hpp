// One generation of the job as only the simulator sees it: all its processes and agents at once,
// the links between them, and the record of what each was told.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "delivery_checker.hpp"
#include "endgame/endgame.hpp"
#include "fake_line.hpp"
#include "fake_shared_link.hpp"
#include "membership/messages.hpp"
#include "plan/plan.hpp"

namespace relay::sim {

struct EpochId {
  ConveyorId conveyor = 0;
  Epoch epoch = 0;

  auto operator<=>(const EpochId&) const = default;
};

struct Outcome {
  Status status = Status::working;
  Time begun_at;
  Time ended_at;
};

struct MemberRecord {
  bool has_committed() const {
    return std::ranges::any_of(
        outcomes, [](const auto& entry) { return entry.second.status == Status::done; });
  }

  Body* body = nullptr;
  /// Its place among the cohort's agents.
  int agent = 0;
  Time entered_at = never;
  std::map<EpochId, Outcome> outcomes;
  /// What its failed epochs were told, and when it reached the process.
  std::optional<Verdict> verdict;
  Time told_at = never;
  /// When it ended its last epoch before the others' last.
  Time quit_at = never;
  bool has_called_leave = false;
  bool has_left_at_commit = false;
  /// All its epochs were done.
  bool has_finished = false;
  Time asked_to_regroup_at = never;
  Time refused_at = never;
};

struct AgentRecord {
  AgentBody* body = nullptr;
  RankSet ranks;
  int nodes = 0;
  Time entered_at = never;
  Time halted_at = never;
  /// As its ledgers stood then: the most that any had done, and the least that all had voted for.
  LedgerMemory::Reading reading;
};

/// A message of the endgame on its way, in a job that runs the light program.
struct Wave {
  Time arrival;
  bool is_from_parent = false;
  WaveMessage message;
};

struct Cohort {
  explicit Cohort(Roster members)
      : roster(std::move(members)), shape(roster.shape()), records(roster.members.size()) {}

  Body& body_of(Rank rank) const { return *records[rank].body; }
  /// The ranks that those members have here, if any.
  RankSet ranks_of(const std::vector<Member>& members) const {
    std::set<std::uint64_t> incarnations;
    for (const Member& member : members) incarnations.insert(member.incarnation);
    RankSet ranks;
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      if (incarnations.contains(roster.members[rank].incarnation)) ranks.insert(rank);
    }
    return ranks;
  }
  bool has_committed() const { return std::ranges::any_of(records, &MemberRecord::has_committed); }
  /// Then no new host gets in, unless the regroup waits for it, and none is on probation.
  bool has_had_too_many_failures() const { return failed_admissions >= 3; }

  const Roster roster;
  const Shape shape;
  /// Unless the program is the light one.
  std::optional<Plan> plan;
  Time founded_at{};
  /// By rank.
  std::vector<MemberRecord> records;
  /// In the order of their lowest ranks.
  std::vector<AgentRecord> agents;
  /// As in the roster.
  std::vector<const AgentBody*> bridges;
  /// Those that had no notice until the succession gave them one.
  std::vector<const AgentBody*> taken_along;
  /// The agents that were in the job at its last commit before this generation.
  std::set<AgentId> proven;
  /// The regroups in a row that have dropped only hosts on probation.
  int failed_admissions = 0;
  bool follows_a_failed_admission = false;
  /// What the agents told each other had been decided.
  std::optional<Ruling> decision;
  /// Whom a ballot's ruling names, and who has said that it accepts that.
  struct Acceptance {
    AgentSet named;
    std::set<int> agent_ids;
  };
  std::map<Ballot, Acceptance> acceptances;
  /// Stage::messages, when the last agent entered it and when the first halted its ledgers.
  std::uint64_t messages_until_all_entered = 0;
  std::optional<std::uint64_t> messages_until_alarm;

  /// When a process first aborted.
  Time aborted_at = never;
  /// The ends of each link that could not be made, and when the caller gave up.
  std::vector<std::tuple<Rank, Rank, Time>> unmade_links;
  bool was_wait_logged = false;
  bool was_failed_for_a_regroup = false;
  /// When each agent first showed that it knew the decision, by its id.
  std::map<int, Time> announcers;
  /// When an agent first asked for an eviction or an early drop.
  Time removal_requested_at = never;

  /// By conveyor, hop, writer and reader.
  using Direction = std::tuple<ConveyorId, int, Rank, Rank>;
  std::map<Direction, Pipe> pipes;
  /// From the lower rank.
  std::map<Direction, FakeLine> lines;
  /// By conveyor and gateway.
  std::map<std::pair<ConveyorId, Rank>, std::shared_ptr<LanePool>> lane_pools;
  /// By reader.
  std::vector<std::vector<Wave>> waves;
  std::map<EpochId, DeliveryChecker> deliveries;
};

/// The nodes of the applicants that an interim keeps waiting vote too.
inline std::vector<Member> voters_of(const Roster& roster) {
  std::vector<Member> voters = roster.members;
  if (roster.interim) std::ranges::copy(roster.interim->awaited, std::back_inserter(voters));
  std::ranges::stable_sort(voters, {}, &Member::launch_rank);
  return voters;
}

/// Incarnations are process ids in disguise, since none may be zero.
inline std::uint64_t incarnation_of(int process) {
  return process + 1;
}

inline int process_of(std::uint64_t incarnation) {
  return static_cast<int>(incarnation) - 1;
}

}  // namespace relay::sim
