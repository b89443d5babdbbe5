// A stripe: shards of different nodes, and the rows of parity that let any few of them be rebuilt.
// It is a Reed-Solomon code with a Cauchy matrix, on ISA-L. See
// journal/133-a-code-for-large-parts.md.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

namespace relay::state {

/// Shards are numbered by the rank that saved them, which is their origin, and then by piece.
using ShardId = std::uint64_t;

constexpr ShardId no_stripe = ~ShardId{0};

/// Shards and parity are sent and worked on in chunks of this size, which stay in the cache.
constexpr std::size_t chunk_bytes = std::size_t{64} << 10;

constexpr std::size_t chunks_in(std::size_t bytes) {
  return (bytes + chunk_bytes - 1) / chunk_bytes;
}

/// It is empty past the end.
std::string_view chunk_of(std::string_view bytes, std::size_t chunk);

/// Names a shard, or a row of a stripe's parity.
struct BlockId {
  /// Or the stripe's name.
  ShardId shard = 0;
  /// Negative for a shard.
  std::int64_t row = -1;

  bool is_parity() const { return row >= 0; }
  auto operator<=>(const BlockId&) const = default;
};

struct Stripe {
  struct Member {
    ShardId shard = 0;
    /// Of the code's matrix.
    std::uint64_t column = 0;
    std::uint64_t bytes = 0;
    std::uint64_t checksum = 0;
  };

  /// The shard of its first seat, which need not be a member.
  ShardId name = 0;
  std::uint32_t rows = 0;
  /// By column. Each counts as filled up with zeros to the length of the longest.
  std::vector<Member> members = {};

  static auto fields(auto& self) { return std::tie(self.name, self.rows, self.members); }

  std::size_t parity_bytes() const;
  /// In how many each block is sent to be rebuilt. Even an empty one takes one.
  std::size_t chunks() const { return parity_bytes() == 0 ? 1 : chunks_in(parity_bytes()); }
  BlockId parity(std::uint32_t row) const { return {name, row}; }
};

using Factors = std::vector<unsigned char>;

/// What a member is multiplied by, for each row.
Factors factors_of_column(std::uint64_t column, std::size_t rows);

/// By input: what it is multiplied by, for each output. There are as many inputs as members.
std::vector<Factors> solve(const Stripe& stripe, std::span<const BlockId> inputs,
                           std::span<const BlockId> outputs);

/// Adds the source, times each factor, to the target with that index.
void add_multiples(std::string_view source, Factors factors, std::span<char*> targets);

}  // namespace relay::state
