// The part of Membership that says whom to call, and when, while a roll call has gaps.
#include "membership/membership.hpp"
#include "membership/search.hpp"

namespace relay {
namespace {

/// A roll call that has not grown for this long has stopped by itself.
constexpr Duration lull = 120ms;

}  // namespace

std::vector<Rank> Membership::ranks_to_seek(Time now) const {
  if (!is_alarmed() || is_excluded() || (tempo_.is_large() && now < search_start())) return {};
  const auto steps = (now - search_start()) / tempo_.stretch(search_step);
  // Sleepers that are choosing a list answer no roll call, and must find each other all the same.
  if (hearsay_) {
    return search_for_the_missing({.answered = hearsay_->fellows()}, written_off_, shape_.size(),
                                  self_, steps);
  }
  // Complaints against this node come from beyond a cut, and so may those against its own side.
  const RankSet skipped = written_off_.contains(self_) ? gossip_.view.condemned() : written_off_;
  std::vector<Rank> sought =
      search_for_the_missing(gossip_.roll_call, skipped, shape_.size(), self_, steps);
  if (!gossip_.view.is_firewall_sighted || !has_settled(now)) return sought;
  // Refusals now count only on their own host, which would be accused for an exit that it missed.
  for (const Rank rank : remaining_on(shape_.node_of(self_))) {
    if (!gossip_.roll_call.present.contains(rank) && rank != self_) sought.push_back(rank);
  }
  return sought;
}

std::optional<Rank> Membership::rank_to_watch_instead() const {
  if (!regroup_terms_ || is_excluded()) return std::nullopt;
  for (int offset = 1; offset < shape_.size(); ++offset) {
    const Rank rank = (self_ + offset) % shape_.size();
    if (!is_absent(rank) && !shape_.share_node(rank, self_)) return rank;
  }
  return std::nullopt;
}

/// In a large job, every call made for a rank that is merely slow would slow the roll call further.
Time Membership::search_start() const {
  if (hearsay_) return hearsay_->began_at();
  return tempo_.is_large() ? progressed_at_ + tempo_.stretch(lull)
                           : view_changed_at_ + settling_time;
}

}  // namespace relay
