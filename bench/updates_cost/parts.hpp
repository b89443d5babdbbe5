// What relay-updates-cost can measure. Each part prints from rank 0, and throws on a wrong result.
#pragma once

#include <cstdint>

#include "updates_cost/comparison.hpp"

namespace bench {

inline constexpr std::uint64_t entries_a_process = 65536;

/// A histogram and a gather, by hand and through the containers.
void compare_loops(Comparison& comparison, std::uint64_t items, std::uint64_t seed);
/// A container without and with combining, under several kinds of hot keys.
void compare_combining(Comparison& comparison, std::uint64_t items, std::uint64_t seed);
/// A ByteMailbox's rate at several sizes of item. Each process sends 16 bytes for each of `items`.
void measure_sizes(Comparison& comparison, std::uint64_t items, std::uint64_t seed);
/// A commit and a restore of 16 bytes a process for each of `items`, after sending as much once.
void measure_commits(Comparison& comparison, std::uint64_t items, std::uint64_t seed);

}  // namespace bench
