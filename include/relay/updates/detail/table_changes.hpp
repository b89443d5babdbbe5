// Finds the entries in which a HashTable differs from a chain of pieces, and packs those.
//
// Each of the chain's keys is looked up, the oldest piece first. What is then not known to be alike
// has changed or is new, and a key that was not found has been erased.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <limits>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/likeness.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
class TableChanges {
  using Table = HashTable<Key, Value>;

 public:
  /// Returns how many plain bytes it has put into the shards, or nothing if it has given up.
  static std::optional<std::uint64_t> pack(const Table& table, const Chain& chain,
                                           const RecordShape& shape, std::span<Bytes> shards) {
    TableChanges changes{table};
    std::size_t whole_sections = 0;
    const auto compare = [&](Section kind, std::string_view plain) {
      if (kind != Section::entries) return changes.search_and_compare(kind, Reader{plain}), true;
      changes.compare_entries(Reader{plain}, chain.hints, whole_sections++);
      return !changes.is_hopeless(chain.hopeless_share);
    };
    for (const std::string_view shard : chain.shards) {
      if (!for_each_section(shard, compare)) return std::nullopt;
    }
    return changes.put_changes(chain.most_bytes, shape, shards);
  }

 private:
  using Slot = typename Table::Slot;

  /// A place is a slot's segment and index in one number.
  using Place = std::size_t;
  static constexpr Place nowhere = std::numeric_limits<Place>::max();

  static constexpr std::size_t record_bytes = sizeof(Key) + sizeof(Value);
  static constexpr bool has_small_records = Item<Value> && record_bytes <= Table::line_bytes;

  explicit TableChanges(const Table& table)
      : table_(table),
        index_bits_(std::bit_width(table.segment_slots_ - 1)),
        place_of_free_key_(table.segments_.size() << index_bits_),
        likeness_(place_of_free_key_ + 1),
        is_used_(place_of_free_key_ / places_in_word),
        is_scanned_(table.segments_.size()) {}

  const Slot& slot_at(Place place) const {
    return table_.segments_[place >> index_bits_].slots[place & ((Place{1} << index_bits_) - 1)];
  }

  /// The keys of a whole piece's section come from a few segments. This reads each from end to end
  /// when it is first met, so that the comparisons find it in the cache.
  void scan_once(std::size_t segment) {
    if (is_scanned_[segment] == 0) [[unlikely]]
      scan(segment);
  }
  [[gnu::noinline]] void scan(std::size_t segment) {
    constexpr std::size_t lead_bytes = 2048;
    is_scanned_[segment] = 1;
    const std::span<const Slot> slots = table_.slots_of(table_.segments_[segment]);
    std::uint64_t* word = &is_used_[(segment << index_bits_) / places_in_word];
    for (std::size_t first = 0; first < slots.size(); first += places_in_word) {
      std::uint64_t used = 0;
      const std::size_t count = std::min(places_in_word, slots.size() - first);
#pragma GCC unroll 4
      for (std::size_t index = 0; index < count; ++index) {
        __builtin_prefetch(reinterpret_cast<const char*>(&slots[first + index]) + lead_bytes);
        used = used >> 1 | std::uint64_t{!Table::is_free(slots[first + index].key)} << 63;
      }
      *word++ = used >> (places_in_word - count);
    }
  }

  void compare_entries(Reader saved, std::vector<SectionHints>* all_hints, std::size_t section) {
    if (all_hints == nullptr) return search_and_compare(Section::entries, saved);
    if (all_hints->size() == section) all_hints->emplace_back();
    SectionHints& hints = (*all_hints)[section];
    if (hints.segment_slots == table_.segment_slots_ && hints.last_place < place_of_free_key_) {
      if (compare_by(hints, saved)) return;
      hints = {};
    } else {
      std::vector<Place> places;
      search_and_compare(Section::entries, saved, &places);
      hints = hints_for(places);
    }
  }

  /// The entries of a segment that has split since are too far away for a hint.
  SectionHints hints_for(std::span<const Place> places) const {
    SectionHints hints{table_.segment_slots_, std::ranges::min(places), 0};
    if (hints.first_place >= place_of_free_key_) return {};
    hints.offsets.reserve(places.size());
    for (const Place place : places) {
      const bool is_near = place < place_of_free_key_ &&
                           place - hints.first_place <= std::numeric_limits<std::uint16_t>::max();
      hints.offsets.push_back(is_near ? static_cast<std::uint16_t>(place - hints.first_place) : 0);
      hints.far_entries += is_near ? 0 : 1;
      hints.last_place = std::max(hints.last_place, hints.first_place + hints.offsets.back());
    }
    return hints;
  }

  /// Returns whether the hints are still worth having.
  [[gnu::flatten]] bool compare_by(const SectionHints& hints, Reader saved) {
    for (Place place = hints.first_place >> index_bits_; place <= hints.last_place >> index_bits_;)
      scan_once(place++);
    const std::span<const std::uint16_t> offsets = hints.offsets;
    const std::size_t wrong_at_most = hints.far_entries + offsets.size() / 8;
    if constexpr (has_small_records) {
      if (saved.rest().size() == offsets.size() * record_bytes)
        return compare_small_by(hints, saved.rest().data()) <= wrong_at_most;
    }
    constexpr std::size_t lead = 16;
    const Place first = hints.first_place;
    std::size_t unlike = 0;
    std::size_t wrong_hints = 0;
    std::size_t done = 0;
    for (; !saved.empty(); ++done) {
      const Place place = first + (done < offsets.size() ? offsets[done] : 0);
      if (done + lead < offsets.size()) __builtin_prefetch(&slot_at(first + offsets[done + lead]));
      unlike += !compare_record(Section::entries, slot_at(place), place, saved, wrong_hints);
    }
    compared_ += done;
    unlike_ += unlike;
    return wrong_hints <= wrong_at_most;
  }

  /// There is a record for each hint. Returns how many hints were wrong. Those keys are searched
  /// together afterwards, and their order does not matter, since a section has each key once.
  [[gnu::flatten, gnu::noinline]] std::size_t compare_small_by(const SectionHints& hints,
                                                               const char* record) {
    // Copies, which no store in the loop can change.
    const auto* const segments = table_.segments_.data();
    const unsigned index_bits = index_bits_;
    const Place first = hints.first_place;
    const auto marks = likeness_.marks();
    constexpr std::size_t batch = 64;
    std::array<const Slot*, batch> slots;
    std::size_t alike = 0;
    misplaced_.clear();
    for (std::span<const std::uint16_t> left = hints.offsets; !left.empty();) {
      const auto offsets = left.first(std::min(batch, left.size()));
      left = left.subspan(offsets.size());
      for (std::size_t index = 0; index < offsets.size(); ++index) {
        const Place place = first + offsets[index];
        slots[index] = &segments[place >> index_bits].slots[place & ((Place{1} << index_bits) - 1)];
        __builtin_prefetch(slots[index]);
      }
      for (std::size_t index = 0; index < offsets.size(); ++index) {
        const Slot& slot = *slots[index];
        const auto key = decode<Key>({record, sizeof(Key)});
        if (is_same_key(slot.key, key) && !Table::is_free(key)) [[likely]] {
          const bool is_like = has_bytes_of(record + sizeof(Key), slot.value);
          marks.note(first + offsets[index], is_like);
          alike += is_like ? 1 : 0;
        } else {
          note_misplaced(record);
        }
        record += record_bytes;
      }
    }
    const std::size_t wrong_hints = misplaced_.size() / record_bytes;
    compared_ += hints.offsets.size() - wrong_hints;
    unlike_ += hints.offsets.size() - wrong_hints - alike;
    search_and_compare(Section::entries, Reader{misplaced_});
    return wrong_hints;
  }

  [[gnu::noinline]] void note_misplaced(const char* record) {
    misplaced_.append(record, record_bytes);
  }

  struct Search {
    const char* key;
    const Slot* slot;
    Place place;
  };

  /// In batches, with a loop for each step, so that no search waits for the one before it.
  [[gnu::flatten, gnu::noinline]] void search_and_compare(Section kind, Reader saved,
                                                          std::vector<Place>* places = nullptr) {
    constexpr std::size_t batch = 64;
    std::array<Search, batch> searches;
    while (!saved.empty()) {
      std::size_t count = 0;
      for (Reader ahead = saved; count < batch && !ahead.empty(); ++count) {
        searches[count] = start_search(ahead.take_bytes(sizeof(Key)));
        if (kind != Section::erased) ahead.skip<Value>();
      }
      for (Search& search : std::span{searches}.first(count)) narrow_down(search);
      std::size_t unlike = 0;
      for (Search& search : std::span{searches}.first(count)) {
        std::size_t misses = 0;
        unlike += !compare_record(kind, *search.slot, search.place, saved, misses);
        if (places != nullptr) places->push_back(misses == 0 ? search.place : found_at_);
      }
      compared_ += count;
      unlike_ += unlike;
    }
  }

  Search start_search(std::string_view key) {
    const auto hash = table_.hash_of(decode<Key>(key));
    const std::size_t segment = table_.segment_of(hash);
    scan_once(segment);
    const std::size_t first = table_.first_slot_of(hash);
    const Slot* const bucket = table_.segments_[segment].slots + first;
    __builtin_prefetch(bucket);
    return {key.data(), bucket, (segment << index_bits_) + first};
  }

  static void narrow_down(Search& search) {
    Whereabouts whereabouts{search.slot, 0};
    Table::narrow_down(decode<Key>({search.key, sizeof(Key)}), whereabouts);
    const auto* const slot = static_cast<const Slot*>(whereabouts.address);
    search.place += slot - std::exchange(search.slot, slot);
  }

  /// Takes a record, whose key is likely in that slot. Returns whether the table has its value.
  bool compare_record(Section kind, const Slot& slot, Place place, Reader& saved,
                      std::size_t& misses) {
    const auto key = saved.take<Key>();
    if (is_same_key(slot.key, key) && !Table::is_free(key) && kind != Section::erased) [[likely]]
      return likeness_.compare(place, kind, slot.value, saved);
    ++misses;
    // A copy, so that the reader itself can stay in registers.
    Reader rest = saved;
    const bool is_like = compare_elsewhere(kind, key, rest);
    saved = rest;
    return is_like;
  }

  [[gnu::noinline]] bool compare_elsewhere(Section kind, const Key key, Reader& saved) {
    const Value* now = table_.value_of_free_key_ ? &*table_.value_of_free_key_ : nullptr;
    found_at_ = place_of_free_key_;
    if (!Table::is_free(key)) {
      const auto hash = table_.hash_of(key);
      const std::size_t segment = table_.segment_of(hash);
      const Slot& slot = table_.probe(table_.segments_[segment], key, hash);
      now = Table::is_free(slot.key) ? nullptr : &slot.value;
      found_at_ = (segment << index_bits_) + (&slot - table_.segments_[segment].slots);
    }
    if (now == nullptr) {
      found_at_ = nowhere;
      note_absent(kind, key, saved);
      return false;
    }
    if (kind != Section::erased) return likeness_.compare(found_at_, kind, *now, saved);
    likeness_.note_erased(found_at_);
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
    std::uint64_t bytes = erased.size();
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      ShardWriter writer{shards[shard], shape};
      const auto share_of = [&](std::size_t count) {
        return std::pair{count * shard / shards.size(), count * (shard + 1) / shards.size()};
      };
      for (auto [next, end] = share_of(erased.size() / sizeof(Key)); next < end; ++next) {
        writer.records(Section::erased).append(&erased[next * sizeof(Key)], sizeof(Key));
      }
      if (shard == 0) bytes += put_change_of_free_key(writer);
      for (auto [word, end] = share_of(is_used_.size()); word < end && bytes <= most_bytes; ++word)
        bytes += put_changes_in(word, writer);
      if (bytes > most_bytes) return std::nullopt;
      writer.finish();
    }
    return bytes;
  }

  std::size_t put_change_of_free_key(ShardWriter& writer) const {
    const bool is_suspect = (likeness_.suspects(place_of_free_key_ / places_in_word) & 1) != 0;
    if (!table_.value_of_free_key_ || !is_suspect) return 0;
    return likeness_.put_change(place_of_free_key_, Table::lasting_free_key(),
                                *table_.value_of_free_key_, writer);
  }

  std::size_t put_changes_in(std::size_t word, ShardWriter& writer) {
    const Place first = word * places_in_word;
    scan_once(first >> index_bits_);
    std::size_t bytes = 0;
    for_each_bit(is_used_[word] & likeness_.suspects(word), first, [&](Place place) {
      bytes += likeness_.put_change(place, slot_at(place).key, slot_at(place).value, writer);
    });
    return bytes;
  }

  const Table& table_;
  unsigned index_bits_;
  Place place_of_free_key_;
  Likeness<Value> likeness_;
  /// A bit for each place.
  std::vector<std::uint64_t> is_used_;
  /// By segment.
  std::vector<std::uint8_t> is_scanned_;
  /// The keys that the chain holds, and the table does not.
  std::optional<HashTable<Key, char>> absent_;
  /// The records of one section whose hints were wrong.
  Bytes misplaced_;
  /// By the last compare_elsewhere().
  Place found_at_ = nowhere;
  std::size_t compared_ = 0;
  std::size_t unlike_ = 0;
};

}  // namespace relay::detail
