// Finds the ranks that get far more than their share of one process's updates, from samples.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::detail {

class HotOwners {
 public:
  static constexpr std::size_t survey_samples = 512;

  /// Of one update: its key's owner, and who would help with that key.
  struct Sample {
    Rank owner;
    Rank helper;
  };

  /// This process's own rank is never hot, since helpers would only send its updates back.
  HotOwners(Rank ranks, Rank self) : self_(self), marks_(ranks) {}

  bool has_any() const { return !marked_.empty(); }
  [[gnu::always_inline]] bool is_hot(Rank owner) const { return (marks_[owner] & hot) != 0; }
  /// It is hot itself, or its keys include one so busy that helping would make it hot.
  [[gnu::always_inline]] bool is_overloaded(Rank helper) const { return marks_[helper] != 0; }

  /// The answers above change with the last sample of each survey.
  void add(Sample sample);
  void clear();

  std::size_t memory_bytes() const {
    return marks_.size() + survey_samples * (sizeof(Sample) + 2 * sizeof(Rank));
  }

 private:
  static constexpr std::uint8_t hot = 1;
  static constexpr std::uint8_t busy_helper = 2;

  /// Marks the ranks that occur far more often than is their share.
  void mark_frequent(std::vector<Rank> ranks, std::uint8_t mark);

  Rank self_;
  /// By rank.
  std::vector<std::uint8_t> marks_;
  std::vector<Rank> marked_;
  std::vector<Sample> samples_;
};

}  // namespace relay::detail
