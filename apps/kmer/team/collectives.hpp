// Small exchanges in which every process takes part. All go through the lead.
#pragma once

#include <cstdint>
#include <vector>

#include "team/epoch.hpp"

namespace kmer {

/// Returns everyone's value, by rank, at the lead, and nothing elsewhere.
template <relay::Item T>
std::vector<T> gather(Team& team, const T& value) {
  std::vector<T> values(team.is_lead() ? team.size() : 0);
  auto epoch = begin_epoch<T>(team, [&](const T& item, relay::Rank from) { values[from] = item; });
  epoch.send(lead, value);
  epoch.finish();
  return values;
}

/// The inverse of gather(). Only the lead's `values` count.
template <relay::Item T>
T scatter(Team& team, const std::vector<T>& values) {
  T own{};
  auto epoch = begin_epoch<T>(team, [&](const T& item, relay::Rank) { own = item; });
  if (team.is_lead()) {
    for (relay::Rank rank = 0; rank < team.size(); ++rank) epoch.send(rank, values[rank]);
  }
  epoch.finish();
  return own;
}

/// Returns the lead's value everywhere.
template <relay::Item T>
T broadcast(Team& team, const T& value) {
  return scatter(team, std::vector<T>(team.is_lead() ? team.size() : 0, value));
}

/// Returns the values of all ranks in a row at the lead, and nothing elsewhere.
template <relay::Item T>
std::vector<T> gather_all(Team& team, const std::vector<T>& values) {
  std::vector<std::vector<T>> by_rank(team.is_lead() ? team.size() : 0);
  auto epoch =
      begin_epoch<T>(team, [&](const T& item, relay::Rank from) { by_rank[from].push_back(item); });
  for (const T& value : values) epoch.send(lead, value);
  epoch.finish();
  std::vector<T> all;
  for (const std::vector<T>& part : by_rank) all.insert(all.end(), part.begin(), part.end());
  return all;
}

/// Returns the lead's values everywhere.
template <relay::Item T>
std::vector<T> broadcast_all(Team& team, const std::vector<T>& values) {
  std::vector<T> received;
  auto epoch = begin_epoch<T>(team, [&](const T& item, relay::Rank) { received.push_back(item); });
  for (relay::Rank rank = 0; team.is_lead() && rank < team.size(); ++rank) {
    for (const T& value : values) epoch.send(rank, value);
  }
  epoch.finish();
  return received;
}

/// Returns the least of all values everywhere.
template <relay::Item T>
T least_of(Team& team, T value) {
  for (const T& other : gather(team, value)) value = std::min(value, other);
  return broadcast(team, value);
}

/// Returns once every process has called it.
inline void barrier(Team& team) {
  begin_epoch<char>(team, [](char, relay::Rank) {}).finish();
}

struct Sums {
  std::uint64_t below = 0;  ///< Over the lower ranks.
  std::uint64_t total = 0;
};

inline Sums add_up(Team& team, std::uint64_t value) {
  std::vector<Sums> sums;
  std::uint64_t total = 0;
  for (const std::uint64_t term : gather(team, value)) {
    sums.push_back({.below = total});
    total += term;
  }
  for (Sums& entry : sums) entry.total = total;
  return scatter(team, sums);
}

}  // namespace kmer
