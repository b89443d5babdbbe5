#include "insight/summary.hpp"

#include <algorithm>

namespace relay::insight {

Summary::Summary(const Roster& first) {
  admit(first);
  are_places_ranks_ = node_count() == 1;
  const int units = are_places_ranks_ ? first.launch_size : node_count();
  place_width_ = (units + max_places - 1) / max_places;
}

void Summary::admit(const Roster& roster) {
  for (const Member& member : roster.members) {
    if (!row_of_incarnation_.try_emplace(member.incarnation, rows_.size()).second) continue;
    row_of_launch_rank_[member.launch_rank] = rows_.size();
    const int node = nodes_.try_emplace(member.node_key, node_count()).first->second;
    rows_.push_back({member, node});
  }
}

void Summary::add(const Account& account) {
  const auto found = row_of_incarnation_.find(account.incarnation);
  if (found == row_of_incarnation_.end() || !account.timeline.is_well_formed()) return;
  // A process may fail the job after its account was asked for, and then hands in another.
  for (const Incident& incident : account.incidents) add_incident(incident);
  Row& row = rows_[found->second];
  if (std::exchange(row.has_reported, true)) return;
  ++reported_;

  for (const Slice& slice : account.timeline.slices()) row.total += slice;
  timeline_.add(account.timeline);
  add_flows(row, account.flows);
  absences_.insert(absences_.end(), account.absences.begin(), account.absences.end());
  keep_longest(absences_, max_absences);
}

void Summary::add_incident(const Incident& incident) {
  Incident& known = incidents_.try_emplace(incident.generation, incident).first->second;
  if (incident.noticed < known.noticed) known = incident;
  if (incidents_.size() > Account::max_incidents) incidents_.erase(incidents_.begin());
}

bool Summary::has_account_of(const Member& member) const {
  const auto found = row_of_incarnation_.find(member.incarnation);
  return found != row_of_incarnation_.end() && rows_[found->second].has_reported;
}

int Summary::place_of(const Row& row) const {
  return (are_places_ranks_ ? row.member.launch_rank : row.node) / place_width_;
}

std::uint64_t Summary::bytes_between(int from_place, int to_place) const {
  const auto found = traffic_.find({from_place, to_place});
  return found == traffic_.end() ? 0 : found->second;
}

void Summary::add_flows(const Row& sender, const std::vector<Flow>& flows) {
  for (const Flow& flow : flows) {
    const auto found = row_of_launch_rank_.find(flow.launch_rank);
    if (found == row_of_launch_rank_.end()) continue;
    Row& receiver = rows_[found->second];
    if (&receiver != &sender) receiver.held_up_others += flow.full;
    traffic_[{place_of(sender), place_of(receiver)}] += flow.bytes;
  }
}

}  // namespace relay::insight
