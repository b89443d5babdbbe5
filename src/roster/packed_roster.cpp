#include "roster/packed_roster.hpp"

#include <algorithm>
#include <limits>

namespace relay {

bool PackedRoster::Run::can_hold(const Member& member) const {
  return member.node_key == node_key && member.host == host && member.agent == agent &&
         member.kernel_key == kernel_key &&
         ips.size() < std::numeric_limits<decltype(Seat::ip)>::max();
}

PackedRoster::PackedRoster(const Roster& roster)
    : heading_{.id = roster.id,
               .generation = roster.generation,
               .launch_size = roster.launch_size,
               .pause_limit_ms = roster.pause_limit_ms,
               .previous_id = roster.previous_id,
               .agents = roster.agents,
               .interim = roster.interim,
               .fruitless_regroups = roster.fruitless_regroups,
               .begins_with_hand_over = roster.begins_with_hand_over,
               .first_added_rank = roster.first_added_rank,
               .has_only_leavers = roster.has_only_leavers,
               .begins_with_catch_up = roster.begins_with_catch_up,
               .late_abort = roster.late_abort,
               .lacks_quorum = roster.lacks_quorum,
               .probation = roster.probation,
               .has_had_checkpoints = roster.has_had_checkpoints,
               .bridges = roster.bridges} {
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const Member& member = roster.members[rank];
    if (runs_.empty() || !runs_.back().can_hold(member)) {
      runs_.push_back({member.node_key, member.host, {}, member.agent, member.kernel_key});
    }
    Seat seat{member.incarnation, member.launch_rank, member.port};
    if (roster.previous_ranks[rank] != Roster::newcomer) {
      seat.previous_rank = roster.previous_ranks[rank];
    }
    std::vector<std::string>& ips = runs_.back().ips;
    seat.ip = static_cast<std::uint8_t>(std::ranges::find(ips, member.ip) - ips.begin());
    if (seat.ip == ips.size()) ips.push_back(member.ip);
    runs_.back().seats.push_back(seat);
  }
}

std::optional<Roster> PackedRoster::unpack() const {
  Roster roster = heading_;
  for (const Run& run : runs_) {
    // Each seat gets a copy, so a few bytes could otherwise ask for any amount of memory.
    if (run.host.size() > max_text_bytes) return std::nullopt;
    for (const Seat& seat : run.seats) {
      if (seat.ip >= run.ips.size() || run.ips[seat.ip].size() > max_text_bytes)
        return std::nullopt;
      roster.members.push_back({seat.incarnation, seat.launch_rank, run.node_key, run.host,
                                run.ips[seat.ip], seat.port, run.agent, run.kernel_key});
      roster.previous_ranks.push_back(seat.previous_rank.value_or(Roster::newcomer));
    }
  }
  if (!roster.is_well_formed()) return std::nullopt;
  return roster;
}

}  // namespace relay
