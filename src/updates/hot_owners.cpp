#include "relay/updates/detail/hot_owners.hpp"

#include <algorithm>
#include <utility>

namespace relay::detail {

void HotOwners::add(Sample sample) {
  samples_.push_back(sample);
  if (samples_.size() < survey_samples) return;
  const std::vector<Sample> survey = std::exchange(samples_, {});
  clear();

  std::vector<Rank> owners(survey.size());
  std::ranges::transform(survey, owners.begin(), &Sample::owner);
  mark_frequent(std::move(owners), hot);

  std::vector<Rank> helpers;
  for (const auto& [owner, helper] : survey) {
    if (is_hot(owner)) helpers.push_back(helper);
  }
  mark_frequent(std::move(helpers), busy_helper);
}

void HotOwners::clear() {
  for (const Rank rank : marked_) marks_[rank] = 0;
  marked_.clear();
  samples_.clear();
}

void HotOwners::mark_frequent(std::vector<Rank> ranks, std::uint8_t mark) {
  // With less than three times its share, an owner whose table fits the cache is faster alone.
  // The second term is more than chance gives any rank.
  const auto least =
      static_cast<std::ptrdiff_t>(3 * ranks.size() / marks_.size() + survey_samples / 32);
  std::ranges::sort(ranks);
  for (auto first = ranks.begin(); first != ranks.end();) {
    const auto end = std::upper_bound(first, ranks.end(), *first);
    if (end - first > least && *first != self_) {
      marks_[*first] |= mark;
      marked_.push_back(*first);
    }
    first = end;
  }
}

}  // namespace relay::detail
