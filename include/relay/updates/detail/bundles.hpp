// In a large job, the keys that get 1 travel 32 at a time, in a conveyor of their own. Those that
// fill no bundle in time leave as ordinary updates. See journal/291-bundles-without-a-switch.md.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <utility>

#include "relay/updates/detail/detour.hpp"
#include "relay/updates/detail/held_arrivals.hpp"
#include "relay/updates/detail/key_bins.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

/// In a smaller job, coding takes more time than the shorter route gives back.
inline bool is_worth_bundling(const Job& job) {
  return job.node_count() >= 64;
}

template <typename Key, typename Value>
class Bundles final : public Detour {
 public:
  using Update = UpdateRecord<Key, Value, /*IsErasable=*/false>;
  using Receive = std::function<void(Arrivals<Update>)>;

  enum class Verdict : std::uint8_t { taken, send_it_alone, busy };

  Bundles(const UpdateOptions& options, TypedChute<Update>& singles, const HeldArrivals& held,
          Receive receive, std::function<bool()> may_collect)
      : gate_(singles.thread_guard()),
        has_pause_limit_(singles.work_flag().is_watched()),
        bins_(singles.updates().partition_map(), singles.updates().job().rank()),
        receive_(std::move(receive)),
        may_collect_(std::move(may_collect)),
        singles_(singles),
        held_(held),
        bundles_(singles.updates(), Reach::nowhere, labelled<Bundles>(options),
                 Puller{[this](Conveyor<KeyBundle>& conveyor) { return unpack(conveyor); }}) {
    bundles_.share_part_with(singles);
    if (!singles.has_merge_rule()) return;
    bundles_.allow_merging([this](std::span<const std::byte> item) { merge_with_singles(item); });
  }

  /// For a key that gets 1. If it `MayWait`, it is never busy.
  template <bool MayWait>
  [[gnu::always_inline]] Verdict offer(const Key& key) {
    const std::uint64_t hash = hash_key(key);
    {
      const ThreadGuard::Gate::Pass pass{gate_};
      if (gate_.is_open()) [[likely]] {
        if (!bins_.is_collecting()) {
          // Smaller keys are packed into fewer bytes than their hashes would take in a bundle.
          if (std::bit_cast<std::uint64_t>(key) >> 40 != 0) bins_.note_single();
          return Verdict::send_it_alone;
        }
        if (bins_.try_add(hash)) [[likely]] {
          if (has_pause_limit_) singles_.show_life();
          return Verdict::taken;
        }
      }
    }
    return offer_slowly<MayWait>(hash);
  }

  std::size_t memory_bound_bytes() const override { return bins_.memory_bound_bytes(); }
  const TypedChute<KeyBundle>& chute() const { return bundles_; }

  void begin_phase() override { bins_.begin_phase(singles_.updates().partition_map()); }
  bool is_pending() const override { return bins_.may_hold_keys(); }
  bool is_balanced() const override { return keys_sent_ == bins_.keys_taken(); }

  void take_turn(bool is_ending) override {
    if (!bins_.needs_turn()) return;
    // Keys that went into bins have moved no item, but their loop is not idle.
    if (std::exchange(keys_by_last_turn_, bins_.keys_taken()) != bins_.keys_taken())
      singles_.note_work();
    using Stream = KeyBins::Stream;
    const bool is_held_up = std::exchange(was_refused_, false) || is_waiting_;
    Stream stream = is_held_up ? Stream::waits_for_room : Stream::free;
    if (is_ending || !may_collect_()) stream = Stream::has_ended;
    bins_.take_turn(stream, KeyBins::Clock::now(), [this](Rank owner, std::uint64_t key) {
      if (!singles_.template push<Target::any>(owner, {std::bit_cast<Key>(key), 1})) return false;
      ++keys_sent_;
      return true;
    });
  }

  bool intercept(Rank /*from*/, std::span<const std::byte> /*item*/) override { return false; }

 private:
  template <bool MayWait>
  [[gnu::noinline]] Verdict offer_slowly(std::uint64_t hash) {
    const ThreadGuard::Entry entry{bundles_.thread_guard()};
    // The phase will fail, and its updates are dropped.
    if (!entry) return Verdict::taken;
    gate_.set_open(true);
    if (!bins_.is_collecting()) return Verdict::send_it_alone;
    if (singles_.is_in_handler()) {
      // A bundle in overflow memory would take more room than the handler's one update may.
      const Verdict verdict = collect</*MayWait=*/false>(hash);
      return verdict == Verdict::busy ? Verdict::send_it_alone : verdict;
    }
    const Verdict verdict = collect<MayWait>(hash);
    if (verdict == Verdict::taken) singles_.show_life();
    return verdict;
  }

  template <bool MayWait>
  Verdict collect(std::uint64_t hash) {
    if (bins_.try_add(hash)) return Verdict::taken;
    if (!bins_.has_one_owner(hash)) return Verdict::send_it_alone;
    if (!bins_.has_full_bin()) {
      bins_.add_last(hash);
      return Verdict::taken;
    }
    const Rank owner = bins_.owner_of_full_bin();
    const KeyBundle bundle = bins_.full_bundle();
    if (!MayWait && !bundles_.template try_send<Target::owner>(owner, bundle)) {
      was_refused_ = true;
      return Verdict::busy;
    }
    keys_sent_ += KeyBundle::keys;
    // First, since a handler may add keys while the bundle waits for room.
    bins_.add_last(hash);
    if (MayWait) {
      const bool was_waiting = std::exchange(is_waiting_, true);
      bundles_.template send<Target::owner>(owner, bundle);
      is_waiting_ = was_waiting;
    }
    return Verdict::taken;
  }

  bool unpack(Conveyor<KeyBundle>& conveyor) {
    UpdateRun<Update> run;
    const std::size_t most_keys =
        std::clamp<std::size_t>(held_.most_to_pull(sizeof(Update)), KeyBundle::keys, run.capacity);
    const Arrivals<KeyBundle> batch = conveyor.pull_batch(most_keys / KeyBundle::keys);
    if (batch.empty()) return false;
    Update* next = run.updates.data();
    for (const auto& [bundle, from] : batch) {
      for (const std::uint64_t key : bundle.decode(bins_.count())) {
        *next++ = {std::bit_cast<Key>(key), 1};
      }
    }
    run.size = batch.size() * KeyBundle::keys;
    receive_(run.arrivals());
    return true;
  }

  void merge_with_singles(std::span<const std::byte> item) {
    KeyBundle bundle;
    std::memcpy(&bundle, item.data(), sizeof bundle);
    for (const std::uint64_t key : bundle.decode(bins_.count())) {
      const Update update{std::bit_cast<Key>(key), 1};
      singles_.merge(std::as_bytes(std::span{&update, 1}));
    }
  }

  ThreadGuard::Gate gate_;
  bool has_pause_limit_;
  KeyBins bins_;
  std::uint64_t keys_sent_ = 0;
  std::uint64_t keys_by_last_turn_ = 0;
  bool is_waiting_ = false;
  bool was_refused_ = false;
  Receive receive_;
  std::function<bool()> may_collect_;
  TypedChute<Update>& singles_;
  const HeldArrivals& held_;
  TypedChute<KeyBundle> bundles_;
};

}  // namespace relay::detail
