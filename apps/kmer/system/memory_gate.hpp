// Keeps to the limits on memory in a large allocation. A check after it would come too late.
#pragma once

#include <cstddef>
#include <new>
#include <stdexcept>
#include <string>
#include <vector>

#include "crew/large_vector.hpp"
#include "libraries.hpp"
#include "system/memory.hpp"

namespace kmer {

/// The allocation would have passed the limit.
class OverLimit : public std::bad_alloc {
 public:
  explicit OverLimit(const std::string& cause)
      : message_(out_of_memory(cause)), cause_(with_advice(cause)) {}

  const char* message() const { return message_.what(); }
  /// Relay puts this into its own message, if the allocation was one of its own.
  const char* what() const noexcept override { return cause_.what(); }

 private:
  // Unlike strings, they are copied without throwing.
  std::runtime_error message_;
  std::runtime_error cause_;
};

/// While this exists, the large allocations of the thread that made it, Relay's included, throw
/// OverLimit if they would pass one of the guard's limits.
class MemoryGate {
 public:
  MemoryGate(const MemoryGuard& guard, int processes_on_host);
  MemoryGate(const MemoryGate&) = delete;
  MemoryGate& operator=(const MemoryGate&) = delete;
  ~MemoryGate();

  /// Call it before mapping memory that will be filled.
  static void admit(std::size_t bytes);
  /// Whether the host or a control group lacks that much for each process. Never with --max-memory.
  static bool is_scarce(std::size_t bytes);
  /// Call it on new memory that will be filled at once. The host and the control groups are shared
  /// with processes that take the same step at about the same time, and their figures show only
  /// pages that were touched. So if room is scarce, this touches a few at a time, between checks.
  static void take(void* memory, std::size_t bytes);
};

/// Use it in place of the constructor that takes a size, of whose memory the gate sees only half.
template <typename T>
std::vector<T> gated_vector(std::size_t size) {
  return make_large_vector<T>(size, MemoryGate::admit, MemoryGate::take);
}

}  // namespace kmer
