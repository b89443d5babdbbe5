// Relay's collectives, for straight-line code: if the job fails, they throw JobFailed.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "crew/epoch.hpp"

namespace relay::crew {

template <typename T>
T result_of(Crew& crew, std::optional<T> result) {
  if (!result) throw JobFailed{crew.collectives().failure().value()};
  crew.attend_in_epoch();
  return std::move(*result);
}

/// Returns everyone's value, by rank, at the lead, and nothing elsewhere.
template <CollectiveValue T>
std::vector<T> gather(Crew& crew, const T& value) {
  return result_of(crew, crew.collectives().gather(value));
}

/// The same, with the values of all ranks in one row.
template <Item T>
std::vector<T> gather_all(Crew& crew, const std::vector<T>& values) {
  std::vector<T> all;
  for (const auto& part : gather(crew, values)) all.insert(all.end(), part.begin(), part.end());
  return all;
}

/// Returns the lead's value everywhere.
template <CollectiveValue T>
T broadcast(Crew& crew, const T& value) {
  return result_of(crew, crew.collectives().broadcast(value, lead));
}

template <Item T>
T least_of(Crew& crew, T value) {
  return result_of(crew, crew.collectives().all_reduce(value, Min{}));
}

inline std::uint64_t add_up(Crew& crew, std::uint64_t value) {
  return result_of(crew, crew.collectives().all_reduce(value));
}

/// Over the lower ranks.
inline std::uint64_t sum_below(Crew& crew, std::uint64_t value) {
  return result_of(crew, crew.collectives().prefix_sum(value));
}

inline void barrier(Crew& crew) {
  if (crew.collectives().barrier() == Status::done) return;
  throw JobFailed{crew.collectives().failure().value()};
}

}  // namespace relay::crew
