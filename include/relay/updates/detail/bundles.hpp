// Collects the keys that get 1 by their homes, and sends a home's keys as one item once they fill
// a KeyBundle. The rest leave as ordinary updates when the phase ends.
// See journal/148-counts-in-bundles.md.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "relay/updates/detail/key_bundle.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

template <typename Part>
class Bundles final : public DeferredWork {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  using Update = UpdateRecord<Key, Value, /*IsErasable=*/false>;
  using Receive = std::function<void(Arrivals<Update>)>;

  Bundles(Updates& updates, const UpdateOptions& options, const Part& part,
          TypedChute<Update>& singles, Receive receive)
      : updates_(updates),
        part_(part),
        receive_(std::move(receive)),
        singles_(singles),
        bundles_(updates, Reach::earlier, labelled<Bundles>(options),
                 Puller{[this](Conveyor<KeyBundle>& conveyor) { return unpack(conveyor); }}) {
    bundles_.set_deferred_work(this);
    begin_phase();
  }

  [[gnu::always_inline]] void send(const Key& key, const Value& amount) {
    const Rank owner = part_.place_of(key).owner;
    if (amount != 1) return singles_.template send<Target::owner>(owner, {key, amount});
    const std::uint64_t hash = hash_key(key);
    {
      const ThreadGuard::Gate::Pass pass;
      if (bundles_.may_pass_gate()) [[likely]] {
        const std::uint64_t home = range_of(hash, coder_.homes());
        Bin& bin = bins_[home];
        if (bin.owner == owner && bin.room > 1) [[likely]] {
          hashes_[home][--bin.room] = hash;
          return;
        }
      }
    }
    send_slowly(key, owner);
  }

  std::size_t memory_bound_bytes() const {
    return bundles_.memory_bound_bytes() + bins_.size() * (sizeof(Bin) + sizeof(hashes_[0]));
  }
  Statistics statistics() const { return bundles_.statistics(); }

  /// A restore may have changed the homes.
  void begin_phase() override {
    coder_ = KeyBundleCoder{updates_.partition_map()->homes()};
    bins_.resize(coder_.homes());
    hashes_.resize(coder_.homes());
    next_to_empty_ = updates_.job().rank() % coder_.homes();
  }
  bool is_pending() const override { return bins_in_use_ > 0; }

  void catch_up() override {
    while (is_pending() && !bundles_.should_yield()) {
      Bin& bin = bins_[next_to_empty_];
      if (bin.owner == nobody) {
        next_to_empty_ = (next_to_empty_ + 1) % bins_.size();
        continue;
      }
      const auto key = std::bit_cast<Key>(word_with_hash(hashes_[next_to_empty_][bin.room]));
      singles_.template send<Target::owner>(bin.owner, {key, 1});
      if (++bin.room == coder_.keys()) vacate(bin);
    }
  }

 private:
  static constexpr Rank nobody = -1;

  /// A home's hashes are those from index `room` on.
  struct Bin {
    /// That of its keys, of which it has at least one.
    Rank owner = nobody;
    std::uint32_t room = 0;
  };

  void vacate(Bin& bin) {
    bin = {};
    --bins_in_use_;
  }

  [[gnu::noinline]] void send_slowly(const Key key, Rank owner) {
    const ThreadGuard::Entry entry{bundles_.thread_guard()};
    if (!entry) return;
    const std::uint64_t hash = hash_key(key);
    const auto home = static_cast<std::uint32_t>(range_of(hash, coder_.homes()));
    Bin& bin = bins_[home];
    // After a loss, a home may have several owners.
    if (!is_open() || (bin.owner != owner && bin.owner != nobody)) {
      return singles_.template send<Target::owner>(owner, {key, 1});
    }
    if (bin.owner == nobody) {
      bin = {owner, static_cast<std::uint32_t>(coder_.keys())};
      ++bins_in_use_;
    }
    hashes_[home][--bin.room] = hash;
    if (bin.room > 0) return;
    // First, since a handler may add to this home while the bundle waits for room.
    vacate(bin);
    bundles_.template send<Target::owner>(owner, coder_.encode(home, hashes_[home]));
  }

  /// If not, an ordinary update begins the phase, or meets whatever else is in the way.
  bool is_open() const {
    const ThreadGuard::Gate::Pass pass;
    return bundles_.may_pass_gate();
  }

  bool unpack(Conveyor<KeyBundle>& conveyor) {
    constexpr std::size_t most_bundles = 16;
    const Arrivals<KeyBundle> batch = conveyor.pull_batch(most_bundles);
    if (batch.empty()) return false;
    // A tag is read past each record, and masked away.
    std::array<Update, most_bundles * KeyBundle::most_keys + 1> updates;
    std::size_t count = 0;
    for (const auto& [bundle, from] : batch) {
      const KeyBundleCoder::Words keys = coder_.decode(bundle);
      for (const std::uint64_t key : std::span{keys}.first(coder_.keys())) {
        updates[count++] = {std::bit_cast<Key>(key), 1};
      }
    }
    // Only a resumable phase asks who sent an update, and that has no bundles.
    const Rank any_sender = 0;
    receive_(Arrivals<Update>{{.first = reinterpret_cast<const std::byte*>(updates.data()),
                               .count = count,
                               .item_bytes = sizeof(Update),
                               .record_bytes = sizeof(Update),
                               .senders = &any_sender}});
    return true;
  }

  const Updates& updates_;
  const Part& part_;
  Receive receive_;
  KeyBundleCoder coder_{1};
  /// Both by home.
  std::vector<Bin> bins_;
  std::vector<KeyBundleCoder::Words> hashes_;
  std::size_t bins_in_use_ = 0;
  std::size_t next_to_empty_ = 0;
  TypedChute<Update>& singles_;
  TypedChute<KeyBundle> bundles_;
};

}  // namespace relay::detail
