#include "insight/summary.hpp"

#include <algorithm>

#include "insight/stats_file.hpp"

namespace relay::insight {
namespace {

/// What a process says that did not wait for the verdict is earlier than that, and tells less.
int vagueness_of(const Incident& incident) {
  if (incident.message == unknown_failure || incident.message == unnamed_crash) return 2;
  return incident.message.ends_with(late_crash) ? 1 : 0;
}

}  // namespace

Summary::Summary(const Roster& first)
    : Summary(first.generation, first.launch_size, first.members) {}

Summary::Summary(int since, int launch_size, std::span<const Member> first)
    : since_(since), first_size_(static_cast<int>(first.size())), launch_size_(launch_size) {
  for (const Member& member : first) admit(member);
  are_places_ranks_ = node_count() == 1;
  const int units = are_places_ranks_ ? launch_size : node_count();
  place_width_ = (units + max_places - 1) / max_places;
}

void Summary::admit(const Roster& roster) {
  for (const Member& member : roster.members) admit(member);
}

void Summary::admit(const Member& member) {
  if (!row_of_incarnation_.try_emplace(member.incarnation, rows_.size()).second) return;
  row_of_launch_rank_[member.launch_rank] = rows_.size();
  const int node = nodes_.try_emplace(member.node_key, node_count()).first->second;
  rows_.push_back({member, node});
}

void Summary::reach_back(const PastMembers& past) {
  if (!past.is_well_formed() || past.since >= since_) return;
  // The numbers of nodes and the places depend on who came first, so all is summed anew.
  Summary longer{past.since, launch_size_, std::span{past.members}.first(past.first_size)};
  for (const Member& member : past.members) longer.admit(member);
  for (const Row& row : rows_) longer.admit(row.member);
  longer.incidents_ = incidents_;
  for (const Account& account : kept_) longer.add(account);
  *this = std::move(longer);
}

PastMembers Summary::past_members() const {
  PastMembers past{since_, first_size_};
  for (const Row& row : rows_) past.members.push_back(row.member);
  return past;
}

void Summary::add(const Account& account) {
  if (account.past) reach_back(*account.past);
  const auto found = row_of_incarnation_.find(account.incarnation);
  if (found == row_of_incarnation_.end() || !account.timeline.is_well_formed()) return;
  // A process may fail the job after its account was asked for, and then hands in another.
  for (const Incident& incident : account.incidents) add_incident(incident);
  Row& row = rows_[found->second];
  if (std::exchange(row.has_reported, true)) return;
  ++reported_;
  if (!reaches_launch()) kept_.emplace_back(account).past.reset();

  for (const Slice& slice : account.timeline.slices()) row.total += slice;
  timeline_.add(account.timeline);
  add_flows(row, account.flows);
  absences_.insert(absences_.end(), account.absences.begin(), account.absences.end());
  keep_longest(absences_, max_absences);
}

void Summary::insist_on(const Incident& incident) {
  const auto known = incidents_.find(incident.generation);
  if (known == incidents_.end() || vagueness_of(incident) > 0) return;
  known->second.message = incident.message;
  known->second.lost = incident.lost;
}

void Summary::add_incident(const Incident& incident) {
  Incident& known = incidents_.try_emplace(incident.generation, incident).first->second;
  const auto earliest = std::min(incident.noticed, known.noticed);
  if (std::pair{vagueness_of(incident), incident.noticed} <
      std::pair{vagueness_of(known), known.noticed})
    known = incident;
  known.noticed = earliest;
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
