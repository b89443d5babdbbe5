// What the scenarios of the updates layer share.
#pragma once

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {

class UpdatesScenario : public testing::Test {
 protected:
  /// So that calls have to wait, and handlers overflow, all the time.
  static inline const relay::UpdateOptions tight{.conveyor = tiny_buffers};

  /// For a second container of one type.
  static relay::UpdateOptions with_label(std::uint64_t label, relay::UpdateOptions options = {}) {
    options.conveyor.label = label;
    return options;
  }

  /// As on a host without a disk, where a cap on memory is a cap on what waits.
  static void deny_scratch_files() { ::setenv("TMPDIR", "/nonexistent", /*overwrite=*/1); }

  /// Throws unless the phase is done.
  void finish() {
    if (updates.finish() == relay::Status::done) return;
    throw std::runtime_error("the phase failed: " + updates.failure().value().message);
  }

  /// After a failure the survivors can carry on. Without a regroup the launcher would fail the job.
  void expect_recovery(std::uint64_t survivor_count) {
    relay::Updates fresh{job.regroup()};
    relay::Array<std::uint64_t> head_count{fresh, 1};
    head_count.add(0, 1);
    ASSERT_EQ(fresh.finish(), relay::Status::done);
    for (const std::uint64_t count : head_count.local().values()) EXPECT_EQ(count, survivor_count);
  }

  /// Of the keys below `end`, how many this process owns.
  template <typename Key>
  std::size_t count_own(const auto& container, Key end) const {
    std::size_t count = 0;
    for (Key key = 0; key < end; ++key) count += container.owner(key) == job.rank();
    return count;
  }

  relay::Rank next_rank() const { return (job.rank() + 1) % job.size(); }

  relay::Job job = relay::Job::join();
  const std::uint64_t ranks = job.size();
  const std::uint64_t self = job.rank();
  relay::Updates updates{job};
};

struct KeepLargest {
  void operator()(std::uint64_t& kept, std::uint64_t offered) const {
    kept = std::max(kept, offered);
  }
};

inline std::size_t heap_bytes() {
  const auto heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

/// Bytes that follow from their number and a label, so that a target can check them all.
inline std::vector<std::byte> labelled_bytes(std::size_t size, std::uint64_t label) {
  std::vector<std::byte> bytes(size);
  for (std::size_t place = 0; place < size; ++place) {
    bytes[place] = static_cast<std::byte>(((place + size) * 0x9e3779b1 + label * 0x85ebca6b) >> 13);
  }
  return bytes;
}

}  // namespace cluster
