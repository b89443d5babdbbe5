// Turns a HashTable's entries into the shards that a State saves: all of them, or those that differ
// from a chain of pieces.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <optional>
#include <span>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/likeness.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
class TablePacker {
  using Table = HashTable<Key, Value>;

 public:
  static std::uint64_t plain_bytes(const Table& table) {
    if constexpr (Item<Value>) return table.size() * entry_bytes;
    std::uint64_t bytes = 0;
    table.for_each(
        [&](const Key& key, const Value& value) { bytes += sizeof key + encoded_size(value); });
    return bytes;
  }

  /// The keys and values, in turn, of one of several equal runs of slots.
  static void pack(const Table& table, std::size_t run, std::size_t runs, ShardWriter& writer) {
    if (run == 0 && table.value_of_free_key_) {
      put_all(writer.records(Section::entries), Table::lasting_free_key(),
              *table.value_of_free_key_);
    }
    const std::size_t end = table.segments_.size() * table.segment_slots_ * (run + 1) / runs;
    std::size_t next = table.segments_.size() * table.segment_slots_ * run / runs;
    for (std::size_t count = 0; next < end; next += count) {
      const std::size_t first = next % table.segment_slots_;
      count = std::min(end - next, table.segment_slots_ - first);
      const Segment& segment = table.segments_[next / table.segment_slots_];
      pack_slots(table.slots_of(segment).subspan(first, count), writer);
    }
  }

  /// Returns how many plain bytes it has put into the shards, or nothing if it has given up.
  static std::optional<std::uint64_t> pack_changes(const Table& table, const Chain& chain,
                                                   const RecordShape& shape,
                                                   std::span<Bytes> shards) {
    TablePacker packer{table};
    const auto compare = [&](Section kind, std::string_view plain) {
      packer.compare(kind, Reader{plain});
      return kind != Section::entries || !packer.is_hopeless(chain.hopeless_share);
    };
    for (const std::string_view shard : chain.shards) {
      if (!for_each_section(shard, compare)) return std::nullopt;
    }
    return packer.put_changes(chain.most_bytes, shape, shards);
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  static constexpr std::size_t entry_bytes = sizeof(Key) + sizeof(Value);

  static void pack_slots(std::span<const Slot> slots, ShardWriter& writer) {
    if constexpr (Item<Value> && entry_bytes <= Table::line_bytes) {
      // Which slots are free can't be predicted. So each is copied, and a free one is overwritten.
      constexpr std::size_t batch_slots = 256;
      std::array<char, batch_slots * entry_bytes> batch;
      for (std::size_t first = 0; first < slots.size(); first += batch_slots) {
        std::size_t bytes = 0;
        for (const Slot& slot : slots.subspan(first, std::min(batch_slots, slots.size() - first))) {
          std::memcpy(&batch[bytes], &slot.key, sizeof(Key));
          std::memcpy(&batch[bytes + sizeof(Key)], &slot.value, sizeof(Value));
          bytes += entry_bytes * !Table::is_free(slot.key);
        }
        writer.records(Section::entries).append(batch.data(), bytes);
      }
    } else {
      for (const Slot& slot : slots) {
        if (!Table::is_free(slot.key))
          put_all(writer.records(Section::entries), slot.key, slot.value);
      }
    }
  }

  explicit TablePacker(const Table& table)
      : table_(table),
        segment_words_((table.segment_slots_ - 1) / places_in_word + 1),
        place_of_free_key_(table.segments_.size() * segment_words_ * places_in_word),
        likeness_(place_of_free_key_ + 1),
        is_used_(table.segments_.size() * segment_words_),
        is_scanned_(table.segments_.size()) {}

  /// The keys of a whole piece's section come from one or two segments. This reads each from end to
  /// end when it is first met, so that the searches find it in the cache.
  [[gnu::noinline]] void scan(std::size_t segment) {
    is_scanned_[segment] = true;
    const std::span<const Slot> slots = table_.slots_of(table_.segments_[segment]);
    std::uint64_t* word = &is_used_[segment * segment_words_];
    for (std::size_t first = 0; first < slots.size(); first += places_in_word) {
      std::uint64_t used = 0;
      const std::size_t count = std::min(places_in_word, slots.size() - first);
#pragma GCC unroll 4
      for (std::size_t index = 0; index < count; ++index) {
        __builtin_prefetch(reinterpret_cast<const char*>(&slots[first + index]) + 2048);
        used = used >> 1 | std::uint64_t{!Table::is_free(slots[first + index].key)} << 63;
      }
      *word++ = used >> (places_in_word - count);
    }
  }

  struct Search {
    const char* key;
    const Slot* slot;
    /// Of that slot.
    std::size_t place;
  };

  /// In batches, with a loop for each step, so that no search waits for the one before it.
  [[gnu::flatten]] void compare(Section kind, Reader saved) {
    constexpr std::size_t batch = 64;
    std::array<Search, batch> searches;
    while (!saved.empty()) {
      std::size_t count = 0;
      for (Reader ahead = saved; count < batch && !ahead.empty(); ++count) {
        searches[count] = start_search(ahead.take_bytes(sizeof(Key)));
        if (kind != Section::erased) ahead.skip<Value>();
      }
      for (std::size_t index = 0; index < count; ++index) narrow_down(searches[index]);
      std::size_t unlike = 0;
      for (std::size_t index = 0; index < count; ++index) {
        const auto key = saved.take<Key>();
        const auto [bytes, slot, place] = searches[index];
        if (is_same_key(slot->key, key) && !Table::is_free(key) && kind != Section::erased) {
          unlike += !likeness_.compare(place, kind, slot->value, saved);
        } else {
          Reader copy = saved;
          unlike += !compare_slowly(kind, key, copy);
          saved = copy;
        }
      }
      compared_ += count;
      unlike_ += unlike;
    }
  }

  Search start_search(std::string_view key) {
    const auto hash = table_.hash_of(decode<Key>(key));
    const std::size_t segment = table_.segment_of(hash);
    if (!is_scanned_[segment]) [[unlikely]]
      scan(segment);
    const std::size_t first = table_.first_slot_of(hash);
    const Slot* const bucket = table_.segments_[segment].slots + first;
    __builtin_prefetch(bucket);
    return {key.data(), bucket, segment * segment_words_ * places_in_word + first};
  }

  static void narrow_down(Search& search) {
    Whereabouts whereabouts{search.slot, 0};
    Table::narrow_down(decode<Key>({search.key, sizeof(Key)}), whereabouts);
    const auto* const slot = static_cast<const Slot*>(whereabouts.address);
    search.place += slot - std::exchange(search.slot, slot);
  }

  [[gnu::noinline]] bool compare_slowly(Section kind, const Key key, Reader& saved) {
    const Value* now = table_.value_of_free_key_ ? &*table_.value_of_free_key_ : nullptr;
    std::size_t place = place_of_free_key_;
    if (!Table::is_free(key)) {
      const auto hash = table_.hash_of(key);
      const std::size_t segment = table_.segment_of(hash);
      const Slot& slot = table_.probe(table_.segments_[segment], key, hash);
      now = Table::is_free(slot.key) ? nullptr : &slot.value;
      place = segment * segment_words_ * places_in_word + (&slot - table_.segments_[segment].slots);
    }
    if (now != nullptr && kind != Section::erased)
      return likeness_.compare(place, kind, *now, saved);
    now != nullptr ? likeness_.note_erased(place) : note_absent(kind, key, saved);
    return false;
  }

  void note_absent(Section kind, const Key& key, Reader& saved) {
    if (!absent_) absent_.emplace();
    if (kind == Section::erased) return void(absent_->erase(key));
    absent_->find_or_insert(key);
    saved.skip<Value>();
  }

  bool is_hopeless(double share) const {
    constexpr std::size_t large_sample = 4096;
    return compared_ >= large_sample &&
           static_cast<double>(unlike_) > share * static_cast<double>(compared_);
  }

  std::optional<std::uint64_t> put_changes(std::uint64_t most_bytes, const RecordShape& shape,
                                           std::span<Bytes> shards) {
    Bytes erased;
    if (absent_) absent_->for_each([&](const Key& key, char /*unused*/) { put(erased, key); });
    const std::size_t erasures = erased.size() / sizeof(Key);
    const std::size_t words = table_.segments_.size() * segment_words_;
    std::uint64_t bytes = erased.size();
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      ShardWriter writer{shards[shard], shape};
      const auto share_of = [&](std::size_t count) {
        return std::pair{count * shard / shards.size(), count * (shard + 1) / shards.size()};
      };
      for (auto [next, end] = share_of(erasures); next < end; ++next) {
        writer.records(Section::erased).append(&erased[next * sizeof(Key)], sizeof(Key));
      }
      const Value* const of_free_key = table_.find(Table::lasting_free_key());
      if (shard == 0 && of_free_key != nullptr &&
          (likeness_.suspects(place_of_free_key_ / places_in_word) & 1) != 0) {
        bytes += likeness_.put_change(place_of_free_key_, Table::lasting_free_key(), *of_free_key,
                                      writer);
      }
      for (auto [word, end] = share_of(words); word < end && bytes <= most_bytes; ++word) {
        bytes += put_changes_in(word, writer);
      }
      if (bytes > most_bytes) return std::nullopt;
      writer.finish();
    }
    return bytes;
  }

  std::size_t put_changes_in(std::size_t word, ShardWriter& writer) {
    const std::size_t segment = word / segment_words_;
    if (!is_scanned_[segment]) scan(segment);
    const Slot* const slots =
        table_.segments_[segment].slots + word % segment_words_ * places_in_word;
    std::size_t bytes = 0;
    for_each_bit(is_used_[word] & likeness_.suspects(word), 0, [&](std::size_t index) {
      const Slot& slot = slots[index];
      bytes += likeness_.put_change(word * places_in_word + index, slot.key, slot.value, writer);
    });
    return bytes;
  }

  const Table& table_;
  std::size_t segment_words_;
  std::size_t place_of_free_key_;
  Likeness<Value> likeness_;
  /// A bit for each place.
  std::vector<std::uint64_t> is_used_;
  /// By segment.
  std::vector<std::uint8_t> is_scanned_;
  /// The keys that the chain holds, and the table does not.
  std::optional<HashTable<Key, char>> absent_;
  std::size_t compared_ = 0;
  std::size_t unlike_ = 0;
};

}  // namespace relay::detail
