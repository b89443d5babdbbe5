#include "roster/roster.hpp"

#include <algorithm>
#include <limits>
#include <set>
#include <unordered_map>
#include <utility>

#include "channel/checksum.hpp"

namespace relay {
namespace {

/// With the successes and failures of the generation that ends.
Probation judge_probation(const Roster& roster, const Succession& succession) {
  Probation probation = roster.probation;
  // A hand-over is progress, but a newcomer's program has no part in it.
  const bool have_worked = succession.news.has_progressed && !roster.begins_with_hand_over;
  for (Rank rank = 0; rank < roster.size() && !probation.ranks.empty(); ++rank) {
    if (!probation.ranks.contains(roster.shown_rank(rank))) continue;
    if (have_worked) {
      probation.note_success(roster.members[rank].launch_rank);
    } else if (succession.lost.contains(rank)) {
      probation.note_failure(roster.members[rank].launch_rank);
    }
  }
  if (succession.news.has_progressed) probation.failed_admissions = 0;
  if (have_worked) probation = {.records = std::move(probation.records)};
  return probation;
}

Probation probation_after(const Roster& roster, const Succession& succession, const Roster& next) {
  Probation probation = judge_probation(roster, succession);
  const RankSet lost = roster.shown_ranks(succession.lost);

  // The regroups into an interim and out of it are one.
  const bool is_covered = probation.covers(lost, roster.shown_rank(roster.size()));
  probation.follows_a_failure =
      roster.interim ? probation.follows_a_failure && (is_covered || lost.empty()) : is_covered;
  if (probation.follows_a_failure && !next.interim) ++probation.failed_admissions;

  RankSet earlier = std::exchange(probation.ranks, {});
  if (!succession.news.has_checkpoints) {
    if (!next.interim) earlier = {};
    if (!probation.follows_a_failure) probation.failed_admissions = 0;
    // Replacements still get in, so from now on their loss must count.
    if (probation.failed_admissions >= Probation::most_failed_admissions) return probation;
  }
  std::set<AgentId> proven;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    if (!earlier.contains(roster.shown_rank(rank))) proven.insert(roster.members[rank].agent);
  }
  const Roster shown = next.shown();
  for (Rank rank = 0; rank < shown.size(); ++rank) {
    if (!proven.contains(shown.members[rank].agent)) probation.ranks.insert(rank);
  }
  return probation;
}

struct Seat {
  const Member* member;
  Rank previous_rank;
  bool is_lost = false;
};

/// They point into the roster and the applicants.
std::vector<Seat> seats_after(const Roster& roster, const Succession& succession,
                              const std::vector<Member>& applicants) {
  std::vector<Seat> seats;
  std::set<Rank> launch_ranks;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const bool is_unlisted = succession.unlisted.contains(rank);
    if (succession.lost.contains(rank) && !is_unlisted) continue;
    seats.push_back({&roster.members[rank], roster.shown_rank(rank), is_unlisted});
    launch_ranks.insert(roster.members[rank].launch_rank);
  }

  auto free_seats = roster.launch_size - std::ranges::count_if(seats, [&](const Seat& seat) {
                      return !roster.is_added(*seat.member);
                    });
  // The leavers can't give up their seats before somebody has taken over.
  if (succession.news.is_only_of_leavers()) free_seats = roster.launch_size;
  for (const Member& applicant : applicants) {
    if (free_seats <= 0 && !roster.is_added(applicant) &&
        !(succession.news.has_checkpoints && roster.is_returning(applicant)))
      continue;
    if (!launch_ranks.insert(applicant.launch_rank).second) continue;
    seats.push_back({&applicant, Roster::newcomer});
    --free_seats;
  }
  std::ranges::stable_sort(seats, {}, [](const Seat& seat) { return seat.member->launch_rank; });
  return seats;
}

std::vector<AgentAddress> addresses_of(std::set<AgentId> agents, const Roster& roster,
                                       const Succession& succession) {
  std::vector<AgentAddress> addresses;
  for (const auto* const known : {&roster.agents, &succession.agents}) {
    for (const AgentAddress& agent : *known) {
      if (agents.erase(agent.id) > 0) addresses.push_back(agent);
    }
  }
  return addresses;
}

}  // namespace

Roster Roster::first(std::uint64_t id, std::vector<Member> members,
                     std::vector<AgentAddress> agents) {
  Roster roster{.id = id, .members = std::move(members), .agents = std::move(agents)};
  roster.launch_size = roster.size();
  roster.previous_ranks.assign(roster.members.size(), newcomer);
  return roster;
}

Shape Roster::shape() const {
  std::unordered_map<std::uint64_t, int> node_of_key;
  std::vector<int> node_of_rank;
  std::vector<Rank> launch_ranks;
  for (const Member& member : members) {
    launch_ranks.push_back(member.launch_rank);
    const int next_node = static_cast<int>(node_of_key.size());
    node_of_rank.push_back(node_of_key.try_emplace(member.node_key, next_node).first->second);
  }
  return Shape{std::move(node_of_rank), launch_ranks};
}

Rank Roster::rank_of(std::uint64_t incarnation) const {
  const auto found = std::ranges::find(members, incarnation, &Member::incarnation);
  return found == members.end() ? newcomer : static_cast<Rank>(found - members.begin());
}

Roster Roster::after(const Succession& succession) const {
  // In this order, replacements come before spares.
  std::vector<Member> applicants = succession.applicants;
  std::ranges::stable_sort(applicants, {}, &Member::launch_rank);
  const std::vector<Seat> seats = seats_after(*this, succession, applicants);

  Roster next{.generation = generation + 1,
              .launch_size = launch_size,
              .pause_limit_ms = pause_limit_ms,
              .previous_id = id,
              .first_added_rank = first_added_rank};
  std::vector<std::uint64_t> incarnations;
  std::set<AgentId> staying;
  Interim held;
  for (const Seat& seat : seats) {
    if (seat.is_lost) held.seats.insert(static_cast<Rank>(incarnations.size()));
    (seat.is_lost ? held.members : next.members).push_back(*seat.member);
    (seat.is_lost ? held.previous_ranks : next.previous_ranks).push_back(seat.previous_rank);
    incarnations.push_back(seat.is_lost ? ~seat.member->incarnation : seat.member->incarnation);
    if (!seat.is_lost) staying.insert(seat.member->agent);
  }
  if (!held.seats.empty()) {
    held.awaited = after({succession.lost, succession.applicants}).members;
    std::erase_if(held.awaited, [&](const Member& member) {
      return std::ranges::binary_search(next.members, member.launch_rank, {}, &Member::launch_rank);
    });
    for (const Member& member : held.awaited) staying.insert(member.agent);
    next.interim = std::move(held);
  }
  next.probation = probation_after(*this, succession, next);
  const bool counts = !next.interim && !succession.is_orderly && !next.probation.follows_a_failure;
  next.fruitless_regroups =
      (succession.news.has_progressed ? 0 : fruitless_regroups) + (counts ? 1 : 0);
  next.begins_with_hand_over = succession.news.asks_for_hand_over;
  next.has_only_leavers = succession.news.ends_the_job();
  const bool has_newcomers = std::ranges::count(next.previous_ranks, newcomer) > 0;
  next.begins_with_catch_up =
      succession.news.awaits_catch_up ||
      ((succession.news.has_checkpoints || succession.news.needs_catch_up) && has_newcomers);
  next.late_abort = succession.news.late_abort;
  next.lacks_quorum = lacks_quorum || !succession.minority.empty();
  next.has_had_checkpoints = has_had_checkpoints || succession.news.has_checkpoints;
  next.id = checksum(std::as_bytes(std::span{incarnations}), id);
  for (const AgentId bridge : succession.bridges) {
    if (staying.insert(bridge).second) next.bridges.push_back(bridge);
  }
  next.agents = addresses_of(std::move(staying), *this, succession);
  return next;
}

bool Roster::can_be_followed_by(const Succession& succession, int agent_count) const {
  if (!succession.lost.fits(size()) || !succession.minority.fits(agent_count) ||
      !succession.removed.fits(agent_count) || !succession.lost.includes(succession.unlisted))
    return false;
  return succession.lost.count() < size() || (interim && !after(succession).members.empty());
}

bool Roster::is_returning(const Member& applicant) const {
  return applicant.launch_rank < launch_size &&
         std::ranges::count(members, applicant.agent, &Member::agent) == 0;
}

bool Roster::has_seat_for(const Member& applicant) const {
  const auto added = std::ranges::lower_bound(members, first_added_rank, {}, &Member::launch_rank);
  return (is_added(applicant) || is_returning(applicant) ||
          added - members.begin() < launch_size) &&
         !std::ranges::binary_search(members, applicant.launch_rank, {}, &Member::launch_rank);
}

Roster Roster::shown() const {
  Roster roster = *this;
  if (!std::exchange(roster.interim, std::nullopt)) return roster;
  std::size_t index = 0;
  for (const Rank seat : interim->seats.ranks()) {
    roster.members.insert(roster.members.begin() + seat, interim->members[index]);
    roster.previous_ranks.insert(roster.previous_ranks.begin() + seat,
                                 interim->previous_ranks[index]);
    ++index;
  }
  return roster;
}

Rank Roster::shown_rank(Rank rank) const {
  if (!interim) return rank;
  for (const Rank seat : interim->seats.ranks()) rank += seat <= rank ? 1 : 0;
  return rank;
}

RankSet Roster::shown_ranks(const RankSet& ranks) const {
  RankSet shown;
  for (const Rank rank : ranks.ranks()) shown.insert(shown_rank(rank));
  return shown;
}

bool Roster::is_well_formed() const {
  if (interim) {
    const int count = interim->seats.count();
    if (std::ssize(interim->members) != count || std::ssize(interim->previous_ranks) != count ||
        !interim->seats.fits(size() + count))
      return false;
  }
  return !members.empty() && previous_ranks.size() == members.size() && generation >= 0 &&
         fruitless_regroups >= 0 && fruitless_regroups <= generation &&
         generation < std::numeric_limits<int>::max() && launch_size > 0;
}

}  // namespace relay
