#include "roster/packed_roster.hpp"

namespace relay {

bool PackedRoster::Run::can_hold(const Member& member) const {
  return member.node_key == node_key && member.host == host && member.ip == ip &&
         member.agent == agent;
}

PackedRoster::PackedRoster(const Roster& roster)
    : heading_{.id = roster.id,
               .generation = roster.generation,
               .launch_size = roster.launch_size,
               .previous_id = roster.previous_id,
               .agents = roster.agents,
               .interim = roster.interim,
               .fruitless_regroups = roster.fruitless_regroups,
               .begins_with_hand_over = roster.begins_with_hand_over,
               .first_added_rank = roster.first_added_rank,
               .departing = roster.departing,
               .has_only_leavers = roster.has_only_leavers} {
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const Member& member = roster.members[rank];
    if (runs_.empty() || !runs_.back().can_hold(member)) {
      runs_.push_back({member.node_key, member.host, member.ip, member.agent});
    }
    Seat seat{member.incarnation, member.launch_rank, member.port};
    if (roster.previous_ranks[rank] != Roster::newcomer) {
      seat.previous_rank = roster.previous_ranks[rank];
    }
    runs_.back().seats.push_back(seat);
  }
}

std::optional<Roster> PackedRoster::unpack() const {
  Roster roster = heading_;
  for (const Run& run : runs_) {
    // Each seat gets a copy, so a few bytes could otherwise ask for any amount of memory.
    if (run.host.size() > max_text_bytes || run.ip.size() > max_text_bytes) return std::nullopt;
    for (const Seat& seat : run.seats) {
      roster.members.push_back({seat.incarnation, seat.launch_rank, run.node_key, run.host, run.ip,
                                seat.port, run.agent});
      roster.previous_ranks.push_back(seat.previous_rank.value_or(Roster::newcomer));
    }
  }
  if (!roster.is_well_formed()) return std::nullopt;
  return roster;
}

}  // namespace relay
