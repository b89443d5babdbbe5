// The last step of an update: at its owner it either waits in the part's log, to be applied with
// its neighbours in the table, or it is applied at once.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>

#include "relay/arrivals.hpp"
#include "relay/updates/detail/bulk_append.hpp"
#include "relay/updates/detail/bulk_apply.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

template <typename Part>
concept CanErase = requires(Part part, typename Part::Key key) {
  part.erase_at(key);
};

template <typename Part, typename Operation, typename Update>
class ArrivalApplier {
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  using Argument = decltype(Update::argument);
  using Table = typename Part::Buffered::Table;

  static constexpr bool appends = is_appending<Operation> && ShortListItems<Key, Value>;
  /// Only these may overtake updates that wait.
  static constexpr bool adds_integers = is_addition<Operation> && std::integral<Value> &&
                                        !std::same_as<Value, bool> && std::same_as<Value, Argument>;

 public:
  /// Whether its updates can wait in a log.
  static constexpr bool can_defer =
      appends || (CanErase<Part> && is_worth_logging<Key, Value, Argument>);

  /// A log calls the operation later, so that must live as long as the part is its container's.
  ArrivalApplier(Part& part, Operation& operation) : part_(part), operation_(operation) {}

  /// The batch is not empty. With `may_wait`, only the updates of each key keep their order.
  void apply(const Arrivals<Update> batch, [[maybe_unused]] bool may_wait) {
    if constexpr (HasRuns<Table>) {
      Table& table = part_.buffered_table().unsettled();
      table.end_reading();
      // The part may have been given another's packed lists. Only an append needn't see its list.
      if constexpr (!is_appending<Operation>) table.unpack();
    }
    std::size_t first = 0;
    if constexpr (can_defer) {
      if (may_wait && is_large()) first = defer(batch);
      if (first == batch.size()) return;
      if constexpr (!adds_integers) part_.buffered_table().caught_up();
    }
    apply_at_once(batch, first);
    if constexpr (HasRuns<Table> && is_appending<Operation>) {
      const auto key_at = [&](std::size_t index) { return batch[first + index].item.local_key; };
      part_.buffered_table().unsettled().pack_if_long(batch.size() - first, key_at);
    }
  }

 private:
  bool is_large() const {
    if constexpr (HasRuns<Table>) {
      if (part_.buffered_table().unsettled().is_packed()) return true;
    }
    return part_.is_large();
  }

  /// Returns how many of the first updates now wait.
  std::size_t defer(const Arrivals<Update> batch) {
    auto& table = part_.buffered_table();
    if constexpr (appends) {
      return table.defer(batch, BulkAppend<Table, Key, Value>{});
    } else {
      using Bulk = BulkApply<Key, Value, Operation, Argument>;
      if constexpr (adds_integers) {
        using BulkCount = BulkApply<Key, Value, Operation, Argument, /*AddsOne=*/true>;
        if (table.template has_log_of<BulkCount>() ||
            (!table.template has_log_of<Bulk>() && starts_with_ones(batch))) {
          return table.defer(batch, BulkCount{operation_, part_.initial()});
        }
      }
      return table.defer(batch, Bulk{operation_, part_.initial()});
    }
  }

  static bool starts_with_ones(const Arrivals<Update> batch) {
    constexpr std::size_t sample = 16;
    for (std::size_t index = 0; index < std::min(sample, batch.size()); ++index) {
      if (batch[index].item.argument != 1) return false;
    }
    return true;
  }

  void apply_at_once(const Arrivals<Update> batch, std::size_t first) {
    // Copies, which the operation's stores can't alias.
    Part& part = part_;
    Operation& operation = operation_;
    // A small part stays in the cache, where looking ahead only costs.
    if (!part.is_large()) {
      for (; first < batch.size(); ++first) apply_one(part, operation, batch[first].item);
      return;
    }
    const auto use = [&](const Arrival<Update>& arrival, const Whereabouts& whereabouts) {
      apply_one(part, operation, arrival.item, whereabouts);
      return true;
    };
    look_ahead(part, batch, use, first);
  }

  /// `whereabouts` are those from look_ahead(), or none.
  [[gnu::always_inline]] static void apply_one(Part& part, Operation& operation,
                                               const Update& update, const auto&... whereabouts) {
    if constexpr (is_erasable<Operation>) {
      if (update.erases != 0) return part.erase_at(update.local_key);
    }
    Value& value = part.value_at(update.local_key, whereabouts...);
    const Key& key = part.key_of(update.local_key);
    if constexpr (OperationReturns<Operation, void, Key, Value, Argument>) {
      operate(operation, key, value, update.argument);
    } else if (operate(operation, key, value, update.argument) == Fate::drop) {
      part.erase_at(update.local_key);
    }
  }

  Part& part_;
  Operation& operation_;
};

}  // namespace relay::detail
