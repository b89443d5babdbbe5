// Puts runs together again at their receiver. A run's records follow each other among those of its
// sender, but any hop may cut it, and other senders' records then come in between. It does no I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "updates/key_run.hpp"

namespace relay::detail {

class RunReader {
 public:
  enum class Found : std::uint8_t { other_records, part_of_a_run, whole_run, nonsense };

  /// A stretch from the front of a batch.
  struct Step {
    Found found;
    std::size_t records;
  };

  RunReader(SharedPartitionMap map, Rank self) : map_(std::move(map)), self_(self) {}

  /// Whether any record might belong to a run, whatever it looks like.
  bool has_open_runs() const { return spare_.size() < all_.size(); }
  /// If each sender had a run open at once. A few are usual.
  std::size_t memory_bound_bytes() const {
    return map_->ranks() * (sizeof(OpenRun) + 3 * sizeof(void*));
  }

  /// The batch is not empty.
  Step read(const Records& batch);
  /// After Found::whole_run, and until the next.
  const KeyRun& run() const { return run_; }

 private:
  struct OpenRun {
    KeyRun::Bytes bytes{};
    std::size_t size = 0;
    std::size_t filled = 0;
  };

  bool begins_a_run(const std::byte* record) const;
  /// Null if no run begins so.
  OpenRun* open(const std::byte* record);
  /// Returns how many records it took.
  static std::size_t fill(OpenRun& run, const Records& batch);

  SharedPartitionMap map_;
  Rank self_;
  /// Empty until the first read().
  std::vector<OpenRun*> open_by_sender_;
  std::vector<std::unique_ptr<OpenRun>> all_;
  std::vector<OpenRun*> spare_;
  KeyRun run_;
};

}  // namespace relay::detail
