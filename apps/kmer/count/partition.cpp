#include "count/partition.hpp"

#include <algorithm>
#include <numeric>

namespace kmer {
namespace {

constexpr int most_later_buckets = 2048;

}  // namespace

int Partition::buckets_per_rank() const {
  return layers_.empty() ? 0 : layers_.back().first_bucket + layers_.back().buckets;
}

void Partition::renumber(std::span<const relay::Rank> successors) {
  const auto next_layer = static_cast<int>(layers_.size());
  for (int& owner : owners_) {
    if (owner < 0) continue;
    const bool is_lost = owner >= std::ssize(successors) || successors[owner] == lost;
    owner = is_lost ? -next_layer : successors[owner];
  }
}

bool Partition::has_room_for_a_layer() const {
  return buckets_per_rank() + most_later_buckets <= 1 << 16;
}

void Partition::add_layer(relay::Rank first, relay::Rank end, std::uint64_t bases) {
  const int ranks = end - first;
  // The table for one bucket should stay in a core's cache.
  constexpr double bases_per_bucket = 64 * 1024;
  // Passes divide only whole buckets, and a small file may unpack to many more bases than expected.
  constexpr double min_buckets = 256;
  // Filing slows down once the ends of all buckets no longer fit there. Later layers get fewer, so
  // that a bucket's number fits 16 bits after many regroups.
  const double max_buckets = layers_.empty() ? 8192 : most_later_buckets;
  const double wanted = homeless_share() * static_cast<double>(bases) / ranks / bases_per_bucket;
  std::vector<int> owners(ranks);
  std::iota(owners.begin(), owners.end(), first);
  append_layer(static_cast<int>(std::clamp(wanted + 1, min_buckets, max_buckets)),
               /*rounds_filed=*/0, owners);
}

void Partition::note_rounds_filed(int rounds) {
  for (Layer& layer : layers_) layer.rounds_filed = std::max(layer.rounds_filed, rounds);
}

std::vector<int> Partition::to_numbers() const {
  std::vector<int> numbers;
  for (const Layer& layer : layers_) {
    numbers.insert(numbers.end(), {layer.ranks, layer.buckets, layer.rounds_filed});
    std::copy_n(owners_.begin() + layer.first_slot, layer.ranks, std::back_inserter(numbers));
  }
  return numbers;
}

Partition Partition::from_numbers(std::span<const int> numbers) {
  Partition partition;
  while (!numbers.empty()) {
    const std::span<const int> owners = numbers.subspan(3, numbers[0]);
    partition.append_layer(numbers[1], numbers[2], owners);
    numbers = numbers.subspan(3 + owners.size());
  }
  return partition;
}

void Partition::append_layer(int buckets, int rounds_filed, std::span<const int> owners) {
  layers_.push_back({.ranks = static_cast<int>(owners.size()),
                     .buckets = buckets,
                     .rounds_filed = rounds_filed,
                     .first_slot = static_cast<int>(owners_.size()),
                     .first_bucket = buckets_per_rank()});
  owners_.insert(owners_.end(), owners.begin(), owners.end());
}

double Partition::homeless_share() const {
  std::vector<double> by_layer(layers_.size() + 1);
  by_layer.front() = 1;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    const Layer& layer = layers_[index];
    for (const int owner : std::span{owners_}.subspan(layer.first_slot, layer.ranks)) {
      if (owner < 0) by_layer[-owner] += by_layer[index] / layer.ranks;
    }
  }
  return by_layer.back();
}

}  // namespace kmer
