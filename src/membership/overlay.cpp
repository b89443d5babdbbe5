#include "membership/overlay.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace relay {
namespace {

constexpr int rings_per_process = 3;
constexpr int scouts_per_node = 3;
constexpr int most_nodes_without_hesitation = 256;

/// Multiples of the golden ratio spread evenly however many are taken. A stride that shares no
/// factor with the node count visits every node.
int stride_number(int number, int node_count) {
  const double fraction = std::fmod(number * 0.6180339887498949, 1.0);
  int stride = 1 + static_cast<int>(fraction * (node_count - 1));
  while (std::gcd(stride, node_count) != 1) ++stride;
  return stride;
}

}  // namespace

Overlay::Overlay(const Shape& shape, Rank self)
    : shape_(shape), self_(self), local_index_(shape.local_index(self)) {
  if (shape.node_count() == 1) return;
  for (int ring = 0; ring < rings_per_process; ++ring) {
    // Squares, because strides in arithmetic progression would all lead to the same few nodes.
    const int number = local_index_ * rings_per_process + ring;
    const int stride = stride_number(number * number % 10007, shape.node_count());
    if (std::ranges::find(strides_, stride) == strides_.end()) strides_.push_back(stride);
  }
}

std::vector<Rank> Overlay::successors() const {
  std::vector<Rank> successors;
  const auto local_ranks = shape_.ranks_on(shape_.node_of(self_));
  for (std::size_t distance = 1; distance < local_ranks.size(); distance *= 2) {
    successors.push_back(local_ranks[(local_index_ + distance) % local_ranks.size()]);
  }
  for (int ring = 0; ring < ring_count(); ++ring) successors.push_back(along_ring(ring, 1));
  return successors;
}

Rank Overlay::along_ring(int ring, int steps) const {
  const std::int64_t distance = std::int64_t{strides_[ring]} * steps;
  const auto node = static_cast<int>((shape_.node_of(self_) + distance) % shape_.node_count());
  const auto ranks = shape_.ranks_on(node);
  return ranks[local_index_ % ranks.size()];
}

bool Overlay::is_scout() const {
  return local_index_ < scouts_per_node;
}

Duration Overlay::hesitation(Duration timeout) const {
  return shape_.node_count() > most_nodes_without_hesitation ? timeout / 2 : Duration{};
}

}  // namespace relay
