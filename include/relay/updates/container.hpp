// What Array and HashMap have in common: updates that travel to the process that owns a key, and
// are applied to its part there.
#pragma once

#include <concepts>
#include <cstddef>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "relay/updates/combiner.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/operations.hpp"

namespace relay {

class State;

namespace detail {

template <typename Operation, typename Key, typename Value>
struct CombinerFor {
  using Type = std::monostate;
};

template <typename Operation, typename Key, typename Value>
struct CombinerFor<Combining<Operation>, Key, Value> {
  using Type = std::optional<Combiner<Key, Value, Combining<Operation>>>;
};

}  // namespace detail

template <typename Part, typename Operation, Item Argument>
class Container {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  static_assert(OperationOn<Operation, Value, Argument>,
                "an operation has the form void(Value&, const Argument&)");
  static_assert(!detail::is_combining<Operation> || std::same_as<Value, Argument>,
                "only an operation whose argument is a value can be combined");

  /// Has the key's owner call operation(value, argument). A value starts as Value{}. Unless the
  /// operation is Combining, one process's updates of one key are applied in the order made.
  [[gnu::always_inline]] void update(const Key& key, const Argument& argument) {
    // First, so that a bad key is rejected here and not when the combiner lets go of it.
    const detail::Place<Key> place = part_.place_of(key);
    if constexpr (detail::is_combining<Operation>) {
      combine_or_send(key, place, argument);
    } else {
      send(place, argument);
    }
  }

  /// The same for a caller that must not be kept waiting, but never combined. False means that the
  /// update was not taken: call Updates::progress(), look at its failure(), and try again.
  [[nodiscard, gnu::always_inline]] bool try_update(const Key& key, const Argument& argument) {
    const detail::Place<Key> place = part_.place_of(key);
    return chute_.template try_send<detail::Target::owner>(place.owner,
                                                           {place.local_key, argument});
  }

  [[gnu::always_inline]] void add(
      const Key& key, const Argument& amount) requires std::derived_from<Operation, Add> {
    update(key, amount);
  }

  [[gnu::always_inline]] void append(
      const Key& key, const Argument& element) requires std::same_as<Operation, Append> {
    update(key, element);
  }

  Rank owner(const Key& key) const { return part_.place_of(key).owner; }

  /// This process's part. It changes only inside this process's own calls during a phase.
  Part& local() { return part_; }
  const Part& local() const { return part_; }

  /// The conveyor's bound, the overflow cap and the combiner. The contents come on top.
  std::size_t memory_bound_bytes() const {
    std::size_t bytes = chute_.memory_bound_bytes();
    if constexpr (detail::is_combining<Operation>) bytes += combiner_->memory_bound_bytes();
    return bytes;
  }

  /// Of the conveyor underneath.
  Statistics statistics() const { return chute_.statistics(); }

 protected:
  /// `extent` is an array's size, and nothing for a hash map.
  Container(Updates& updates, Operation operation, const UpdateOptions& options, auto... extent)
      : registration_(updates, typeid(Container), options),
        part_(updates.job(), extent...),
        chute_(updates, detail::Reach::nowhere, detail::labelled<Container>(options, {extent...}),
               detail::Puller{[this, operation](Conveyor<Update>& conveyor) mutable {
                 const Arrivals<Update> batch = conveyor.pull_batch();
                 if (!applied_by_sender_.empty()) {
                   apply_and_count(batch, operation);
                 } else if (!defer_or_apply(batch, operation)) {
                   apply_at_once(batch, operation);
                 }
                 return !batch.empty();
               }}) {
    part_.walk_guard().attach(chute_);
    if constexpr (may_defer) {
      part_.counting_table().allow_log(options.buffer_bytes, chute_.work_flag());
      chute_.set_deferred_work(&part_.counting_table());
    }
    kept_.enter(options, updates.partition_map());
    chute_.set_kept_part(&kept_);
    if constexpr (detail::is_combining<Operation>) {
      const auto send_merged = [this](const Key& key, const Value& merged) {
        send(part_.place_of(key), merged);
      };
      combiner_.emplace(updates, send_merged, operation);
    }
  }

 private:
  template <typename Source>
  requires Item<typename Source::Value>
  friend class Gather;
  friend class State;

  static constexpr bool may_defer =
      detail::is_addition<Operation> && std::same_as<Value, Argument> && requires(Part & part) {
    part.counting_table();
  };

  struct Update {
    Key local_key;
    Argument argument;
  };

  [[gnu::always_inline]] void send(const detail::Place<Key>& place, const Argument& argument) {
    chute_.template send<detail::Target::owner>(place.owner, {place.local_key, argument});
  }

  /// The chute's gate serves the combiner too.
  [[gnu::always_inline]] void combine_or_send(const Key& key, const detail::Place<Key>& place,
                                              const Argument& argument) {
    using Verdict = typename Combiner<Key, Value, Operation>::Verdict;
    Verdict verdict = Verdict::undecided;
    {
      const detail::ThreadGuard::Gate::Pass pass;
      if (chute_.may_pass_gate()) [[likely]] {
        verdict = combiner_->absorb_quickly(key, argument);
        if (verdict == Verdict::taken) return;
        if (verdict == Verdict::not_taken &&
            chute_.template push<detail::Target::owner>(place.owner, {place.local_key, argument}))
            [[likely]] {
          return;
        }
      }
    }
    // In a walk it must get as far as the chute, which rejects it.
    if (verdict == Verdict::undecided && !chute_.is_walked() &&
        combiner_->absorb_slowly(key, argument)) {
      return;
    }
    send(place, argument);
  }

  /// Has the part apply the first updates later. False if it takes none, and none has been applied.
  bool defer_or_apply([[maybe_unused]] const Arrivals<Update> batch,
                      [[maybe_unused]] Operation& operation) {
    if constexpr (may_defer) {
      if (!part_.is_large() || batch.empty() || chute_.is_closed()) return false;
      const std::size_t deferred = part_.counting_table().defer(batch);
      if (deferred > 0 && deferred < batch.size()) apply_rest(batch, deferred, operation);
      return deferred > 0;
    } else {
      return false;
    }
  }

  void apply_at_once(const Arrivals<Update> batch, Operation& operation) {
    if (chute_.work_flag().is_watched()) return apply_and_show_life(batch, operation);
    apply(batch, operation, [](const Update& /*update*/, Rank /*from*/) {});
  }

  [[gnu::noinline, gnu::flatten]] void apply_rest(const Arrivals<Update> batch, std::size_t first,
                                                  Operation& operation) {
    const auto apply_one = [&](const Arrival<Update>& arrival, const auto& whereabouts) {
      operation(part_.value_at(arrival.item.local_key, whereabouts), arrival.item.argument);
      return true;
    };
    detail::look_ahead(part_, batch, apply_one, first);
  }

  void apply(const Arrivals<Update> batch, Operation& operation, auto note_sender) {
    // A small part stays in the cache, where looking ahead only costs.
    if (!part_.is_large()) {
      for (const auto& [update, from] : batch) {
        operation(part_.value_at(update.local_key), update.argument);
        note_sender(update, from);
      }
      return;
    }
    detail::look_ahead(part_, batch, [&](const Arrival<Update>& arrival, const auto& whereabouts) {
      operation(part_.value_at(arrival.item.local_key, whereabouts), arrival.item.argument);
      note_sender(arrival.item, arrival.from);
      return true;
    });
  }

  [[gnu::noinline, gnu::flatten]] void apply_and_count(const Arrivals<Update> batch,
                                                       Operation& operation) {
    apply(batch, operation,
          [this, tallies = applied_by_sender_.data(), flag = chute_.work_flag()](
              const Update& update, Rank from) {
            flag.raise();
            ++tallies[from].count;
            tallies[from].mix_in(part_.key_of(update.local_key), update.argument);
          });
  }

  /// A batch of slow operations may take longer than the pause limit.
  [[gnu::noinline, gnu::flatten]] void apply_and_show_life(const Arrivals<Update> batch,
                                                           Operation& operation) {
    apply(batch, operation,
          [flag = chute_.work_flag()](const Update& /*update*/, Rank /*from*/) { flag.raise(); });
  }

  detail::Registration registration_;
  Part part_;
  /// Empty, except in a phase that a State can resume.
  std::vector<detail::Tally> applied_by_sender_;
  detail::TypedChute<Update> chute_;
  detail::KeptPart kept_ = detail::describe_part<Operation>(part_, chute_);
  typename detail::CombinerFor<Operation, Key, Value>::Type combiner_;
};

}  // namespace relay
