// What Array and HashMap have in common: updates that travel to the process that owns a key, and
// are applied to its part there.
#pragma once

#include <bit>
#include <concepts>
#include <cstddef>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "relay/updates/combiner.hpp"
#include "relay/updates/detail/apply_arrivals.hpp"
#include "relay/updates/detail/counts_in_runs.hpp"
#include "relay/updates/detail/handle_anchor.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/part_chute.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/detail/replicas.hpp"
#include "relay/updates/detail/stripes.hpp"
#include "relay/updates/detail/update_record.hpp"
#include "relay/updates/detail/updates_in_place.hpp"
#include "relay/updates/operations.hpp"

namespace relay {

class DisjointSets;
class State;

namespace detail {

template <typename Container, typename Operation>
class ApplyingBatch;
struct ManyUpdates;

template <typename Part>
concept Gatherable = Item<typename Part::Value> || ListOfItems<typename Part::Value>;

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

  static_assert(detail::OperationReturns<Operation, void, Key, Value, Argument> ||
                    (detail::OperationReturns<Operation, Fate, Key, Value, Argument> &&
                     detail::CanErase<Part>),
                "an operation has the form void(Value&, const Argument&), or takes a const Key& "
                "first. That of a hash map may return a relay::Fate");
  static_assert(!detail::is_wrapped<detail::Plain<Operation>>,
                "choose one of Combining and Erasable");
  static_assert(!detail::is_combining<Operation> || std::same_as<Value, Argument>,
                "only an operation whose argument is a value can be combined");

  /// Has the key's owner call operation(value, argument). One process's updates of one owner are
  /// applied in the order made, unless the operation is Combining or a hash map adds integers.
  [[gnu::always_inline]] void update(const Key& key, const Argument& argument) {
    if constexpr (detail::is_combining<Operation>) {
      // First, so that a bad key is rejected here and not when the combiner lets go of it.
      combine_or_send(key, part_.place_of(key), argument);
    } else if constexpr (is_counting) {
      count</*MayWait=*/true>(key, argument);
    } else {
      send(part_.place_of(key), argument);
    }
  }

  /// The same for a caller that must not be kept waiting, but never combined. False means that the
  /// update was not taken: call Updates::serve(), look at its failure(), and try again.
  [[nodiscard, gnu::always_inline]] bool try_update(const Key& key, const Argument& argument) {
    if constexpr (is_counting) return count</*MayWait=*/false>(key, argument);
    const detail::Place<Key> place = part_.place_of(key);
    return chute_.template try_send<detail::Target::owner>(place.owner,
                                                           {place.local_key, argument});
  }

  [[gnu::always_inline]] void add(
      const Key& key, const Argument& amount) requires std::derived_from<Operation, Add> {
    update(key, amount);
  }

  [[gnu::always_inline]] void append(
      const Key& key, const Argument& element) requires detail::is_appending<Operation> {
    update(key, element);
  }

  /// Has the key's owner erase its entry, if there is one, in order with this process's updates.
  void erase(const Key& key) requires detail::CanErase<Part> {
    const detail::Place<Key> place = part_.place_of(key);
    chute_.template send<detail::Target::owner>(place.owner, erasure_of(place));
  }
  /// As try_update() is to update().
  [[nodiscard]] bool try_erase(const Key& key) requires detail::CanErase<Part> {
    const detail::Place<Key> place = part_.place_of(key);
    return chute_.template try_send<detail::Target::owner>(place.owner, erasure_of(place));
  }

  /// For a key that this process owns: applies the update without sending it, so that the next read
  /// of local() sees it. While the part is walked it waits, for the first read after the walk.
  /// Another process's key is misuse.
  void update_here(const Key& key, const Argument& argument) {
    update_here([&](auto update) { update(key, argument); });
  }

  /// The same for each update(key, argument) that make(update) calls, and faster. Reads are only
  /// sure to see them once this has returned.
  void update_here(auto make) { in_place_.apply(make); }

  Rank owner(const Key& key) const {
    kept_.was_owner_asked.set();
    return part_.place_of(key).owner;
  }

  /// This process's part. It changes only inside this process's own calls during a phase.
  Part& local() {
    kept_.lend<Value>();
    return part_;
  }
  const Part& local() const {
    kept_.lend<Value>();
    return part_;
  }

  /// The conveyor's bound, the overflow cap and the combiner. The contents come on top.
  std::size_t memory_bound_bytes() const {
    std::size_t bytes = chute_.memory_bound_bytes();
    if constexpr (detail::is_combining<Operation>) bytes += combiner_->memory_bound_bytes();
    return bytes;
  }

  /// Of the conveyor underneath. Its counts of items are of updates, also where those went in runs.
  Statistics statistics() const {
    Statistics statistics = chute_.statistics();
    if constexpr (may_send_runs) {
      runs_->correct(statistics);
    }
    return statistics;
  }

 protected:
  /// `extent` is an array's size, and nothing for a hash map.
  Container(Updates& updates, Operation operation, const UpdateOptions& options,
            const detail::InitialValue<Value>& initial, auto... extent)
      : registration_(updates, typeid(Container), options),
        part_(updates.job(), extent..., initial),
        operation_(std::move(operation)),
        chute_(
            updates, detail::labelled<Container>(options, {extent..., digest_of(initial)}),
            part_.walk_guard(), [this](const detail::Records& batch) { sort_out(batch); },
            [this](Arrivals<Update> batch) { take_in(batch, operation_); }) {
    if (const auto rule = detail::merge_rule_of<Update, Value>(operation_)) {
      chute_.allow_merging(*rule);
    }
    part_.walk_guard().attach(chute_, [this] { in_place_.check_placement(); });
    chute_.add_holder(part_.buffered_table());
    chute_.add_holder(in_place_);
    if constexpr (commutes) chute_.add_holder(*stripe_locks_);
    part_.buffered_table().allow_log(options.buffer_bytes, &chute_, &part_.walk_guard());
    may_reorder_keys_ = options.may_reorder_keys || detail::is_built_in<detail::Plain<Operation>>;
    kept_.enter(options, updates.partition_map());
    chute_.set_kept_part(&kept_);
    chute_.set_digest_for_witness([this](Rank owner, const Update& update) {
      return detail::digest_for_witness(key_of(owner, update.local_key), update.argument);
    });
    if constexpr (detail::is_combining<Operation>) {
      const auto send_merged = [this](const Key& key, const Value& merged) {
        send(part_.place_of(key), merged);
      };
      combiner_.emplace(updates, send_merged, operation_);
    } else if constexpr (is_counting) {
      open_detours(options);
    }
  }

  detail::KeptPart& kept_part() { return kept_; }
  detail::Chute& chute() { return chute_; }
  void reserve_share_of(std::uint64_t keys) requires detail::CanErase<Part> {
    part_.reserve_share_of(keys);
  }

 private:
  template <detail::Gatherable Source>
  friend class Gather;
  friend class DisjointSets;
  friend class State;
  friend class ThreadHandle<Container>;
  friend class detail::ApplyingBatch<Container, Operation>;
  friend struct detail::ManyUpdates;

  /// Whether its updates give the same result in any order, and run no code of the program's.
  static constexpr bool commutes =
      (detail::is_addition<Operation> || std::same_as<detail::Plain<Operation>, Min> ||
       std::same_as<detail::Plain<Operation>, Max>)&&!detail::is_erasable<Operation> &&
      std::integral<Value> && std::same_as<Value, Argument>;

  /// Whether it is a hash map that only adds integers, so that its updates may take detours.
  static constexpr bool is_counting = detail::CanErase<Part> && detail::is_addition<Operation> &&
                                      !detail::is_wrapped<Operation> && std::integral<Value> &&
                                      !std::same_as<Value, bool> && std::same_as<Value, Argument>;
  static constexpr bool may_send_runs = is_counting && sizeof(Key) == detail::word_bytes &&
                                        sizeof(Value) <= detail::word_bytes &&
                                        !detail::ChoosesPlace<Key>;

  template <bool IsPossible, typename Member>
  using OnlyIf = std::conditional_t<IsPossible, std::optional<Member>, std::monostate>;

  using Update = detail::UpdateRecord<Key, Argument, detail::is_erasable<Operation>, is_counting>;
  using Applier = detail::ArrivalApplier<Part, Operation, Update>;

  static Update erasure_of(const detail::Place<Key>& place) {
    static_assert(detail::is_erasable<Operation>,
                  "to erase from any process, give the map an operation such as "
                  "relay::Erasable<relay::Add>. Any map has local().erase() and erase_if()");
    return {place.local_key, Argument{}, 1};
  }

  static std::uint64_t digest_of(const detail::InitialValue<Value>& initial) {
    std::uint64_t digest = 0;
    if constexpr (Item<Value>) {
      if (initial.is_given()) detail::digest_value(digest, initial.given());
    }
    return digest;
  }

  [[gnu::always_inline]] void send(const detail::Place<Key>& place, const Argument& argument) {
    chute_.template send<detail::Target::owner>(place.owner, {place.local_key, argument});
  }

  Key key_of([[maybe_unused]] Rank owner, const Key& local_key) const {
    if constexpr (detail::IsArrayPart<Part>) {
      const detail::ArrayLayout layout{part_.layout().owners().map(), owner, part_.array_size()};
      return layout.index_of(local_key);
    } else {
      return local_key;
    }
  }

  void open_detours(const UpdateOptions& options) {
    const bool has_no_cap = options.buffer_bytes == UpdateOptions{}.buffer_bytes;
    const Job& job = chute_.updates().job();
    chute_.add_holder(replicas_.emplace(job, part_, chute_, has_no_cap));
    if constexpr (may_send_runs) {
      const auto receive_run = [this](const detail::Records& updates) { receive_pulled(updates); };
      const auto pass_on = [this](const detail::Records& others) { sort_out_helped(others); };
      const auto push_ones = [this](const std::uint64_t* keys, const Rank* owners,
                                    std::size_t count) {
        return chute_.push_ones(keys, owners, count);
      };
      // One record of a run may stand for more updates than a cap on overflow memory has room for.
      collects_ = has_no_cap && !options.overflow_bytes;
      sends_runs_ = collects_ && chute_.updates().cost_of_bytes() != detail::CostOfBytes::cheap;
      chute_.add_holder(
          runs_.emplace(chute_, sizeof(Update), sends_runs_, push_ones, receive_run, pass_on));
    }
  }

  /// Sends an addition by the best way. Unless it `MayWait`, false means that it was not taken.
  template <bool MayWait>
  [[gnu::always_inline]] bool count(const Key& key, const Argument amount) {
    if constexpr (may_send_runs) {
      // A test that can't be predicted costs more than the intake saves, unless that makes runs.
      if ((__builtin_constant_p(amount) || sends_runs_) && amount == 1) {
        return runs_->try_add(chute_, std::bit_cast<std::uint64_t>(key)) ||
               count_one_slowly<MayWait>(key);
      }
    }
    if (!replicas_->goes_to_owner()) [[unlikely]] {
      return count_at_any_target<MayWait>(key, amount);
    }
    return count_alone<MayWait>(key, amount, part_.place_of(key).owner);
  }

  template <bool MayWait>
  [[gnu::noinline]] bool count_at_any_target(const Key key, const Argument amount) {
    if (chute_.is_witnessed()) return count_alone<MayWait>(key, amount, part_.place_of(key).owner);
    return count_alone<MayWait>(key, amount,
                                replicas_->target_of(key, amount, part_.place_of(key).owner));
  }

  template <bool MayWait>
  [[gnu::noinline]] bool count_one_slowly(const Key key) {
    const Rank its_owner = part_.place_of(key).owner;
    if (chute_.is_witnessed()) return count_alone<MayWait>(key, 1, its_owner);
    const Rank target =
        replicas_->goes_to_owner() ? its_owner : replicas_->target_of(key, 1, its_owner);
    // The last test can't be predicted while an owner is hot.
    if (collects_ && (sends_runs_ || replicas_->unexamined() > 0) && target == its_owner) {
      return offer_to_intake<MayWait>(key);
    }
    return count_alone<MayWait>(key, 1, target);
  }

  /// The intake then lets in only as many keys as may go to their owners unseen.
  template <bool MayWait>
  [[gnu::noinline]] bool offer_to_intake(const Key key) {
    using Verdict = detail::CountsInRuns::Verdict;
    std::int64_t unexamined = replicas_->unexamined();
    auto word = std::bit_cast<std::uint64_t>(key);
    const Verdict verdict = runs_->offer(word, unexamined, /*may_trade=*/MayWait);
    replicas_->set_unexamined(unexamined);
    if (verdict == Verdict::taken) return true;
    if (verdict == Verdict::serve_first) {
      if (!MayWait) return false;
      chute_.updates().serve();
    }
    const auto alone = std::bit_cast<Key>(word);
    return count_alone<MayWait>(alone, 1, part_.place_of(alone).owner);
  }

  template <bool MayWait>
  [[gnu::always_inline]] bool count_alone(const Key& key, const Argument& amount, Rank target) {
    if constexpr (MayWait) {
      send({target, key}, amount);
    } else if (!chute_.template try_send<detail::Target::owner>(target, {key, amount})) {
      replicas_->note_refusal();
      return false;
    }
    return true;
  }

  /// The chute's gate serves the combiner too.
  [[gnu::always_inline]] void combine_or_send(const Key& key, const detail::Place<Key>& place,
                                              const Argument& argument) {
    using Verdict = typename Combiner<Key, Value, Operation>::Verdict;
    Verdict verdict = Verdict::undecided;
    {
      const detail::ThreadGuard::Gate::Pass pass{chute_.gate()};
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
    if (verdict == Verdict::undecided && !chute_.is_witnessed() &&
        combiner_->absorb_slowly(key, argument))
      return;
    send(place, argument);
  }

  /// Runs come first, since their records may look like anything.
  void sort_out(const detail::Records& batch) {
    if constexpr (may_send_runs) {
      if (runs_->has_open_runs() || !replicas_->is_plain(batch)) return runs_->sort_out(batch);
    } else if constexpr (is_counting) {
      return sort_out_helped(batch);
    }
    receive_pulled(batch);
  }

  /// They are counted afterwards, when they are in the cache.
  void receive_pulled(const detail::Records& records) {
    chute_.receive(Arrivals<Update>{records});
    chute_.count_pulled(records);
  }

  void sort_out_helped(const detail::Records& records) {
    if (replicas_->is_plain(records)) return receive_pulled(records);
    replicas_->sort_out(Arrivals<Update>{records},
                        [&](const Arrivals<Update> own) { chute_.receive(own); });
    chute_.count_pulled(records);
  }

  [[gnu::noinline, gnu::flatten]] void take_in(const Arrivals<Update> batch, Operation& operation) {
    const detail::WalkGuard::Applying applying{part_.walk_guard()};
    chute_.work_flag().raise();
    Applier{part_, operation}.apply(batch, may_reorder_keys_ && !chute_.is_closed());
  }

  detail::Registration registration_;
  Part part_;
  Operation operation_;
  /// Whether the program allows that, or can't tell.
  bool may_reorder_keys_ = false;
  detail::PartChute<Update> chute_;
  detail::UpdatesInPlace<Part, Operation, Update> in_place_{part_, chute_};
  detail::KeptPart kept_ = detail::describe_part<Operation>(part_, chute_);
  typename detail::CombinerFor<Operation, Key, Value>::Type combiner_;
  OnlyIf<is_counting, detail::Replicas<Part>> replicas_;
  /// Whether keys that get 1 may wait in the intake.
  bool collects_ = false;
  /// Any process reads them, whatever it sends itself.
  bool sends_runs_ = false;
  OnlyIf<may_send_runs, detail::CountsInRuns> runs_;
  std::shared_ptr<detail::StripeLocks> stripe_locks_ =
      commutes ? std::make_shared<detail::StripeLocks>() : nullptr;
  detail::HandleAnchor anchor_{chute_.updates()};
};

}  // namespace relay
