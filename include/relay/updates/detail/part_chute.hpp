// The chute of an array or a hash map. It pulls whole batches, and sets the updates aside while
// they can't be applied.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/narrow_ones.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/detail/update_record.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay::detail {

template <Item Update>
class PartChute final : public TypedChute<Update> {
 public:
  /// `sort_out` gets every batch that is pulled, and runs no code of the program's. It gives
  /// receive() the updates of this process's own keys, and those go to `apply`, now or later.
  PartChute(Updates& updates, const UpdateOptions& options, const WalkGuard& guard,
            std::function<void(const Records&)> sort_out,
            std::function<void(Arrivals<Update>)> apply)
      : TypedChute<Update>(updates, Reach::nowhere, options),
        sort_out_(std::move(sort_out)),
        apply_(std::move(apply)) {
    this->set_walk_guard(guard);
  }

  void receive(const Arrivals<Update> batch) {
    if (batch.empty()) return;
    if (is_setting_aside_ || this->is_walked()) [[unlikely]] {
      return set_batch_aside(batch);
    }
    if (!divert_ || !divert_(batch)) apply_(batch);
  }

  /// Call it once for each update that is pulled, in whatever form it came.
  [[gnu::noinline]] void count_pulled(const Records& updates) {
    std::uint64_t sum = 0;
    const std::byte* record = updates.first;
#pragma GCC unroll 8
    for (std::size_t left = updates.count; left > 0; --left, record += updates.record_bytes) {
      sum += term_of(read_unaligned<Update>(record));
    }
    this->add_to_update_sum(-sum);
  }

  /// For the turn of a thread that applies arrivals afterwards. `taker` returns whether it took
  /// them. It gets only what has just been pulled, since no read is promised to see that.
  void divert(std::function<bool(Arrivals<Update>)> taker) {
    divert_ = std::move(taker);
  }

  /// For updates of this process's own keys that were never sent, after admit_updates_in_place().
  /// False if they are held back for a walk.
  [[nodiscard]] bool apply_in_place(const Arrivals<Update> batch) {
    this->count_as_delivered(batch.size());
    if (this->is_walked()) {
      set_batch_aside(batch);
      this->note_held_back();
      return false;
    }
    this->run_as_operation([&] {
      // Some of those may be earlier updates in place.
      apply_all_set_aside();
      apply_(batch);
    });
    return true;
  }

  void apply_held_back() override {
    if (!this->has_held_back()) return;
    const ThreadGuard::Entry entry{this->thread_guard()};
    if (entry) this->run_as_operation([this] { apply_all_set_aside(); });
  }

  /// For keys of one word and integers: pushes a 1 for each key, from the last on, until one is
  /// refused. Returns how many are left.
  [[gnu::flatten]] std::size_t push_ones(const std::uint64_t* keys, const Rank* owners,
                                         std::size_t left) {
    auto& conveyor = this->conveyor();
    for (; left > 0; --left) {
      if constexpr (sizeof(Update) == sizeof(WordPair)) {
        left = push_narrow_ones(conveyor.push_state(), keys, owners, left);
        if (left == 0) break;
      }
      // A copy stays in registers, whereas every byte written might change the original.
      const PushState push = conveyor.push_state();
      const auto try_last = [&]() __attribute__((always_inline)) {
        const WordPair update{keys[left - 1], 1};
        return try_push(push, static_cast<unsigned>(owners[left - 1]), &update, sizeof(Update));
      };
      while (try_last()) [[likely]] {
          if (--left == 0) return 0;
        }
      const WordPair refused{keys[left - 1], 1};
      if (!conveyor.push_item(owners[left - 1], &refused, sizeof(Update))) break;
    }
    return left;
  }

 private:
  /// Few enough to stay in the cache.
  static constexpr std::size_t most_in_an_entry = (std::size_t{32} << 10) / sizeof(Update) + 1;

  void apply_all_set_aside() {
    this->deliver_all_set_aside([this](Backlog::Entry entry) { apply_entry(entry); });
  }

  void apply_entry(Backlog::Entry entry) {
    this->await_appliers();
    apply_(UpdateRun<Update>::view(entry.item.data(), entry.item.size() / sizeof(Update)));
  }

  void deliver() override {
    const auto apply = [this](Backlog::Entry entry) { apply_entry(entry); };
    if (this->has_set_aside() && !this->is_walked() && !this->deliver_set_aside(apply)) return;
    while (pull(this->most_to_pull(sizeof(Update))) > 0 && !this->should_yield()) {
    }
  }

  void set_arrivals_aside() override {
    // An exception ends the phase, and all deliveries with it.
    is_setting_aside_ = true;
    // Merged updates never run out of room, and the program's call has to return.
    for (std::size_t pulled = 0; pulled < 1 << 19 && this->may_set_aside();) {
      const std::size_t count = pull(this->most_to_set_aside(sizeof(Update)));
      if (count == 0) break;
      pulled += count;
    }
    is_setting_aside_ = false;
  }

  std::size_t pull(std::size_t most) {
    const Records batch = this->conveyor().pull_records(sizeof(Update), most);
    if (batch.count == 0) return 0;
    this->note_batch();
    sort_out_(batch);
    return batch.count;
  }

  [[gnu::noinline]] void set_batch_aside(const Arrivals<Update> batch) {
    entry_.resize(most_in_an_entry * sizeof(Update));
    for (std::size_t next = 0; next < batch.size();) {
      std::byte* end = entry_.data();
      for (const std::size_t last = std::min(next + most_in_an_entry, batch.size()); next < last;) {
        const Update update = batch[next++].item;
        std::memcpy(end, &update, sizeof update);
        end += sizeof update;
      }
      const Backlog::Entry entry{0, {entry_.data(), end}};
      is_setting_aside_ ? this->set_aside(entry) : this->set_aside_for_walk(entry);
    }
  }

  std::function<void(const Records&)> sort_out_;
  std::function<void(Arrivals<Update>)> apply_;
  std::function<bool(Arrivals<Update>)> divert_;
  /// The program waits in a plain conveyor.
  bool is_setting_aside_ = false;
  std::vector<std::byte> entry_;
};

}  // namespace relay::detail
