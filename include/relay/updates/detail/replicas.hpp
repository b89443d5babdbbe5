// Shares the work of an owner that gets too many updates. Each of its keys has a helper, which may
// be any process. That merges the key's updates, and sends the owner one as the phase ends.
//
// Each sender decides alone which owners are hot, since either way is right for any update.
// See journal/147-helpers-for-a-hot-owner.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/hot_owners.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

template <typename Part, typename Operation>
class Replicas final : public DeferredWork {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  /// On its way to a helper, it has the key as the program gave it.
  using Update = UpdateRecord<Key, Value, /*IsErasable=*/false>;

  Replicas(Updates& updates, const UpdateOptions& options, const Part& part,
           TypedChute<Update>& to_owners, Operation operation)
      : hot_owners_(updates.job().size()),
        ranks_(updates.job().size()),
        part_(part),
        operation_(std::move(operation)),
        to_owners_(to_owners),
        to_helpers_(updates, Reach::earlier, labelled<Replicas>(options),
                    Puller{[this](Conveyor<Update>& conveyor) { return receive(conveyor); }}) {
    to_helpers_.set_deferred_work(this);
  }

  [[gnu::always_inline]] void send(const Key& key, const Value& argument) {
    const auto place = part_.place_of(key);
    {
      const ThreadGuard::Gate::Pass pass;
      if (to_owners_.may_pass_gate() && !hot_owners_.wants_sample()) [[likely]] {
        if (!hot_owners_.is_hot(place.owner)) {
          if (push(to_owners_, place.owner, {place.local_key, argument})) return;
        } else if (to_helpers_.may_pass_gate() &&
                   push(to_helpers_, helper_of(key), {key, argument})) {
          return;
        }
      }
    }
    send_slowly(key, argument);
  }

  /// The merged updates come on top.
  std::size_t memory_bound_bytes() const {
    return to_helpers_.memory_bound_bytes() + hot_owners_.memory_bytes();
  }
  Statistics statistics() const { return to_helpers_.statistics(); }

  void begin_phase() override {}
  bool is_pending() const override { return merging_ || leaving_; }

  void catch_up() override {
    if (!leaving_) {
      // While others still send, it pays to go on merging.
      if (std::exchange(has_news_, false)) return;
      leaving_ = std::exchange(merging_, std::nullopt);
      next_to_leave_ = leaving_->first_entry();
    }
    for (int left = most_in_a_turn;
         left > 0 && next_to_leave_.key != nullptr && !to_helpers_.should_yield(); --left) {
      send_to_owner(*next_to_leave_.key, *next_to_leave_.value);
      next_to_leave_ = leaving_->entry_after(next_to_leave_);
    }
    if (next_to_leave_.key == nullptr) leaving_.reset();
  }

 private:
  using Table = HashTable<Key, Value>;

  static constexpr int most_in_a_turn = 16384;

  [[gnu::always_inline]] static bool push(TypedChute<Update>& chute, Rank target,
                                          const Update& update) {
    return chute.template push<Target::owner>(target, update);
  }

  /// By another hash than that which gave these keys one owner.
  [[gnu::always_inline]] Rank helper_of(const Key& key) const {
    return static_cast<Rank>(range_of(hash_key(key, 0xbf58476d1ce4e5b9), ranks_));
  }

  [[gnu::noinline]] void send_slowly(const Key key, const Value argument) {
    const ThreadGuard::Entry entry{to_owners_.thread_guard()};
    if (!entry) return;
    const Rank owner = part_.place_of(key).owner;
    hot_owners_.note_if_due(owner);
    if (!hot_owners_.is_hot(owner)) return send_to_owner(key, argument);
    to_helpers_.template send<Target::owner>(helper_of(key), {key, argument});
  }

  void send_to_owner(const Key& key, const Value& argument) {
    const auto place = part_.place_of(key);
    to_owners_.template send<Target::owner>(place.owner, {place.local_key, argument});
  }

  bool receive(Conveyor<Update>& conveyor) {
    // Nothing may be held back any more, since the epoch could end without it.
    if (to_helpers_.is_closed()) {
      const auto arrival = conveyor.pull();
      if (arrival) send_to_owner(arrival->item.local_key, arrival->item.argument);
      return arrival.has_value();
    }
    const Arrivals<Update> batch = conveyor.pull_batch();
    if (!batch.empty()) merge(batch);
    return !batch.empty();
  }

  [[gnu::noinline]] void merge(const Arrivals<Update> batch) {
    has_news_ = true;
    Table& table = merging_ ? *merging_ : merging_.emplace();
    const auto merge_one = [&](const Arrival<Update>& arrival, const auto&... whereabouts) {
      bool is_new = false;
      Value& merged = table.find_or_insert(arrival.item.local_key, whereabouts...,
                                           [&](Value& /*fresh*/) { is_new = true; });
      if (is_new) {
        merged = arrival.item.argument;
      } else {
        operation_(merged, arrival.item.argument);
      }
      return true;
    };
    if (table.is_large()) return look_ahead(table, batch, merge_one);
    for (const auto& arrival : batch) merge_one(arrival);
  }

  HotOwners hot_owners_;
  std::uint64_t ranks_;
  const Part& part_;
  Operation operation_;
  std::optional<Table> merging_;
  /// A table that is being sent to the owners. It no longer changes.
  std::optional<Table> leaving_;
  typename Table::Cursor next_to_leave_;
  /// Something has arrived since the last catch_up().
  bool has_news_ = false;
  TypedChute<Update>& to_owners_;
  TypedChute<Update> to_helpers_;
};

}  // namespace relay::detail
