// Shares the work of an owner that gets too many of a hash map's additions. Each of its keys has a
// helper, which may be any process. That adds up the key's updates, and sends the owner their sum.
//
// Each sender decides alone which owners are hot, since either way is right for any update. All of
// it travels in the map's own conveyor: a record is for a helper if the receiver does not own its
// key, unless it is a message: see record_kind.hpp.
// See journal/290-helpers-without-a-switch.md.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>
#include <utility>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/helper_leases.hpp"
#include "relay/updates/detail/hold_timer.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/hot_owners.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/detail/update_record.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

template <typename Part>
class Replicas final : public Holder {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  using Update = UpdateRecord<Key, Value, /*IsErasable=*/false, /*IsCount=*/true>;

  /// Unless `is_allowed`, this process seeks no help.
  Replicas(const Job& job, Part& part, TypedChute<Update>& chute, bool is_allowed)
      : self_(job.rank()),
        ranks_(job.size()),
        is_allowed_(is_allowed),
        hot_owners_(job.size(), job.rank()),
        leases_(job.size(), job.rank()),
        part_(part),
        chute_(chute) {}

  /// Ask once for each update. If not, target_of() says where it goes.
  [[gnu::always_inline]] bool goes_to_owner() {
    const std::int64_t left = unexamined_.load(std::memory_order_relaxed) - 1;
    unexamined_.store(left, std::memory_order_relaxed);
    return left >= 0;
  }
  /// How many more updates need not ask. The caller sets what it leaves of those.
  std::int64_t unexamined() const { return unexamined_.load(std::memory_order_relaxed); }
  void set_unexamined(std::int64_t left) { unexamined_.store(left, std::memory_order_relaxed); }
  /// An update that is tried again and again would make a slow owner look hot.
  void note_refusal() {
    unexamined_.store(unexamined_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  void skip_sample() { unexamined_.store(sample_interval - 1, std::memory_order_relaxed); }

  [[gnu::always_inline]] Rank target_of(const Key key, const Value amount, Rank owner) {
    const ThreadGuard::Entry entry{chute_.thread_guard()};
    if (!entry) return owner;
    const Rank usual = helper_of(key);
    if (!hot_owners_.has_any() || --until_sample_ == 0) [[unlikely]] {
      sample(key, {.owner = owner, .helper = usual});
      return owner;
    }
    // Without branches, since none of this can be predicted.
    const Rank helper = pick(hot_owners_.is_overloaded(usual), self_, usual);
    const Rank is_helped = mask(hot_owners_.is_hot(owner)) & mask(leases_.is_helper(helper)) &
                           mask(!may_be_message(amount));
    return pick(is_helped != 0, helper, owner);
  }

  /// Whether a batch has nothing but updates of this process's own keys, as far as runs allow.
  bool is_plain(const Records& batch) const {
    if (batch.count == 0) return true;
    return !is_involved_ && !(may_have_message(batch) && has_message(Arrivals<Update>{batch}));
  }

  /// Takes what is for a helper out of a batch without runs, and gives receive() the rest.
  void sort_out(const Arrivals<Update> batch, auto receive) {
    for (std::size_t first = 0; first < batch.size(); first += Run::capacity) {
      std::array<Run, 2> runs;
      split(batch, first, runs);
      merge(runs[1].arrivals());
      receive(runs[0].arrivals());
    }
  }

  /// The sums come on top.
  std::size_t memory_bound_bytes() const override {
    return hot_owners_.memory_bytes() + leases_.memory_bytes();
  }

  void begin_phase() override {
    hot_owners_.clear();
    leases_.begin_phase();
    timer_ = {};
    is_involved_ = false;
  }

  bool is_pending() const override { return leases_.is_pending() || merging_ || leaving_; }
  const char* name() const override { return "the sums for a hot owner"; }
  Count count() const override {
    return {static_cast<std::uint64_t>(amount_in_), static_cast<std::uint64_t>(amount_out_)};
  }

  bool take_turn(bool is_ending) override {
    if (is_ending) leases_.release_all();
    if (chute_.is_in_a_series()) return false;
    if (leases_.has_signals()) send_signals();
    if (merging_ && !leaving_ &&
        (!leases_.has_clients() || timer_.is_due(HoldTimer::Clock::now()))) {
      leaving_ = std::exchange(merging_, std::nullopt);
      next_to_leave_ = leaving_->first_entry();
    }
    if (leaving_) send_sums();
    return false;
  }

 private:
  using Table = HashTable<Key, Value>;
  using Bits = std::make_unsigned_t<Value>;
  using Signal = HelperLeases::Signal;
  using Run = UpdateRun<Update>;

  /// A prime, so that a loop over the ranks is seldom met at the same one each time.
  static constexpr int sample_interval = 251;

  static constexpr std::size_t amount_offset =
      (sizeof(Key) + alignof(Value) - 1) / alignof(Value) * alignof(Value);

  static Rank mask(bool condition) { return -static_cast<Rank>(condition); }
  static Rank pick(bool condition, Rank if_so, Rank if_not) {
    return if_not ^ ((if_so ^ if_not) & mask(condition));
  }

  [[gnu::always_inline]] bool is_foreign(const Key& key) const {
    return part_.place_of(key).owner != self_;
  }

  /// By another hash than that which gave these keys one owner.
  [[gnu::always_inline]] Rank helper_of(const Key& key) const {
    return static_cast<Rank>(range_of(hash_key(key, 0xbf58476d1ce4e5b9), ranks_));
  }

  [[gnu::noinline]] void sample(const Key key, HotOwners::Sample sample) {
    if (is_allowed_) hot_owners_.add(sample);
    until_sample_ = sample_interval;
    if (!hot_owners_.has_any()) return skip_sample();
    if (!hot_owners_.is_hot(sample.owner) || !leases_.may_ask()) return;
    signal_keys_.resize(ranks_);
    signal_keys_[self_] = key;
    is_involved_ = true;
    leases_.ask_all_but(sample.owner);
  }

  /// Every kind of message has a bit that small amounts lack.
  static bool may_have_message(const Records& batch) {
    const std::byte* amount = batch.first + amount_offset;
    const std::size_t step = batch.record_bytes;
    // Two, since each takes only one amount a cycle.
    std::byte bits = batch.count % 2 != 0 ? amount[(batch.count - 1) * step] : std::byte{};
    std::byte other_bits{};
#pragma GCC unroll 4
    for (std::size_t left = batch.count / 2; left > 0; --left, amount += 2 * step) {
      bits |= amount[0];
      other_bits |= amount[step];
    }
    return ((bits | other_bits) & bit_of_every_kind) != std::byte{};
  }

  /// No update for a helper comes before it has accepted, so until then only what may be a message
  /// needs to be hashed. A release also follows an ask that came before the phase began here.
  [[gnu::noinline]] bool has_message(const Arrivals<Update> batch) const {
    const std::size_t count = batch.size();
#pragma GCC unroll 4
    for (std::size_t index = 0; index < count; ++index) {
      const Update update = batch[index].item;
      if (may_be_message(update.argument) && is_foreign(update.local_key)) return true;
    }
    return false;
  }

  /// Fills the first run with this process's own updates, and the second with the others.
  [[gnu::noinline]] void split(const Arrivals<Update> batch, std::size_t first,
                               std::array<Run, 2>& runs) {
    std::size_t own = 0;
    std::size_t foreign = 0;
    for (std::size_t index = first; index < std::min(first + Run::capacity, batch.size());
         ++index) {
      const Update update = batch[index].item;
      const std::size_t is_for_helper = is_foreign(update.local_key) ? 1 : 0;
      if (may_be_message(update.argument) && is_for_helper != 0) [[unlikely]] {
        hear(batch[index].from, update);
        continue;
      }
      runs[0].updates[own] = runs[1].updates[foreign] = update;
      own += 1 - is_for_helper;
      foreign += is_for_helper;
    }
    runs[0].size = own;
    runs[1].size = foreign;
  }

  [[gnu::noinline]] void hear(Rank from, const Update update) {
    const auto signal = kind_in(update.argument);
    if (signal == Signal::ask) {
      signal_keys_.resize(ranks_);
      signal_keys_[from] = update.local_key;
      is_involved_ = true;
    }
    leases_.hear(from, signal, chute_.is_closed());
  }

  [[gnu::noinline]] void merge(const Arrivals<Update> batch) {
    if (batch.empty()) return;
    timer_.note_news();
    Table& table = merging_ ? *merging_ : merging_.emplace();
    const auto merge_one = [&](const Arrival<Update>& arrival, const auto&... whereabouts) {
      Add{}(table.find_or_insert(arrival.item.local_key, whereabouts...), arrival.item.argument);
      amount_in_ += static_cast<Bits>(arrival.item.argument);
      return true;
    };
    if (table.is_large()) {
      look_ahead(table, batch, merge_one);
    } else {
      for (const auto& arrival : batch) merge_one(arrival);
    }
    part_.buffered_table().note_held_bytes(table.memory_bytes() +
                                           (leaving_ ? leaving_->memory_bytes() : 0));
  }

  void send_signals() {
    leases_.send([this](Rank target, Signal signal) {
      const Key& key = signal_keys_[signal == Signal::accept ? target : self_];
      return chute_.template push<Target::any>(target, {key, static_cast<Value>(signal)});
    });
  }

  [[gnu::noinline]] void send_sums() {
    for (; next_to_leave_.key != nullptr; next_to_leave_ = leaving_->entry_after(next_to_leave_)) {
      const Update sum{*next_to_leave_.key, *next_to_leave_.value};
      if (!chute_.template push<Target::any>(part_.place_of(sum.local_key).owner, sum)) return;
      amount_out_ += static_cast<Bits>(sum.argument);
    }
    leaving_.reset();
  }

  /// How many more updates go to their owners unseen. It is atomic only so that it needs no gate:
  /// two threads at once are noticed when they send.
  std::atomic<std::int64_t> unexamined_ = sample_interval - 1;
  /// Counts while there are hot owners, and every update is seen.
  int until_sample_ = sample_interval;
  Rank self_;
  std::uint64_t ranks_;
  bool is_allowed_;
  /// It has asked or been asked in this phase, so any arrival may be for a helper.
  bool is_involved_ = false;
  HotOwners hot_owners_;
  HelperLeases leases_;
  /// By rank, the key with which it asked. Neither it nor any that it asked owns that.
  std::vector<Key> signal_keys_;
  HoldTimer timer_;
  std::optional<Table> merging_;
  /// A table that is being sent to the owners. It no longer changes.
  std::optional<Table> leaving_;
  typename Table::Cursor next_to_leave_;
  /// They wrap, as the sums do.
  Bits amount_in_ = 0;
  Bits amount_out_ = 0;
  Part& part_;
  TypedChute<Update>& chute_;
};

}  // namespace relay::detail
