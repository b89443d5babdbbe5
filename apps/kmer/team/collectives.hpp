// Relay's collectives, for straight-line code: if the job fails, they throw JobFailed.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "team/epoch.hpp"

namespace kmer {

template <typename T>
T result_of(Team& team, std::optional<T> result) {
  if (!result) throw JobFailed{team.collectives().failure().value()};
  team.attend_in_epoch();
  return std::move(*result);
}

/// Returns everyone's value, by rank, at the lead, and nothing elsewhere.
template <relay::CollectiveValue T>
std::vector<T> gather(Team& team, const T& value) {
  return result_of(team, team.collectives().gather(value));
}

/// The same, with the values of all ranks in one row.
template <relay::Item T>
std::vector<T> gather_all(Team& team, const std::vector<T>& values) {
  std::vector<T> all;
  for (const auto& part : gather(team, values)) all.insert(all.end(), part.begin(), part.end());
  return all;
}

/// Returns the lead's value everywhere.
template <relay::CollectiveValue T>
T broadcast(Team& team, const T& value) {
  return result_of(team, team.collectives().broadcast(value, lead));
}

template <relay::Item T>
T least_of(Team& team, T value) {
  return result_of(team, team.collectives().all_reduce(value, relay::Min{}));
}

inline std::uint64_t add_up(Team& team, std::uint64_t value) {
  return result_of(team, team.collectives().all_reduce(value));
}

/// Over the lower ranks.
inline std::uint64_t sum_below(Team& team, std::uint64_t value) {
  return result_of(team, team.collectives().prefix_sum(value));
}

inline void barrier(Team& team) {
  if (team.collectives().barrier() == relay::Status::done) return;
  throw JobFailed{team.collectives().failure().value()};
}

}  // namespace kmer
