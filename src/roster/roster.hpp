// Who is in one generation of a job, and where to reach them.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"
#include "roster/cause.hpp"
#include "roster/probation.hpp"
#include "roster/rank_set.hpp"
#include "route/shape.hpp"

namespace relay {

/// Random, and new each time an agent starts.
using AgentId = std::uint64_t;

/// Where an agent listens for the others.
struct AgentAddress {
  AgentId id = 0;
  std::string ip;
  std::uint16_t port = 0;
  /// Where its kernel takes only signed packets. Zero if it can't sign.
  std::uint16_t signed_port = 0;

  static auto fields(auto& self) { return std::tie(self.id, self.ip, self.port, self.signed_port); }
  bool operator==(const AgentAddress&) const = default;
};

struct Member {
  /// Random, and new each time a process starts. It also names the process's local socket.
  std::uint64_t incarnation = 0;
  Rank launch_rank = 0;
  /// Equal for the processes of one node.
  std::uint64_t node_key = 0;
  /// For people to read.
  std::string host;
  std::string ip;
  std::uint16_t port = 0;
  AgentId agent = 0;
  /// Equal for the containers of one machine, whatever their names, and for clones of one snapshot.
  std::uint64_t kernel_key = 0;

  static auto fields(auto& self) {
    return std::tie(self.incarnation, self.launch_rank, self.node_key, self.host, self.ip,
                    self.port, self.agent, self.kernel_key);
  }
  bool operator==(const Member&) const = default;
};

/// What any process that regroups may tell all of the next generation, newcomers included.
struct RegroupNews {
  /// The generation that ends has got work done that will not be redone.
  bool has_progressed = false;
  /// A process wants to leave, and must first hand over what it holds.
  bool asks_for_hand_over = false;
  /// A program regroups without having been told of a failure, so no list has reached it.
  bool is_unaware = false;
  /// A process means to go on with the job.
  bool goes_on = false;
  /// A process has made a Checkpoints, so any newcomer must catch up.
  bool has_checkpoints = false;
  /// The generation that ends has failed before its newcomers had caught up.
  bool awaits_catch_up = false;
  /// A process hands over for its host's notice, and goes on with the job if nobody takes over.
  bool has_notice = false;
  /// A process has aborted the job, and the ruling came too early to say so.
  std::optional<Cause> late_abort{};
  /// Any newcomer must learn which files have been loaded since the start, or where the job is.
  bool needs_catch_up = false;
  /// As in ProgramPlace, so nobody is admitted.
  bool is_beyond_newcomers = false;

  bool is_only_of_leavers() const { return asks_for_hand_over && !goes_on; }
  bool ends_the_job() const { return is_only_of_leavers() && !has_notice; }
  void merge(const RegroupNews& other) {
    has_progressed |= other.has_progressed;
    asks_for_hand_over |= other.asks_for_hand_over;
    is_unaware |= other.is_unaware;
    goes_on |= other.goes_on;
    has_checkpoints |= other.has_checkpoints;
    awaits_catch_up |= other.awaits_catch_up;
    has_notice |= other.has_notice;
    needs_catch_up |= other.needs_catch_up;
    is_beyond_newcomers |= other.is_beyond_newcomers;
    keep_least(late_abort, other.late_abort);
  }
  bool operator==(const RegroupNews&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.has_progressed, self.asks_for_hand_over, self.is_unaware, self.goes_on,
                    self.has_checkpoints, self.awaits_catch_up, self.has_notice, self.late_abort,
                    self.needs_catch_up, self.is_beyond_newcomers);
  }
};

/// What leads from one generation to the next.
struct Succession {
  RankSet lost;
  /// Those that the roster has room for are admitted.
  std::vector<Member> applicants;
  /// Of the applicants, where they are new too.
  std::vector<AgentAddress> agents;
  /// If it is made without a quorum: all the agents but those that were out of reach.
  AgentSet minority;
  /// Those of the lost that are not in the survivors' list, but for any that left on purpose.
  RankSet unlisted;
  RegroupNews news;
  /// Nothing has gone wrong: the generation ends only so that processes can come or go.
  bool is_orderly = false;
  /// The agents that go on request, by this decision or by the ruling.
  AgentSet removed;
  /// The leavers would strand these, so they hand over and leave too.
  AgentSet taken_along{};
  /// As in the Roster, unless an applicant of theirs is admitted.
  std::vector<AgentId> bridges{};

  static auto fields(auto& self) {
    return std::tie(self.lost, self.applicants, self.agents, self.minority, self.unlisted,
                    self.news, self.is_orderly, self.removed, self.taken_along, self.bridges);
  }
};

/// A list can't grow once a process has it. So those that are lost between the list and the regroup
/// keep their seats for one generation, as programs see it, which fails at once and names them.
/// To the agents they are no members: they have no vote, and nobody waits for them.
struct Interim {
  /// The ranks that programs know them by. The next two are in the same order.
  RankSet seats;
  std::vector<Member> members;
  std::vector<Rank> previous_ranks;
  /// The applicants that are left waiting for those seats. Their nodes vote as if they were in.
  std::vector<Member> awaited;

  bool operator==(const Interim&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.seats, self.members, self.previous_ranks, self.awaited);
  }
};

struct Roster {
  /// Tells this generation from every other, of this job or any.
  std::uint64_t id = 0;
  int generation = 0;
  /// The size of generation 0. Spares are admitted only up to it.
  int launch_size = 0;
  /// The shortest that any process gave as the job formed.
  std::optional<std::uint32_t> pause_limit_ms;
  /// By rank.
  std::vector<Member> members;
  /// The generation before, and each member's shown rank in it or `newcomer`.
  std::uint64_t previous_id = 0;
  std::vector<Rank> previous_ranks;
  /// Those that have members, or applicants that an interim keeps waiting, and the `bridges`.
  std::vector<AgentAddress> agents;
  std::optional<Interim> interim;
  /// Since the last progress. One that is orderly, only names more of the lost, or only drops
  /// newcomers on probation, does not count.
  int fruitless_regroups = 0;
  bool begins_with_hand_over = false;
  /// Launch ranks from here on are of hosts that were added, and don't count toward `launch_size`.
  Rank first_added_rank = std::numeric_limits<Rank>::max();
  /// Nobody goes on with the job in it, so it makes up for no failure.
  bool has_only_leavers = false;
  /// It begins with a hand-over for the sake of newcomers, whether or not anyone leaves.
  bool begins_with_catch_up = false;
  /// As in RegroupNews. This generation fails with it at once.
  std::optional<Cause> late_abort{};
  /// It was formed without a quorum, or one before it was. So the job may have another side.
  bool lacks_quorum = false;
  Probation probation{};
  /// Some process had a Checkpoints at this regroup or an earlier one.
  bool has_had_checkpoints = false;
  /// Agents without members or a vote, which stay as thirds for paths that no member can bridge.
  std::vector<AgentId> bridges{};

  static constexpr Rank newcomer = -1;

  /// Generation 0, in which everyone is a newcomer.
  static Roster first(std::uint64_t id, std::vector<Member> members,
                      std::vector<AgentAddress> agents = {});

  int size() const { return static_cast<int>(members.size()); }
  /// With the applicants that an interim keeps waiting.
  std::int64_t full_size() const { return size() + (interim ? std::ssize(interim->awaited) : 0); }
  /// Nodes are numbered in the order of their lowest ranks.
  Shape shape() const;
  /// `newcomer` if that process is not a member.
  Rank rank_of(std::uint64_t incarnation) const;
  Roster after(const Succession& succession) const;
  /// Some member must be left. After an interim it is enough that some applicant is admitted.
  bool can_be_followed_by(const Succession& succession, int agent_count) const;
  bool is_added(const Member& member) const { return member.launch_rank >= first_added_rank; }
  /// Whether that applicant's launcher has come back for its old ranks. In a job with checkpoints
  /// it gets them even if spares have taken its seats.
  bool is_returning(const Member& applicant) const;
  /// Whether a regroup that loses nobody would admit that applicant to a job with checkpoints.
  bool has_seat_for(const Member& applicant) const;
  /// As programs see it, with an interim's seats among the rest.
  Roster shown() const;
  Rank shown_rank(Rank rank) const;
  RankSet shown_ranks(const RankSet& ranks) const;
  /// Check this of any roster that was received.
  bool is_well_formed() const;

  static auto fields(auto& self) {
    return std::tie(self.id, self.generation, self.launch_size, self.pause_limit_ms, self.members,
                    self.previous_id, self.previous_ranks, self.agents, self.interim,
                    self.fruitless_regroups, self.begins_with_hand_over, self.first_added_rank,
                    self.has_only_leavers, self.begins_with_catch_up, self.late_abort,
                    self.lacks_quorum, self.probation, self.has_had_checkpoints, self.bridges);
  }
};

}  // namespace relay
