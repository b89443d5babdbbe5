// Which rank and bucket each minimizer belongs to. A loss moves only the minimizers of the lost.
//
// Each attempt adds a layer, with a slot for each of its ranks. A minimizer hashes to a slot of the
// first layer. If that slot's process has been lost, it goes on to the layer that was added next
// after the loss, and so on.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dna/minimizer.hpp"
#include "relay/job.hpp"

namespace kmer {

struct Home {
  relay::Rank rank = 0;
  std::uint16_t bucket = 0;
  /// The bucket has all that belongs in it from so many rounds of the input, and nothing else.
  std::uint16_t rounds_filed = 0;
};

class Partition {
 public:
  static constexpr relay::Rank lost = -1;

  Home home_of(Minimizer minimizer) const {
    for (std::uint64_t index = 0;;) {
      const Layer& layer = layers_[index];
      const std::uint64_t scaled = spreading_hash(Narrow{index << 32 | minimizer}) * layer.ranks;
      const int owner = owners_[layer.first_slot + (scaled >> 32)];
      if (owner >= 0) [[likely]] {
        const std::uint64_t bucket = (scaled & 0xffffffff) * layer.buckets >> 32;
        return {owner, static_cast<std::uint16_t>(layer.first_bucket + bucket),
                static_cast<std::uint16_t>(layer.rounds_filed)};
      }
      index = -owner;
    }
  }

  /// The same in every process.
  int buckets_per_rank() const;
  /// The same in every layer.
  int minimizer_length(int k) const { return kmer::minimizer_length(k, layers_.front().ranks); }

  /// Gives the slots their processes' new ranks.
  /// `successors` has the new rank of each old one. Those beyond its end are lost too.
  void renumber(std::span<const relay::Rank> successors);
  /// A bucket's number has 16 bits, and drains may bring any number of regroups.
  bool has_room_for_a_layer() const;
  /// Shares out the minimizers that have no home among a range of ranks. `bases` are those of the
  /// whole input.
  void add_layer(relay::Rank first, relay::Rank end, std::uint64_t bases);
  /// Every bucket has at least so many by now.
  void note_rounds_filed(int rounds);

  /// For a process that joins later.
  std::vector<int> to_numbers() const;
  static Partition from_numbers(std::span<const int> numbers);

 private:
  struct Layer {
    int ranks = 0;
    int buckets = 0;
    int rounds_filed = 0;
    int first_slot = 0;
    int first_bucket = 0;
  };

  void append_layer(int buckets, int rounds_filed, std::span<const int> owners);
  double homeless_share() const;

  std::vector<Layer> layers_;
  /// By slot: a rank, or minus the layer that took over.
  std::vector<int> owners_;
};

}  // namespace kmer
