// The table behind a HashMap: extendible hashing over segments with linear probing.
//
// The upper half of a key's hash chooses a segment through a directory, and the lower half a bucket
// in it. The first segment doubles up to a size that fits a core's own cache. From then on a
// segment that is full splits in two, so no insertion moves more than one segment's entries.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <optional>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/bucket_layout.hpp"
#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/detail/segment_store.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

struct LeaveAsItIs {
  void operator()(const auto& /*value*/) const {}
};

template <KeyType Key, typename Value>
class HashTable : private BucketLayout<Key, Value> {
  using Layout = BucketLayout<Key, Value>;

 public:
  HashTable() = default;
  /// See adopt_slot_order().
  explicit HashTable(std::uint64_t slot_order) : multiplier_(slot_order) {}
  HashTable(const HashTable& other)
      : multiplier_(other.multiplier_),
        segment_slots_(other.segment_slots_),
        store_(other.store_),
        segments_(other.segments_),
        directory_(other.directory_),
        directory_mask_(other.directory_mask_),
        reserved_depth_(other.reserved_depth_),
        value_of_free_key_(other.value_of_free_key_),
        counts_(other.counts_) {
    find_segments();
  }
  HashTable& operator=(const HashTable& other) { return *this = HashTable{other}; }
  HashTable(HashTable&&) = default;
  HashTable& operator=(HashTable&&) = default;

  static HashTable as_made() { return {}; }

  std::size_t size() const {
    std::size_t entries = value_of_free_key_ ? 1 : 0;
    for (const Count& count : counts_) entries += count.entries;
    return entries;
  }

  std::size_t memory_bytes() const { return store_.memory_bytes(); }

  /// Makes room for this many entries in all. A segment that gets more than its share still splits.
  void reserve(std::size_t entries) {
    if (entries > most_bytes / sizeof(Slot)) throw std::bad_alloc{};
    while (segment_slots_ < most_slots && entries > segments_.front().limit) double_only_segment();
    if (segments_.size() == 1 && entries <= segments_.front().limit) return;
    const OwnWork own;
    const std::size_t share = least_limit() - least_limit() / 32;
    const int depth = std::bit_width((std::max(entries, share) - 1) / share);
    if (depth <= reserved_depth_) return;
    for (std::size_t index = 0; index < segments_.size(); ++index) {
      while (segments_[index].depth < depth) split(index);
    }
    reserved_depth_ = depth;
    // Chance gives some segments more than their share.
    for (Segment& segment : segments_) {
      segment.limit = std::max<std::uint32_t>(segment.limit, segment_slots_ * 11 / 16);
    }
  }

  /// In a large table, splits that key's segment as far as a table of so many entries would have.
  void reserve_around(const Key& key, std::size_t entries) {
    const Hash hash = hash_of(key);
    while (entries >> segments_[segment_of(hash)].depth > segment_slots_ * 3 / 4) {
      split(segment_of(hash));
    }
  }
  /// What it will take once all its segments have split as often as any has.
  std::size_t levelled_bytes() const { return directory_.size() * segment_slots_ * sizeof(Slot); }

  /// Tables with the same one keep their entries in about the same order.
  std::uint64_t slot_order() const { return multiplier_; }
  /// Only for an empty table that has room for the other's entries, which would otherwise pile up.
  void adopt_slot_order(std::uint64_t order) { multiplier_ = order; }

  /// Whether it fills a huge page. From then on no slot is ever freed.
  bool is_large() const {
    return segment_slots_ == most_slots && memory_bytes() >= huge_page_bytes;
  }

  [[gnu::always_inline]] Whereabouts whereabouts_of(const Key& key) const {
    const Hash hash = hash_of(key);
    return {segments_[segment_of(hash)].slots + first_slot_of(hash), hash};
  }

  using Layout::narrow_down;
  using Layout::prefetch;

  const Value* find(const Key& key) const {
    if (is_free(key)) return value_of_free_key_ ? &*value_of_free_key_ : nullptr;
    const Hash hash = hash_of(key);
    const Slot& slot = probe(segments_[segment_of(hash)], key, hash);
    return is_free(slot.key) ? nullptr : &slot.value;
  }

  /// The whereabouts have been narrowed down, and the table has not changed since they were taken.
  [[gnu::always_inline]] const Value* find(const Key& key, const Whereabouts& whereabouts) const {
    const auto* const slot = static_cast<const Slot*>(whereabouts.address);
    if (!is_free(key)) [[likely]] {
      if (is_same_key(slot->key, key)) return &slot->value;
      if (is_free(slot->key)) return nullptr;
    }
    return find(key);
  }

  /// A new value is Value{}, and is then given to start(value). If there is no memory for it, the
  /// entries stay as they were.
  template <std::invocable<Value&> Start = LeaveAsItIs>
  [[gnu::always_inline]] Value& find_or_insert(const Key& key, Start start = {}) {
    Whereabouts whereabouts = whereabouts_of(key);
    narrow_down(key, whereabouts);
    return find_or_insert(key, whereabouts, start);
  }

  /// Whereabouts in a large table may be from before other insertions and erasures. If the entry
  /// has moved since, it is not found there, and the search starts afresh.
  template <std::invocable<Value&> Start = LeaveAsItIs>
  [[gnu::always_inline]] Value& find_or_insert(const Key& key, const Whereabouts& whereabouts,
                                               Start start = {}) {
    if (is_free(key)) [[unlikely]] {
      if (!value_of_free_key_) start(value_of_free_key_.emplace());
      return *value_of_free_key_;
    }
    auto* const slot = static_cast<Slot*>(const_cast<void*>(whereabouts.address));
    if (is_same_key(slot->key, key)) [[likely]] {
      return slot->value;
    }
    return search_or_insert(key, whereabouts.hash, start);
  }

  /// As find_or_insert(), but faster for a key that is new. `hash` is that of its whereabouts.
  [[gnu::always_inline]] Value& insert_or_find(const Key& key, std::uint64_t hash) {
    Segment& segment = segments_[segment_of(hash)];
    Slot* const bucket = segment.slots + first_slot_of(hash);
    // Without branches, since how full the bucket is can't be predicted.
    unsigned stops = 1U << bucket_slots;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < bucket_slots; ++index) {
      const Key& held = bucket[index].key;
      stops |= (unsigned{is_free(held)} | unsigned{is_same_key(held, key)}) << index;
    }
    Slot& slot = bucket[std::countr_zero(stops)];
    if (!is_free(slot.key) || is_free(key) || segment.used >= segment.limit) [[unlikely]] {
      return find_or_insert(key, Whereabouts{bucket, hash});
    }
    ++segment.used;
    count_new_key(hash);
    slot.key = key;
    return slot.value;
  }

  /// Returns whether the key was there. Its slot is free again, but the table does not shrink.
  bool erase(const Key& key) {
    if (is_free(key)) return std::exchange(value_of_free_key_, std::nullopt).has_value();
    const Hash hash = hash_of(key);
    Segment& segment = segments_[segment_of(hash)];
    const Slot& slot = probe(segment, key, hash);
    if (is_free(slot.key)) return false;
    erase_slot(segment, &slot - segment.slots);
    return true;
  }

  /// Asks is_doomed(key, value) once for each entry, and returns how many it erased. The table can
  /// be searched meanwhile.
  std::size_t erase_if(auto&& is_doomed) {
    const std::size_t size_before = size();
    if (value_of_free_key_ && is_doomed(lasting_free_key(), *value_of_free_key_)) {
      value_of_free_key_.reset();
    }
    for (Segment& segment : segments_) {
      // No entry moves across a free slot, so from there on none is met twice.
      const std::span<Slot> slots = slots_of(segment);
      const std::size_t start = std::ranges::find_if(slots, is_free, &Slot::key) - slots.begin();
      for (std::size_t index = slot_after(start); index != start; index = slot_after(index)) {
        Slot& slot = slots[index];
        while (!is_free(slot.key) && is_doomed(std::as_const(slot.key), slot.value)) {
          erase_slot(segment, index);
        }
      }
    }
    return size_before - size();
  }

  void for_each(auto&& visit) {
    if (value_of_free_key_) visit(lasting_free_key(), *value_of_free_key_);
    for (const Segment& segment : segments_) {
      for (Slot& slot : slots_of(segment)) {
        if (!is_free(slot.key)) visit(std::as_const(slot.key), slot.value);
      }
    }
  }
  void for_each(auto&& visit) const {
    const_cast<HashTable&>(*this).for_each(
        [&](const Key& key, const Value& value) { visit(key, value); });
  }

  /// An entry, in the order of for_each(). Past the last, it has no key.
  struct Cursor {
    const Key* key = nullptr;
    const Value* value = nullptr;
    /// Where the search for the next entry starts.
    std::size_t segment = 0;
    std::size_t slot = 0;
  };

  Cursor first_entry() const {
    if (value_of_free_key_) return {&lasting_free_key(), &*value_of_free_key_};
    return entry_after({});
  }
  Cursor entry_after(Cursor cursor) const {
    for (; cursor.segment < segments_.size(); ++cursor.segment, cursor.slot = 0) {
      // Or a loop that erases the first entry would search ever further.
      if (segments_[cursor.segment].used == 0) continue;
      while (cursor.slot < segment_slots_) {
        const Slot& slot = segments_[cursor.segment].slots[cursor.slot++];
        if (!is_free(slot.key)) return {&slot.key, &slot.value, cursor.segment, cursor.slot};
      }
    }
    return {};
  }

  /// Returns a function of a key, whose lowest bits choose the key's segment.
  auto prefixes() const {
    return [multiplier = multiplier_](const Key& key) {
      return hash_key_secretly(key, multiplier) >> 32;
    };
  }
  /// In a large table, an insertion moves entries only if it changes this.
  std::size_t segment_count() const {
    return segments_.size();
  }

 private:
  template <KeyType, typename, typename, typename, bool>
  friend class BulkApply;
  template <typename>
  friend struct Striping;
  template <KeyType, typename>
  friend class TablePacker;
  template <KeyType, typename>
  friend class TableChanges;

  using typename Layout::Hash;
  using typename Layout::Slot;

  using Layout::bucket_slots;
  using Layout::first_slot_among;
  using Layout::has_plain_slots;
  using Layout::is_free;
  using Layout::lasting_free_key;
  using Layout::line_bytes;
  using Layout::places_for;

  struct Segment {
    Slot* slots;
    std::uint32_t used = 0;
    std::uint32_t limit = 0;
    /// Its keys are those whose hashes have this prefix in the lowest `depth` bits of the upper
    /// half.
    std::uint32_t prefix = 0;
    int depth = 0;
  };

  /// Only the sum of these means anything. Threads that insert side by side have keys of different
  /// stripes, and so count in different lines.
  struct Count {
    std::size_t entries = 0;
    std::array<std::byte, line_bytes - sizeof(std::size_t)> rest_of_line{};
  };
  static constexpr std::size_t stripe_count = 16;

  /// Beyond this, a reserve() is a mistake, and should not first use up the memory.
  static constexpr std::size_t most_bytes = std::size_t{1} << 44;
  static constexpr std::size_t fewest_slots = 256;
  /// With few slots in each, segments would fill too unevenly.
  static constexpr std::size_t segment_bytes =
      sizeof(Slot) <= line_bytes ? huge_page_bytes / 8 : huge_page_bytes;
  static constexpr std::size_t most_slots = std::max(
      fewest_slots, ((segment_bytes - 1) / (bucket_slots * sizeof(Slot)) + 1) * bucket_slots);

  [[gnu::always_inline]] Hash hash_of(const Key& key) const {
    return hash_key_secretly(key, multiplier_);
  }
  std::size_t segment_of(Hash hash) const {
    return directory_[(hash >> 32) & directory_mask_];
  }
  std::size_t first_slot_of(Hash hash) const {
    return first_slot_among(segment_slots_, hash);
  }

  [[gnu::always_inline]] void count_new_key(Hash hash) {
    ++counts_[(hash >> 32) % stripe_count].entries;
  }

  std::span<Slot> slots_of(const Segment& segment) const {
    return {segment.slots, segment_slots_};
  }

  /// The slot that holds the key, or the free one where it belongs.
  [[gnu::always_inline]] Slot& probe(const Segment& segment, const Key& key, Hash hash) const {
    Slot* slot = segment.slots + first_slot_of(hash);
    while (!is_same_key(slot->key, key) && !is_free(slot->key)) {
      if (++slot == segment.slots + segment_slots_) slot = segment.slots;
    }
    return *slot;
  }

  [[gnu::always_inline]] Value& search_or_insert(const Key& key, Hash hash, auto start) {
    Segment& segment = segments_[segment_of(hash)];
    Slot& slot = probe(segment, key, hash);
    if (!is_free(slot.key)) return slot.value;
    if (segment.used >= segment.limit) [[unlikely]] {
      Value& value = grow_and_insert(key, hash);
      start(value);
      return value;
    }
    ++segment.used;
    count_new_key(hash);
    slot.key = key;
    start(slot.value);
    return slot.value;
  }

  std::size_t slot_after(std::size_t index) const {
    return index + 1 == segment_slots_ ? 0 : index + 1;
  }

  /// It leaves no tombstone: each later entry whose search would now end too soon moves back.
  void erase_slot(Segment& segment, std::size_t hole) {
    const auto distance = [&](std::size_t from, std::size_t to) {
      return to >= from ? to - from : to + segment_slots_ - from;
    };
    for (std::size_t next = slot_after(hole); !is_free(segment.slots[next].key);
         next = slot_after(next)) {
      const std::size_t home = first_slot_of(hash_of(segment.slots[next].key));
      if (distance(home, next) < distance(hole, next)) continue;
      segment.slots[hole] = std::move(segment.slots[next]);
      hole = next;
    }
    segment.slots[hole] = Slot{};
    --segment.used;
    --counts_.front().entries;
  }

  std::size_t least_limit() const {
    return segment_slots_ * 5 / 8;
  }

  /// Segments fill at the same pace. Their limits lie between 5/8 and 3/4 of their slots, or all
  /// would split at the same moment.
  static Segment make_segment(Slot* first, std::size_t slots, std::size_t index) {
    constexpr std::uint32_t golden_ratio = 0x9e3779b9;
    const std::uint64_t fraction = static_cast<std::uint32_t>(index * golden_ratio);
    return {.slots = first,
            .limit = static_cast<std::uint32_t>(slots * 3 / 4 - (slots / 8 * fraction >> 32))};
  }

  [[gnu::noinline]] Value& grow_and_insert(Key key, Hash hash) {
    while (segments_[segment_of(hash)].used >= segments_[segment_of(hash)].limit) {
      if (segment_slots_ < most_slots) {
        double_only_segment();
      } else {
        split(segment_of(hash));
      }
    }
    Segment& segment = segments_[segment_of(hash)];
    Value& value = place(segment, {.key = key}, hash).value;
    count_new_key(hash);
    return value;
  }

  Slot& place(Segment& segment, Slot&& entry, Hash hash) {
    ++segment.used;
    return probe(segment, entry.key, hash) = std::move(entry);
  }

  void double_only_segment() {
    const std::size_t slots = std::min(2 * segment_slots_, most_slots);
    const auto old_store = std::exchange(store_, SegmentStore<Slot>{slots});
    const std::span<Slot> old_slots = slots_of(segments_.front());
    segments_.front() = make_segment(store_.segment(0), slots, 0);
    segment_slots_ = slots;
    for (Slot& slot : old_slots) {
      if (!is_free(slot.key)) place(segments_.front(), std::move(slot), hash_of(slot.key));
    }
  }

  void split(std::size_t index) {
    split(index, [] {});
  }

  /// From before_moving() on, it touches only the two segments.
  void split(std::size_t index, auto before_moving) {
    const std::size_t new_bit = std::size_t{1} << segments_[index].depth;
    // All memory comes first, so that nothing has changed if there is none.
    const auto scratch = std::make_unique_for_overwrite<std::byte[]>(
        Layout::scratch_bytes_for(segment_slots_, segments_[index].used));
    if (new_bit == directory_.size()) double_directory();
    if (segments_.size() == store_.capacity() && store_.grow()) find_segments();
    segments_.push_back(
        make_segment(store_.segment(segments_.size()), segment_slots_, segments_.size()));

    Segment& old = segments_[index];
    Segment& added = segments_.back();
    added.depth = ++old.depth;
    added.prefix = static_cast<std::uint32_t>(old.prefix | new_bit);
    for (std::size_t entry = added.prefix; entry < directory_.size(); entry += 2 * new_bit) {
      directory_[entry] = static_cast<std::uint32_t>(segments_.size() - 1);
    }
    before_moving();
    if (old.used == 0) return;
    if constexpr (has_plain_slots) {
      added.used = Layout::deal_out(slots_of(old), added.slots, new_bit, scratch.get(),
                                    [this](const Key& key) { return hash_of(key); });
      old.used -= added.used;
    } else {
      place_again(old);
    }
  }

  void find_segments() {
    for (std::size_t index = 0; index < segments_.size(); ++index) {
      segments_[index].slots = store_.segment(index);
    }
  }

  void double_directory() {
    const std::size_t entries = directory_.size();
    directory_.resize(2 * entries);
    std::copy_n(directory_.data(), entries, directory_.data() + entries);
    directory_mask_ = directory_.size() - 1;
  }

  /// Starting from a free slot, each run of entries is met from its front. So an entry that stays
  /// can only move back, into the part that is already in order.
  void place_again(Segment& segment) {
    const std::span<Slot> slots = slots_of(segment);
    const auto start = std::ranges::find_if(slots, is_free, &Slot::key);
    const auto move_all = [&](auto slot, auto end) {
      for (; slot != end; ++slot) {
        if (is_free(slot->key)) continue;
        const Hash hash = hash_of(slot->key);
        --segment.used;
        place(segments_[segment_of(hash)], std::exchange(*slot, Slot{}), hash);
      }
    };
    move_all(start, slots.end());
    move_all(slots.begin(), start);
  }

  /// With one for all tables, keys that come in another's order, say from its for_each() or from a
  /// file that it wrote, would pile up in one run of slots, and take quadratic time to insert.
  std::uint64_t multiplier_ = hash_key(std::random_device{}()) | 1;
  std::size_t segment_slots_ = fewest_slots;
  SegmentStore<Slot> store_{fewest_slots};
  std::vector<Segment> segments_{make_segment(store_.segment(0), fewest_slots, 0)};
  /// Indices into segments_.
  std::vector<std::uint32_t> directory_{0};
  std::size_t directory_mask_ = 0;
  /// No segment has less, once there has been a reserve().
  int reserved_depth_ = -1;
  std::optional<Value> value_of_free_key_;
  std::array<Count, stripe_count> counts_{};
};

}  // namespace relay::detail
