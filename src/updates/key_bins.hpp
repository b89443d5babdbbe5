// Where keys of one word wait until they fill a KeyRun. Keys come in through a KeyIntake, and leave
// as runs for their owners. It does no I/O and reads no clock.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/key_intake.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "updates/key_run.hpp"

namespace relay::detail {

class KeyBins {
 public:
  struct Run {
    Rank owner;
    std::span<const std::byte> records;
    /// Those that it stands for, as its receiver will count them. A plain sum is one.
    std::size_t updates = 0;
  };

  /// The bins take about `memory_bytes` at most, and only once a key has come.
  KeyBins(KeyIntake& intake, SharedPartitionMap map, Rank self, std::size_t record_bytes,
          std::size_t memory_bytes);

  const SharedPartitionMap& map() const { return map_; }
  /// Not if its runs would be too short to pay, or one rank owns all keys.
  bool is_usable() const { return capacity_ > 0; }
  std::uint64_t count() const { return count_; }
  std::size_t capacity() const { return capacity_; }
  std::size_t memory_bound_bytes() const;

  /// Of all time.
  std::uint64_t keys_in() const { return keys_binned_ + (intake_.size - next_binned_); }
  std::uint64_t keys_out() const { return keys_out_; }

  /// Has all keys that are here now leave.
  void sweep();
  /// Whether next_run() may have one without any more keys.
  bool is_sweeping() const { return unswept_ > 0 || leaving_; }

  /// Moves keys from the intake to their bins until a run is due. Its records last until the next
  /// call. After nothing, the intake is empty.
  std::optional<Run> next_run();

 private:
  void allocate();
  /// Stops at a bin that is full, which becomes leaving_.
  void bin_intake();
  std::optional<std::size_t> next_to_sweep();
  /// Takes the keys of one owner out of leaving_.
  Run take_run();
  /// Bins that all filled at once would leave the network idle until then.
  std::uint8_t first_limit_of(std::size_t bin) const;

  KeyIntake& intake_;
  SharedPartitionMap map_;
  std::uint64_t self_;
  std::size_t record_bytes_;
  /// The homes times a power of two, so that no bin spans two homes.
  std::uint64_t count_ = 0;
  std::size_t capacity_ = 0;
  /// A hash that rank first_owner_ does not own. That rank owns the hash 0.
  std::uint64_t other_hash_ = 0;
  Rank first_owner_ = 0;

  /// A bin fills downward from its limit, so it has the hashes from `room` to there.
  LargeVector<std::uint64_t> hashes_;
  /// All three by bin, and like hashes_ empty until they are needed.
  std::vector<std::uint8_t> room_;
  std::vector<std::uint8_t> limits_;
  /// Since the last sweep.
  std::vector<bool> has_filled_;

  /// The intake's keys before the first have become hashes, and those before the second are binned.
  std::uint32_t next_hashed_ = 0;
  std::uint32_t next_binned_ = 0;
  /// It takes no key until it has been emptied, in a run for each of its owners.
  std::optional<std::size_t> leaving_;
  /// The sweep that is under way has yet to visit this many bins.
  std::size_t unswept_ = 0;
  /// It spares those that have filled.
  bool sweeps_only_stale_ = false;
  std::uint64_t keys_by_last_sweep_ = 0;
  std::uint64_t keys_binned_ = 0;
  std::uint64_t keys_out_ = 0;
  KeyRun::Bytes records_;
};

}  // namespace relay::detail
