#include "membership/view.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <set>
#include <utility>

#include "link/checksum.hpp"
#include "membership/blame.hpp"

namespace relay {
namespace {

bool is_whole_node_in(const RankSet& set, const Shape& shape, int node) {
  return std::ranges::all_of(shape.ranks_on(node), [&](Rank rank) { return set.contains(rank); });
}

bool is_any_of_node_in(const RankSet& set, const Shape& shape, int node) {
  return std::ranges::any_of(shape.ranks_on(node), [&](Rank rank) { return set.contains(rank); });
}

bool is_open(const Complaint& complaint, const RankSet& lost, const Shape& shape) {
  return !is_whole_node_in(lost, shape, complaint.accuser) &&
         !is_whole_node_in(lost, shape, complaint.accused);
}

void drop_spare_accusers(std::vector<Complaint>& complaints, const RankSet& lost,
                         const Shape& shape) {
  std::vector<int> accusers_of(shape.node_count());
  std::vector<Complaint> kept;
  for (const Complaint& complaint : complaints) {
    if (!is_open(complaint, lost, shape) || ++accusers_of[complaint.accused] <= enough_accusers) {
      kept.push_back(complaint);
    }
  }
  complaints = std::move(kept);
}

bool is_quorum_among(const std::vector<Rank>& counted, const RankSet& lost) {
  const auto survivors =
      std::ranges::count_if(counted, [&](Rank rank) { return !lost.contains(rank); });
  if (2 * survivors != std::ssize(counted)) return 2 * survivors > std::ssize(counted);
  return !counted.empty() && !lost.contains(counted.front());
}

}  // namespace

bool View::merge(const View& other, const Shape& shape) {
  bool has_grown = exited.merge(other.exited);
  has_grown |= gone.merge(other.gone);
  has_grown |= refused.merge(other.refused);
  has_grown |= disputed.merge(other.disputed);
  has_grown |= lost.merge(other.lost);
  if (other.is_firewall_sighted) has_grown |= add_sighting();
  if (other.complaints != complaints) {
    std::vector<Complaint> merged;
    std::ranges::set_union(complaints, other.complaints, std::back_inserter(merged));
    drop_spare_accusers(merged, lost, shape);
    has_grown |= merged != std::exchange(complaints, merged);
  }
  for (const Member& applicant : other.applicants) has_grown |= add(applicant);
  return has_grown;
}

bool View::add(const Complaint& complaint) {
  const auto place = std::ranges::lower_bound(complaints, complaint);
  if (place != complaints.end() && *place == complaint) return false;
  complaints.insert(place, complaint);
  return true;
}

bool View::add(const Member& applicant) {
  const auto place =
      std::ranges::lower_bound(applicants, applicant.incarnation, {}, &Member::incarnation);
  if (place != applicants.end() && place->incarnation == applicant.incarnation) return false;
  applicants.insert(place, applicant);
  return true;
}

bool View::add_sighting() {
  return !std::exchange(is_firewall_sighted, true);
}

RankSet View::condemned() const {
  return exited | gone | lost | (are_refusals_believed() ? refused : RankSet{});
}

RankSet View::named_for_silence() const {
  return lost - exited - gone - (are_refusals_believed() ? refused : RankSet{});
}

bool View::is_well_formed(const Shape& shape) const {
  const auto is_node = [&](int node) { return node >= 0 && node < shape.node_count(); };
  const auto is_between_nodes = [&](const Complaint& complaint) {
    return is_node(complaint.accuser) && is_node(complaint.accused) &&
           complaint.accuser != complaint.accused;
  };
  const auto fits = [&](const RankSet* set) { return set->fits(shape.size()); };
  return std::ranges::all_of(std::array{&exited, &gone, &refused, &disputed, &lost}, fits) &&
         std::ranges::all_of(complaints, is_between_nodes) &&
         std::ranges::adjacent_find(complaints, std::greater_equal{}) == complaints.end();
}

RankSet whole_node(const Shape& shape, int node) {
  RankSet ranks;
  for (const Rank rank : shape.ranks_on(node)) ranks.insert(rank);
  return ranks;
}

std::vector<Complaint> open_complaints(const View& view, const Shape& shape) {
  std::vector<Complaint> open = view.complaints;
  std::erase_if(open,
                [&](const Complaint& complaint) { return !is_open(complaint, view.lost, shape); });
  return open;
}

bool has_enough_accusers(const View& view, const Shape& shape, int node) {
  return std::ranges::count_if(view.complaints, [&](const Complaint& complaint) {
           return complaint.accused == node && is_open(complaint, view.lost, shape);
         }) >= enough_accusers;
}

RankSet written_off(const View& view, const Shape& shape) {
  RankSet ranks = view.condemned();
  for (const Complaint& complaint : open_complaints(view, shape)) {
    ranks.merge(whole_node(shape, complaint.accused));
  }
  return ranks;
}

RankSet name_the_lost(const View& view, const Shape& shape, const RankSet& present) {
  View judged = view;
  judged.lost = view.condemned();
  for (const Complaint& complaint : open_complaints(view, shape)) {
    if (!is_any_of_node_in(present, shape, complaint.accused)) {
      judged.lost.merge(whole_node(shape, complaint.accused));
    }
  }
  return judged.lost | blame_for(open_complaints(judged, shape), judged.lost, shape);
}

bool has_quorum(const View& view, const Roster& roster, bool have_all_entered) {
  // Those that can't be carrying on as another side, and never have.
  const RankSet uncounted = view.exited - view.gone;
  std::vector<Rank> counted;
  std::vector<Rank> veterans;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    if (uncounted.contains(rank)) continue;
    counted.push_back(rank);
    if (roster.previous_ranks[rank] != Roster::newcomer) veterans.push_back(rank);
  }
  if (!is_quorum_among(counted, view.lost)) return false;
  return have_all_entered || veterans.empty() || is_quorum_among(veterans, view.lost);
}

Roster successor_of(const Roster& roster, const View& view) {
  struct Seat {
    const Member* member;
    Rank previous_rank;
  };
  std::vector<Seat> seats;
  std::set<Rank> launch_ranks;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    if (view.lost.contains(rank)) continue;
    seats.push_back({&roster.members[rank], rank});
    launch_ranks.insert(roster.members[rank].launch_rank);
  }

  // In this order, replacements come before spares.
  std::vector<Member> applicants = view.applicants;
  std::ranges::stable_sort(applicants, {}, &Member::launch_rank);
  for (const Member& applicant : applicants) {
    if (std::ssize(seats) < roster.launch_size &&
        launch_ranks.insert(applicant.launch_rank).second) {
      seats.push_back({&applicant, Roster::newcomer});
    }
  }
  std::ranges::stable_sort(seats, {}, [](const Seat& seat) { return seat.member->launch_rank; });

  Roster next{.generation = roster.generation + 1,
              .launch_size = roster.launch_size,
              .previous_id = roster.id};
  std::vector<std::uint64_t> incarnations;
  for (const Seat& seat : seats) {
    next.members.push_back(*seat.member);
    next.previous_ranks.push_back(seat.previous_rank);
    incarnations.push_back(seat.member->incarnation);
  }
  next.id = checksum(std::as_bytes(std::span{incarnations}), roster.id);
  return next;
}

Succession succession_between(const Roster& roster, const Roster& next) {
  Succession succession{.lost = left_behind(roster, next)};
  for (Rank rank = 0; rank < next.size(); ++rank) {
    if (next.previous_ranks[rank] == Roster::newcomer) {
      succession.newcomers.push_back(next.members[rank]);
    }
  }
  return succession;
}

Roster roster_after(const Roster& roster, const Succession& succession) {
  return successor_of(roster, View{.lost = succession.lost, .applicants = succession.newcomers});
}

RankSet left_behind(const Roster& roster, const Roster& later) {
  std::vector<std::uint64_t> staying;
  for (const Member& member : later.members) staying.push_back(member.incarnation);
  std::ranges::sort(staying);
  RankSet ranks;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    if (!std::ranges::binary_search(staying, roster.members[rank].incarnation)) ranks.insert(rank);
  }
  return ranks;
}

}  // namespace relay
