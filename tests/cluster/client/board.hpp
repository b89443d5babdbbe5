// Memory that all processes of a job on one host share, so that a test can know what the others
// have done without asking the library that it is testing.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "os/descriptor.hpp"
#include "os/mapping.hpp"
#include "relay/job.hpp"

namespace cluster {

using Counter = std::atomic<std::uint64_t>;

class Board {
 public:
  /// Every process makes its boards in the same order. The counters start at zero.
  Board(const relay::Job& job, std::size_t counters);

  std::span<Counter> counters() const;

 private:
  relay::os::Descriptor memory_;
  relay::os::Mapping mapping_;
};

/// A point in a scenario that processes can see each other reach, without waiting for it.
class Milestone {
 public:
  explicit Milestone(const relay::Job& job) : size_(job.size()), board_(job, 1) {}

  /// Only a process's first call counts.
  void reach() {
    if (!reached_) ++board_.counters()[0];
    reached_ = true;
  }

  bool is_reached_by_any() const { return board_.counters()[0] > 0; }
  bool is_reached_by_all() const { return board_.counters()[0] == size_; }

 private:
  std::uint64_t size_;
  Board board_;
  bool reached_ = false;
};

}  // namespace cluster
