#include "input/last_copies.hpp"

#include <algorithm>
#include <set>

namespace kmer {

void LastCopies::note(const relay::Job& job, const Holders& holders) {
  holders_ = holders;
  view_by_launch_rank_.clear();
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    view_by_launch_rank_[job.launch_rank(rank)] = holders.view_by_rank[rank];
  }
}

std::optional<std::string> LastCopies::find_one(std::span<const InputFile> own,
                                                const relay::Job& job,
                                                std::span<const relay::Rank> leavers) const {
  std::set<relay::Rank> staying_views;
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    if (std::ranges::binary_search(leavers, rank) || !job.previous_rank(rank)) continue;
    const auto known = view_by_launch_rank_.find(job.launch_rank(rank));
    if (known != view_by_launch_rank_.end()) staying_views.insert(known->second);
  }
  for (const InputFile& input : own) {
    const bool is_own = input.is_here() || input.origin != Origin::file;
    const auto has_it = [&](relay::Rank view) { return holders_.has(view, input.number); };
    if (is_own && std::ranges::none_of(staying_views, has_it)) return input.path;
  }
  return std::nullopt;
}

}  // namespace kmer
