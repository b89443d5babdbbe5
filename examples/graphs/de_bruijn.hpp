// The nodes of a de Bruijn graph of one strand, and made-up reads to build it from.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "inputs.hpp"

/// Two bits for each base, with the last base lowest.
using Kmer = std::uint64_t;
inline constexpr int kmer_bases = 31;

enum class Side : std::uint8_t { left, right };
inline Side opposite(Side side) {
  return side == Side::left ? Side::right : Side::left;
}

inline Kmer extended(Kmer kmer, Side side, Kmer base) {
  if (side == Side::left) return kmer >> 2 | base << 2 * (kmer_bases - 1);
  return (kmer << 2 | base) & ((Kmer{1} << 2 * kmer_bases) - 1);
}

/// Of a node: for each side, a bit for each base that extends it there.
using Edges = std::uint8_t;

/// The edge that leads to `kmer` from a node that has it on that side.
inline Edges edge_to(Kmer kmer, Side side) {
  return side == Side::left ? 1U << (kmer >> 2 * (kmer_bases - 1)) : 16U << (kmer & 3);
}
inline unsigned bases_of(Edges edges, Side side) {
  return side == Side::left ? edges & 15 : edges >> 4;
}
inline int degree(Edges edges, Side side) {
  return std::popcount(bases_of(edges, side));
}

/// A walk, as it arrives at a node.
struct Step {
  Kmer kmer = 0;
  Side heading = Side::left;
  Edges way_back = 0;
  /// The nodes behind it.
  std::uint8_t length = 0;

  /// Just one of these edges must lie ahead.
  Step along(Edges edges) const {
    return {extended(kmer, heading, std::countr_zero(bases_of(edges, heading))), heading,
            edge_to(kmer, opposite(heading)), static_cast<std::uint8_t>(length + 1)};
  }
  Step back() const { return Step{kmer, opposite(heading)}.along(way_back); }
};

/// In nodes.
inline constexpr int longest_tip = 2 * kmer_bases;

inline std::optional<Step> step_from_dead_end(Kmer kmer, Edges edges) {
  if (edges == 0 || (edges & (edges - 1)) != 0) return std::nullopt;
  return Step{kmer, degree(edges, Side::left) == 1 ? Side::left : Side::right}.along(edges);
}

/// A read of 100 bases starts at every tenth base of a random genome.
inline constexpr std::uint64_t bases_between_reads = 10;

/// Calls add(kmer, edges) for each k-mer of that read. One site of the genome in 64 is hard to
/// read, and a quarter of the reads get it wrong.
void for_each_kmer(std::uint64_t read, auto add) {
  constexpr int read_bases = 100;
  Kmer kmer = 0;
  Edges to_previous = 0;
  for (int offset = 0; offset < read_bases; ++offset) {
    const std::uint64_t site = mix(read * bases_between_reads + offset, 0);
    const bool is_misread = site / 4 % 64 == 0 && mix(read, offset + 1) % 4 == 0;
    const Kmer base = (site + (is_misread ? 1 : 0)) % 4;
    const Kmer next = extended(kmer, Side::right, base);
    if (offset >= kmer_bases) {
      add(kmer, static_cast<Edges>(to_previous | edge_to(next, Side::right)));
      to_previous = edge_to(kmer, Side::left);
    }
    kmer = next;
  }
  add(kmer, to_previous);
}
