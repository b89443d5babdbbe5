// Finds the ranks that get far more than their share of one process's updates.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::detail {

class HotOwners {
 public:
  explicit HotOwners(Rank ranks) : samples_(ranks), is_hot_(ranks) {}

  [[gnu::always_inline]] bool is_hot(Rank owner) const { return is_hot_[owner] != 0; }
  /// Ask once for each update. If so, give its owner to note_if_due().
  [[gnu::always_inline]] bool wants_sample() { return --until_sample_ < 0; }

  void note_if_due(Rank owner) {
    if (until_sample_ >= 0) return;
    until_sample_ = sample_interval - 1;
    ++samples_[owner];
    if (++sample_count_ < survey_samples) return;
    sample_count_ = 0;
    // Half as much again as the mean, and more than chance gives any rank.
    const std::size_t least = 3 * survey_samples / (2 * samples_.size()) + survey_samples / 32;
    for (std::size_t rank = 0; rank < samples_.size(); ++rank) {
      is_hot_[rank] = std::exchange(samples_[rank], 0) > least ? 1 : 0;
    }
  }

  std::size_t memory_bytes() const { return samples_.size() * 3; }

 private:
  /// A prime, so that a loop over the ranks is seldom met at the same one each time.
  static constexpr int sample_interval = 251;
  static constexpr std::size_t survey_samples = 512;

  int until_sample_ = 0;
  std::size_t sample_count_ = 0;
  /// Both by rank.
  std::vector<std::uint16_t> samples_;
  std::vector<std::uint8_t> is_hot_;
};

}  // namespace relay::detail
