// A container's part as a State sees it, with the types erased.
//
// A process saves its part as a few shards. A shard names its entries by their keys in the whole
// container, so any process of a job of any size can deal them out to their owners.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/stored_type.hpp"

namespace relay::detail {

struct KeptPart {
  /// Fills the shards about evenly. It is empty if the values can't be saved.
  std::function<void(std::span<Bytes> shards, const Allocate& allocate)> save;
  /// Appends each entry of a shard to the bytes for its owner.
  std::function<void(Reader shard, std::span<Bytes> by_owner)> deal;
  /// Drops the entries that load() might not replace.
  std::function<void()> clear = [] {};
  /// Takes in what was dealt to this process.
  std::function<void(Reader entries)> load;
  std::function<StoredType()> stored_type;
  /// The program's own label for the container, or 0.
  std::uint64_t name = 0;
  /// Of all time, from this process.
  std::function<std::uint64_t()> updates_sent = [] { return 0; };
};

template <typename Operation, typename Part>
KeptPart describe_part(Part& part, const auto& chute) {
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  KeptPart kept;
  if constexpr (is_savable<Value>()) {
    kept.save = [&part](std::span<Bytes> shards, const Allocate& allocate) {
      part.save(shards, allocate);
    };
    kept.deal = [&part](Reader shard, std::span<Bytes> by_owner) {
      Part::read_shard(shard, [&](const Key& key, const Value& value) {
        const auto place = part.place_of(key);
        put(by_owner[place.owner], place.local_key);
        put(by_owner[place.owner], value);
      });
    };
    kept.load = [&part](Reader entries) {
      while (!entries.empty()) {
        Value& value = part.value_at(entries.take<Key>());
        value = entries.take<Value>();
      }
    };
    if constexpr (requires { part.drop_entries(); }) kept.clear = [&part] { part.drop_entries(); };
    kept.stored_type = [&part] { return stored_type_of<Operation>(part); };
  }
  kept.updates_sent = [&] { return chute.statistics().pushed + part.walk_guard().erasures(); };
  return kept;
}

}  // namespace relay::detail
