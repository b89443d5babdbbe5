// What a State keeps, with the types erased: containers, and values of the program's own.
//
// A process saves its part of a container as a few shards. A shard names its entries by their keys
// in the whole container, so any process of a job of any size can deal them out to their owners.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "relay/state/detail/encoding.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/hash_map.hpp"

namespace relay::detail {

struct KeptContainer {
  /// Fills the shards about evenly.
  std::function<void(std::span<Bytes> shards)> save;
  /// Appends each entry of a shard to the bytes for its owner.
  std::function<void(Reader shard, std::span<Bytes> by_owner)> deal;
  /// Takes in what was dealt to this process.
  std::function<void(Reader entries)> load;
  /// Tells it from the others.
  const void* part = nullptr;
  /// Of all time, from this process.
  std::function<std::uint64_t()> updates_sent = [] { return 0; };
};

struct KeptValue {
  std::function<void(Bytes&)> save;
  std::function<void(Reader&)> load;
};

struct Kept {
  std::vector<KeptContainer> containers;
  std::vector<KeptValue> values;
  /// Stands for the types and sizes of them all.
  std::uint64_t label = 0;

  template <typename... Types>
  void add_to_label(std::uint64_t size = 0) {
    label = labelled<Types...>({}, {size, label}).conveyor.label;
  }
};

/// An array's shard has its first index and the step to the next, and then only values.
template <typename Value>
void save_part(const ArrayPart<Value>& part, const Job& job, std::span<Bytes> shards) {
  const std::uint64_t step = job.size();
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    const std::uint64_t first = part.size() * shard / shards.size();
    const std::uint64_t end = part.size() * (shard + 1) / shards.size();
    put(shards[shard], first * step + job.rank());
    put(shards[shard], step);
    put_each(shards[shard], part.values().subspan(first, end - first));
  }
}

template <typename Value>
void read_shard(const ArrayPart<Value>& /*part*/, Reader shard, auto visit) {
  auto index = shard.take<std::uint64_t>();
  const auto step = shard.take<std::uint64_t>();
  for (; !shard.empty(); index += step) visit(index, shard.take<Value>());
}

template <typename Key, typename Value>
void save_part(const HashMapPart<Key, Value>& part, const Job& /*job*/, std::span<Bytes> shards) {
  for (Bytes& shard : shards) {
    shard.reserve((part.size() / shards.size() + 1) * (sizeof(Key) + sizeof(Value)));
  }
  std::size_t next = 0;
  part.for_each([&](const Key& key, const Value& value) {
    put(shards[next], key);
    put(shards[next], value);
    if (++next == shards.size()) next = 0;
  });
}

template <typename Key, typename Value>
void read_shard(const HashMapPart<Key, Value>& /*part*/, Reader shard, auto visit) {
  while (!shard.empty()) {
    const auto key = shard.take<Key>();
    visit(key, shard.take<Value>());
  }
}

template <typename Part, typename Operation, typename Argument>
void keep(Kept& kept, const Job& job, Container<Part, Operation, Argument>& container) {
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  Part& part = container.local();

  const auto save = [&part, job](std::span<Bytes> shards) { save_part(part, job, shards); };
  const auto deal = [&part](Reader shard, std::span<Bytes> by_owner) {
    read_shard(part, shard, [&](const Key& key, const Value& value) {
      const Place<Key> place = part.place_of(key);
      put(by_owner[place.owner], place.local_key);
      put(by_owner[place.owner], value);
    });
  };
  const auto load = [&part](Reader entries) {
    while (!entries.empty()) {
      Value& value = part.value_at(entries.take<Key>());
      value = entries.take<Value>();
    }
  };
  const auto updates_sent = [&container] { return container.statistics().pushed; };
  kept.containers.push_back({save, deal, load, &part, updates_sent});

  std::uint64_t size = 0;
  if constexpr (std::same_as<Part, ArrayPart<Value>>) size = part.array_size();
  kept.add_to_label<Part>(size);
}

/// Processes compare their values by the bytes, so those must have no padding.
template <typename T>
concept Unpadded = KeyType<T> || std::same_as<T, float> || std::same_as<T, double>;

template <typename T>
concept UnpaddedSequence = Sequence<T> && Unpadded<typename T::value_type>;

template <typename T>
requires Unpadded<T> || UnpaddedSequence<T>
void keep(Kept& kept, const Job& /*job*/, T& value) {
  kept.values.push_back({[&value](Bytes& bytes) { put(bytes, value); },
                         [&value](Reader& reader) { value = reader.take<T>(); }});
  kept.add_to_label<T>();
}

}  // namespace relay::detail
