// Updates that arrive while their part is walked wait here, in order, for the walk's end. They have
// to be pulled, since their senders may be walking too. See
// journal/144-arrivals-wait-for-a-walk.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "relay/arrivals.hpp"
#include "relay/job.hpp"
#include "relay/updates/detail/deferred_work.hpp"
#include "relay/updates/detail/overflow_stop.hpp"
#include "relay/updates/detail/spool.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay::detail {

class HeldArrivals final : public DeferredWork {
 public:
  /// `table_work` is what the part itself defers, or null. The chute sees the two as one.
  HeldArrivals(const Job& job, const WalkGuard& guard, std::optional<std::size_t> cap_bytes,
               DeferredWork* table_work);

  bool empty() const { return spool_.empty(); }
  /// Another batch might not fit.
  bool is_at_cap() const;
  /// No more should be pulled while the walk may be waiting for a paused process.
  bool is_full() const { return guard_.is_walked() && stop_.is_passed(spool_.used_bytes()); }
  void raise_stop() { stop_.rise(spool_.used_bytes()); }

  /// A stop comes only between two batches, so one must not take all the room.
  std::size_t most_to_pull(std::size_t item_bytes) const {
    return cap_bytes_ && guard_.is_walked() ? half_of_the_room(item_bytes) : SIZE_MAX;
  }

  /// Fails the phase if there is no room.
  template <typename T>
  [[gnu::noinline]] void hold(const Arrivals<T> batch) {
    item_bytes_ = sizeof(T);
    held_ += batch.size();
    largest_batch_ = std::max(largest_batch_, batch.size());
    for (std::size_t next = 0; next < batch.size();) {
      const std::size_t count = start_run(batch.size() - next);
      std::byte* record = run_.data();
      std::byte* const senders = record + count * (sizeof(T) + sizeof(Tag));
      for (std::size_t index = 0; index < count; ++index) {
        const Arrival<T> arrival = batch[next++];
        const auto tag = static_cast<Tag>(index);
        std::memcpy(record, &arrival.item, sizeof(T));
        std::memcpy(record + sizeof(T), &tag, sizeof tag);
        std::memcpy(senders + index * sizeof(Rank), &arrival.from, sizeof(Rank));
        record += sizeof(T) + sizeof(Tag);
      }
      keep_run();
    }
  }

  /// Hands on all that is held, oldest first.
  void release(const std::function<void(const Records&)>& apply);

  /// The phase can't end before the walk does, nor the walk before the phase.
  void fail_for_finish_in_walk();

  void begin_phase() override;
  bool is_pending() const override;
  bool is_balanced() const override;
  void catch_up() override;

 private:
  /// In arrivals, and at least one.
  std::size_t half_of_the_room(std::size_t item_bytes) const;
  /// Sizes run_ for up to that many arrivals, and returns for how many.
  std::size_t start_run(std::size_t arrivals);
  void keep_run();
  void fail(Reason reason, const std::string& what);

  Job job_;
  const WalkGuard& guard_;
  std::optional<std::size_t> cap_bytes_;
  DeferredWork* table_work_;
  std::size_t item_bytes_ = 0;
  std::size_t held_ = 0;
  std::size_t largest_batch_ = 0;
  /// Records that are tagged with their indices, and then the sender of each.
  std::vector<std::byte> run_;
  /// Its items are runs.
  Spool spool_;
  OverflowStop stop_{cap_bytes_};
  /// The job has been aborted, and arrivals are dropped.
  bool has_failed_ = false;
};

}  // namespace relay::detail
