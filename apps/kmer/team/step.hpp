// The steps of a run, as progress, the summary and --kill name them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "relay/base/rank.hpp"

namespace kmer {

enum class Step : std::uint8_t {
  indexing,
  reading,
  counting,
  compacting,
  cleaning,
  writing,
  publishing
};

inline constexpr std::array<std::string_view, 7> step_names = {
    "indexing", "reading", "counting", "compacting", "cleaning", "writing", "publishing"};

constexpr std::string_view name_of(Step step) {
  return step_names[static_cast<std::size_t>(step)];
}

/// A fire drill: this process kills itself half way through this step.
struct Drill {
  relay::Rank launch_rank = 0;
  Step step = Step::reading;
};

}  // namespace kmer
