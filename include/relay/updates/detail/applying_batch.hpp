// A thread's batch for a container whose updates commute. If the part is large, the thread's turn
// only sends what is for other processes and copies what has arrived. It applies that and its own
// process's share afterwards, beside the other threads.
// See journal/330-threads-apply-side-by-side.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/stripes.hpp"
#include "relay/updates/detail/thread_batch.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

template <typename Container, typename Operation>
class ApplyingBatch final : public ThreadBatch {
  using Update = typename Container::Update;
  using Table = std::remove_reference_t<
      decltype(std::declval<Container&>().local().buffered_table().unsettled())>;

 public:
  ApplyingBatch(const HandleAnchor& anchor, Container& container)
      : ThreadBatch(anchor, step),
        container_(container),
        locks_(container.stripe_locks_),
        self_(container.chute_.updates().job().rank()) {
    ++locks().handles;
  }
  ApplyingBatch(const ApplyingBatch&) = delete;
  ApplyingBatch& operator=(const ApplyingBatch&) = delete;
  ~ApplyingBatch() {
    hand_over();
    --locks().handles;
  }

  [[gnu::always_inline]] void add(Rank target, const Update& update) {
    if (!make_room()) return;
    // Without a branch, which could not be predicted.
    const std::size_t is_own = target == self_ ? 1 : 0;
    const std::size_t front = grow(1) - own_count_;
    own_count_ += is_own;
    items_[front + is_own * (capacity - own_count_ - front)] = {update, target};
  }

 private:
  /// Long enough for each stripe to get a run in which looking ahead pays.
  static constexpr std::size_t step =
      std::max<std::size_t>(4 * step_bytes / sizeof(Addressed<Update>), 1);
  static constexpr std::size_t capacity = step * steps;

  Table& table() { return container_.local().buffered_table().unsettled(); }
  StripeLocks& locks() { return *locks_; }

  /// In a turn. A table that has users was ready when they began, and can't be read.
  bool may_apply_beside_others() {
    if (!is_programs_turn() || container_.local().walk_guard().is_walked()) {
      return false;
    }
    return locks().users > 0 || Striping<Table>::is_ready(table());
  }

  void send_all() override {
    const std::size_t own_count = std::exchange(own_count_, 0);
    const std::span foreign{items_.get(), size() - own_count};
    own_ = {items_.get() + capacity - own_count, own_count};
    arrivals_.clear();
    auto& chute = container_.chute_;
    // One thread alone does better with the part's own log.
    if (locks().handles == 1 || !may_apply_beside_others()) {
      chute.send_all(foreign);
      return chute.send_all(own_);
    }

    divert([this](const Arrivals<Update> batch) { return keep(batch); });
    try {
      chute.send_all(foreign);
      // Even if nothing had to wait, since others may be waiting for this process.
      chute.note_work();
      chute.updates().begin_and_serve();
    } catch (...) {
      divert(nullptr);
      throw;
    }
    divert(nullptr);

    // A handler may have cleared the part meanwhile.
    if (!may_apply_beside_others()) {
      await_appliers();
      chute.receive(as_arrivals(arrivals_));
      return chute.send_all(own_);
    }
    chute.count_as_delivered(own_.size());
    locks().taken += own_.size() + arrivals_.size();
    ++locks().users;
    ask_to_apply();
  }

  void drop_all() override { own_count_ = 0; }

  void divert(std::function<bool(Arrivals<Update>)> taker) {
    set_diverted(taker ? &container_.chute_ : nullptr);
    container_.chute_.divert(std::move(taker));
  }

  /// A turn that waits for one process may get any amount from the others, and applies the excess.
  bool keep(const Arrivals<Update> batch) {
    const std::size_t first = arrivals_.size();
    if (first >= 2 * capacity) {
      await_appliers();
      return false;
    }
    arrivals_.resize(first + batch.size());
    Update* next = arrivals_.data() + first;
    for (const auto& arrival : batch) *next++ = arrival.item;
    return true;
  }

  void apply_after_turn() override {
    try {
      sort_into_stripes();
      apply_stripes();
    } catch (...) {
      for (auto& stripe : stripes_) stripe.clear();
      --locks().users;
      throw;
    }
    --locks().users;
  }

  [[gnu::noinline]] void sort_into_stripes() {
    const auto stripe_of = Striping<Table>::stripes_in(table());
    for (const auto& own : own_) stripes_[stripe_of(own.item.local_key)].push_back(own.item);
    for (const Update& update : arrivals_) stripes_[stripe_of(update.local_key)].push_back(update);
  }

  /// It passes over the stripes that are taken, and waits for them only in the last round.
  void apply_stripes() {
    for (const bool waits : {false, false, true}) {
      for (std::size_t index = 0; index < stripes_.size(); ++index) {
        if (stripes_[index].empty()) continue;
        std::unique_lock lock{locks().stripes[index].mutex, std::try_to_lock};
        if (!lock && !waits) continue;
        if (!lock) lock.lock();
        const Arrivals<Update> run = as_arrivals(stripes_[index]);
        apply(run, lock);
        locks().applied += run.size();
        stripes_[index].clear();
        container_.chute_.work_flag().raise();
      }
    }
  }

  [[gnu::noinline, gnu::flatten]] void apply(const Arrivals<Update> run,
                                             std::unique_lock<std::mutex>& lock) {
    auto& part = container_.local();
    look_ahead(part, run, [&](const Arrival<Update>& arrival, const Whereabouts& whereabouts) {
      const Update& update = arrival.item;
      Striping<Table>::make_room(table(), update.local_key, whereabouts, locks(), lock);
      operation_(part.value_at(update.local_key, whereabouts), update.argument);
      return true;
    });
  }

  /// It adds one more, since a tag is read past each record, and masked away.
  static Arrivals<Update> as_arrivals(std::vector<Update>& updates) {
    updates.emplace_back();
    return UpdateRun<Update>::view(updates.data(), updates.size() - 1);
  }

  Container& container_;
  /// Shared, since a handle that has been flushed may outlive its container.
  std::shared_ptr<StripeLocks> locks_;
  Operation operation_;
  Rank self_;
  /// Those for other processes fill it from the front, and this process's own from the back. It is
  /// left unset, so a short loop touches little of it. NOLINTBEGIN(*-avoid-c-arrays)
  std::unique_ptr<Addressed<Update>[]> items_ =
      std::make_unique_for_overwrite<Addressed<Update>[]>(capacity);
  // NOLINTEND(*-avoid-c-arrays)
  std::size_t own_count_ = 0;

  // What the last turn has left to apply.
  std::span<const Addressed<Update>> own_;
  std::vector<Update> arrivals_;
  std::array<std::vector<Update>, StripeLocks::stripe_count> stripes_;
};

}  // namespace relay::detail
