// How a hash map's part is saved, dealt out and loaded. What is dealt is of the same form as the
// plain bytes of its section.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "relay/updates/detail/dealing.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/key_owners.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/table_changes.hpp"
#include "relay/updates/detail/table_packer.hpp"

namespace relay::detail {

template <typename Part>
class MapShards {
 public:
  using Key = typename Part::Key;
  using Value = typename Part::Value;

  static HashOwners owners_under(const Part& /*part*/, const SharedPartitionMap& map) {
    return HashOwners{map};
  }

  static RecordShape shape_of(const Part& part) {
    return RecordShape::of<Key, Value>(part.ranks());
  }
  static std::uint64_t plain_bytes(Part& part) { return Packer::plain_bytes(table_of(part)); }

  static void save(Part& part, std::size_t shard, std::size_t shards, ShardWriter& writer) {
    Packer::pack(table_of(part), shard, shards, writer);
  }

  static std::optional<std::uint64_t> save_changes(Part& part, const Chain& chain,
                                                   std::span<Bytes> shards) {
    return TableChanges<Key, Value>::pack(table_of(part), chain, shape_of(part), shards);
  }

  [[gnu::flatten]] static void deal(Part& part, Reader plain, const Dealing& dealing) {
    Loader loader{part, dealing.kind};
    while (!plain.empty()) {
      const std::string_view record = take_record(plain, dealing.kind);
      const Rank owner = part.place_of(decode<Key>(record)).owner;
      if (owner == dealing.self) {
        loader.add(record);
      } else {
        dealing.by_owner[owner].append(record);
      }
    }
    loader.finish();
  }

  [[gnu::flatten]] static void load(Part& part, Section kind, Reader dealt) {
    Loader loader{part, kind};
    while (!dealt.empty()) loader.add(take_record(dealt, kind));
    loader.finish();
  }

  static void clear(Part& part, std::uint64_t entries, std::uint64_t slot_order) {
    part.drop_entries();
    part.reserve(entries);
    if (slot_order != 0) part.buffered_table().settled().adopt_slot_order(slot_order);
  }

 protected:
  static std::string_view take_record(Reader& reader, Section kind) {
    const std::string_view key = reader.take_bytes(sizeof(Key));
    return {key.data(), key.size() + (kind == Section::erased ? 0 : reader.skip<Value>())};
  }

 private:
  using Packer = TablePacker<Key, Value>;

  static const auto& table_of(Part& part) { return part.buffered_table().settled(); }

  /// Inserts each entry a little later, when its slot has reached the cache.
  class Loader {
   public:
    Loader(Part& part, Section kind) : part_(part), kind_(kind) { part.buffered_table().settled(); }

    void add(std::string_view entry) {
      if (kind_ == Section::erased) return part_.erase_at(decode<Key>(entry));
      const Whereabouts whereabouts = part_.whereabouts_of(decode<Key>(entry));
      Part::prefetch(whereabouts.address);
      insert(std::exchange(waiting_[added_++ % waiting_.size()], {entry, whereabouts.hash}));
    }
    void finish() {
      for (std::size_t left = waiting_.size(); left > 0; --left) {
        insert(waiting_[added_++ % waiting_.size()]);
      }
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
      Value& value = table.insert_or_find(reader.take<Key>(), waiting.hash);
      take_saved(reader, kind_, value);
    }

    Part& part_;
    Section kind_;
    std::array<Waiting, 32> waiting_{};
    std::size_t added_ = 0;
  };
};

}  // namespace relay::detail
