// Who is in a generation. Every member records all of it, so it is written in runs and read once.
#pragma once

#include <string>
#include <vector>

#include "ranks.hpp"

namespace chaos {

/// By rank, as one member was told.
struct Lineup {
  static constexpr Rank newcomer = -1;

  int generation = 0;
  std::vector<Rank> launch_ranks;
  std::vector<Rank> previous_ranks;
  std::vector<int> nodes;
  std::vector<std::string> hosts;

  bool is_newcomer(Rank rank) const { return previous_ranks[rank] == newcomer; }

  auto operator<=>(const Lineup&) const = default;
};

/// The generation, and then `COUNT LAUNCH_RANK PREVIOUS_RANK NODE "HOST"` for each run of members
/// on one node whose numbers count up. Two lineups are equal just if their texts are.
std::string lineup_text(const Lineup& lineup);
/// Throws std::runtime_error if the text is not of that form.
Lineup parse_lineup(const std::string& text);

}  // namespace chaos
