#include "state/tolerance.hpp"

#include <algorithm>
#include <cstdlib>

#include "state/store.hpp"

namespace relay::state {

Tolerance tolerance_of(int nodes, int copies) {
  constexpr int least_wide_job = 30;
  constexpr int least_huge_job = 240;
  if (copies == 0 || nodes < least_wide_job) return {copies, 0};
  const bool is_huge = nodes >= least_huge_job;
  const int rack = is_huge ? nodes * 4 / 25 : std::max(6, nodes / 7);
  return {copies + (is_huge ? 3 : 2), copies < default_copies ? rack / 2 : rack};
}

bool can_be_repaired(int nodes_then, int nodes_now, int copies) {
  const Tolerance wanted = tolerance_of(nodes_now, copies);
  return !wanted.is_wide() || (tolerance_of(nodes_then, copies).any >= wanted.any &&
                               4 * std::abs(nodes_now - nodes_then) <= nodes_then);
}

bool Spread::has(int node) const {
  return std::ranges::binary_search(taken_, node);
}

bool Spread::has_room_on(int node) const {
  if (has(node)) return false;
  const auto count = static_cast<int>(taken_.size());
  if (rack_ == 0 || count < most_in_a_rack_) return true;
  const auto next = static_cast<int>(std::ranges::upper_bound(taken_, node) - taken_.begin());
  const auto distance = [this](int from, int to) { return (to - from + nodes_) % nodes_; };
  // Each way in which that many of its nearest neighbours may lie before and after it.
  for (int before = 0; before <= most_in_a_rack_; ++before) {
    const int after = most_in_a_rack_ - before;
    const int first = before == 0 ? node : taken_[(next - before + count) % count];
    const int last = after == 0 ? node : taken_[(next + after - 1) % count];
    if (distance(first, node) + distance(node, last) < rack_) return false;
  }
  return true;
}

void Spread::add(int node) {
  taken_.insert(std::ranges::upper_bound(taken_, node), node);
}

}  // namespace relay::state
