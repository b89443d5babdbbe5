// Arrivals that have been pulled and can't be handled yet, in their order: the program waits in a
// plain conveyor, or walks the part that they are for. They have to be pulled, since their senders
// may be waiting too. See journal/144-arrivals-wait-for-a-walk.md and
// journal/284-sums-for-a-waiting-target.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "relay/base/error.hpp"
#include "relay/base/window.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/merge_rule.hpp"
#include "relay/updates/detail/spool.hpp"

namespace relay::detail {

class MergedUpdates;

class ArrivalQueue final : public Holder {
 public:
  /// One item and its sender, or a container's updates end to end, whose senders don't matter.
  /// The slack of a window follows them.
  using Entry = Backlog::Entry;

  explicit ArrivalQueue(std::optional<std::size_t> cap_bytes = std::nullopt);
  ~ArrivalQueue();

  void allow_merging(const MergeRule& rule) { merge_rule_ = rule; }
  bool may_merge() const { return merge_rule_.has_value(); }
  /// Until the queue has been emptied, what is pushed takes one entry for each key.
  void start_merging();

  /// In memory or in a file, and without what has been merged.
  std::size_t queued_bytes() const { return spool_.used_bytes(); }
  std::size_t merged_bytes() const;
  /// Whether its memory has passed the cap, since no disk has taken the rest.
  bool is_full() const {
    return cap_bytes_ && spool_.lacks_disk() && spool_.memory_bytes() > *cap_bytes_;
  }

  /// Past `most_memory_bytes` or the cap, they go to a scratch file. False if the system refuses
  /// memory.
  [[nodiscard]] bool push(Entry entry, std::size_t most_memory_bytes);
  /// Hands on the oldest entry. Merged ones come all at once, so that the program never sees an
  /// update without those before it. Returns the error if the file does not give an entry back.
  [[nodiscard]] std::optional<Error> pop(const std::function<void(Entry)>& handle);
  /// For a phase that has failed.
  void clear();

  const char* name() const override { return "the arrivals that were set aside"; }
  Count count() const override { return bytes_; }
  bool is_pending() const override { return !spool_.empty() || merged_; }

 private:
  void pop_merged(const std::function<void(Entry)>& handle);

  std::optional<std::size_t> cap_bytes_;
  Spool spool_;
  std::optional<MergeRule> merge_rule_;
  /// What came after all that the spool has. Null if nothing did.
  std::unique_ptr<MergedUpdates> merged_;
  Count bytes_;
};

}  // namespace relay::detail
