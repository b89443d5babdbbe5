// How a hash map's part is saved, dealt out and loaded. A shard has keys and values in turn, and so
// has what is dealt.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "relay/updates/detail/dealing.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/lookahead.hpp"

namespace relay::detail {

template <typename Part>
class MapShards {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  static HashOwners owners_under(const Part& /*part*/, const SharedPartitionMap& map) {
    return HashOwners{map};
  }

  static Bytes save(const Part& part, std::size_t shard, std::size_t shards,
                    const Allocate& allocate) {
    return part.save(shard, shards, allocate);
  }

  [[gnu::flatten]] static void deal(Part& part, Reader shard, const Dealing& dealing) {
    std::optional<HashOwners> earlier;
    if (dealing.earlier) earlier.emplace(dealing.earlier);
    Loader loader{part};
    while (!shard.empty()) {
      const std::string_view entry = take_entry(shard);
      const auto key = decode<Key>(entry);
      if (earlier && !dealing.was_lost[earlier->owner_of(key)]) continue;
      const Rank owner = part.place_of(key).owner;
      if (!dealing.takes(owner)) continue;
      if (owner == dealing.self) {
        loader.add(entry);
      } else {
        dealing.by_owner[owner].append(entry);
      }
    }
    loader.finish();
  }

  [[gnu::flatten]] static void load(Part& part, Reader dealt) {
    Loader loader{part};
    while (!dealt.empty()) loader.add(take_entry(dealt));
    loader.finish();
  }

  static void clear(Part& part, std::uint64_t entries, std::uint64_t slot_order) {
    part.drop_entries();
    part.reserve(entries);
    if (slot_order != 0) part.buffered_table().settled().adopt_slot_order(slot_order);
  }

 private:
  /// Inserts each entry a little later, when its slot has reached the cache.
  class Loader {
   public:
    explicit Loader(Part& part) : part_(part) { part.buffered_table().settled(); }

    void add(std::string_view entry) {
      const Whereabouts whereabouts = part_.whereabouts_of(decode<Key>(entry));
      Part::prefetch(whereabouts.address);
      insert(std::exchange(waiting_[added_++ % waiting_.size()], {entry, whereabouts.hash}));
    }
    void finish() {
      for (const Waiting& waiting : waiting_) insert(waiting);
    }

   private:
    struct Waiting {
      std::string_view entry;
      std::uint64_t hash = 0;
    };

    void insert(const Waiting& waiting) {
      if (waiting.entry.empty()) return;
      Reader reader{waiting.entry};
      auto& table = part_.buffered_table().unsettled();
      reader.take_into(table.insert_or_find(reader.take<Key>(), waiting.hash));
    }

    Part& part_;
    std::array<Waiting, 32> waiting_{};
    std::size_t added_ = 0;
  };

  static std::string_view take_entry(Reader& reader) {
    const std::string_view key = reader.take_bytes(sizeof(Key));
    return {key.data(), key.size() + reader.skip<Value>()};
  }
};

}  // namespace relay::detail
