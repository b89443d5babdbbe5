// Groups pieces of lists by their keys into one run. It reads them twice, first to count and then
// to copy, so they should fit the cache. The pieces of a key keep their order.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/list_run.hpp"
#include "relay/updates/detail/run_arena.hpp"

namespace relay::detail {

/// It is good for any number of runs, and keeps its scratch memory in between.
template <KeyType Key, typename Element>
class RunBuilder {
  using Run = ListRun<Key, Element>;

 public:
  explicit RunBuilder(std::uint64_t multiplier) : multiplier_(multiplier) {}

  /// The elements of a key that are to go to another place, and not into its row.
  struct Diversion {
    std::size_t index;
    std::byte* place;
  };

  /// The first pass. for_each_piece(visit) calls visit(key, bytes of elements) for that many
  /// pieces, alike each time.
  [[gnu::flatten]] void count(std::size_t pieces, auto for_each_piece) {
    start(pieces);
    std::uint32_t* number = numbers_.data();
    Lookup lookup = this->lookup();
    for_each_piece([&](const Key& key, std::span<const std::byte> elements) {
      const std::uint32_t group = find_group(lookup, key);
      lookup.groups[group].bytes += elements.size();
      *number++ = group;
    });
  }

  /// The second pass. If there is no memory, it has written nothing.
  [[gnu::flatten]] Run fill(auto for_each_piece, RunArena& arena,
                            std::span<const Diversion> diversions = {}) {
    for (const Diversion& diversion : diversions) groups_[diversion.index].bytes = 0;
    Run run = lay_out(arena);
    for (const Diversion& diversion : diversions) groups_[diversion.index].end = diversion.place;
    const std::uint32_t* number = numbers_.data();
    Group* const groups = groups_.data();
    for_each_piece([&](const Key& /*key*/, std::span<const std::byte> elements) {
      __builtin_prefetch(groups[number[lead]].end, /*for writing*/ 1);
      std::byte*& end = groups[*number++].end;
      std::byte* const place = std::exchange(end, end + elements.size());
      if (!elements.empty()) std::memcpy(place, elements.data(), elements.size());
    });
    return run;
  }

  /// The distinct keys that count() has met so far, in the order in which they first came.
  std::size_t keys() const { return groups_.size(); }
  const Key& key_at(std::size_t index) const { return groups_[index].key; }
  /// Of that key's elements, until fill().
  std::size_t bytes_at(std::size_t index) const { return groups_[index].bytes; }
  std::optional<std::size_t> index_of(const Key& key) {
    const std::uint32_t group = slots_[slot_of(lookup(), key)];
    return group == no_group ? std::nullopt : std::optional<std::size_t>{group};
  }

 private:
  struct Group {
    Key key;
    union {
      /// Of its elements, until the rows are laid out.
      std::size_t bytes;
      /// From then on, where its next element goes.
      std::byte* end;
    };
  };

  /// A copy of what a lookup needs, which the stores in between can't alias.
  struct Lookup {
    std::uint64_t multiplier;
    const std::uint32_t* slots;
    std::size_t mask;
    /// The top of a hash chooses the slot, since that takes the fewest instructions.
    int shift;
    Group* groups;
  };

  /// In pieces: how long before a copy its place is fetched.
  static constexpr std::size_t lead = 16;
  static constexpr std::uint32_t no_group = UINT32_MAX;
  /// At least. With so many free, a lookup seldom goes past its first.
  static constexpr std::size_t slots_a_group = 6;

  Lookup lookup() {
    return {multiplier_, slots_.data(), slots_.size() - 1, 32 - std::countr_zero(slots_.size()),
            groups_.data()};
  }

  /// Lanes are alike, so it expects as many keys as the last run had.
  void start(std::size_t pieces) {
    if (numbers_.size() < pieces + lead) numbers_.resize(pieces + lead);
    std::fill_n(&numbers_[pieces], lead, 0);
    const std::size_t expected = std::min(pieces, groups_.size() + groups_.size() / 8) + 1;
    slots_.assign(std::bit_ceil(slots_a_group * expected), no_group);
    groups_.clear();
  }

  [[gnu::always_inline]] static std::size_t slot_of(const Lookup& lookup, const Key& key) {
    std::size_t slot = hash_key_secretly(key, lookup.multiplier) >> 32 >> lookup.shift;
    while (lookup.slots[slot] != no_group &&
           !is_same_key(lookup.groups[lookup.slots[slot]].key, key))
      [[unlikely]] {
        slot = (slot + 1) & lookup.mask;
      }
    return slot;
  }

  [[gnu::always_inline]] std::uint32_t find_group(Lookup& lookup, const Key& key) {
    const std::size_t slot = slot_of(lookup, key);
    if (lookup.slots[slot] != no_group) return lookup.slots[slot];
    const auto group = static_cast<std::uint32_t>(groups_.size());
    groups_.push_back({key, {0}});
    slots_[slot] = group;
    if (slots_a_group * groups_.size() > slots_.size()) [[unlikely]] {
      double_slots();
    }
    lookup = this->lookup();
    return group;
  }

  [[gnu::noinline]] void double_slots() {
    slots_.assign(2 * slots_.size(), no_group);
    for (std::uint32_t group = 0; group < groups_.size(); ++group) {
      slots_[slot_of(lookup(), groups_[group].key)] = group;
    }
  }

  /// Writes all but the elements.
  [[gnu::noinline]] Run lay_out(RunArena& arena) {
    std::size_t row_bytes = 0;
    for (const Group& group : groups_) row_bytes += Run::header_bytes + group.bytes;
    const std::size_t row_words = (row_bytes + sizeof(std::uint64_t) - 1) / sizeof(std::uint64_t);
    const std::size_t index_words = groups_.size() + groups_.size() / 2 + 1;

    Run run;
    run.memory_ = arena.allocate((row_words + index_words) * sizeof(std::uint64_t));
    std::byte* const rows = run.memory_.get();
    const std::span index{reinterpret_cast<std::uint64_t*>(rows) + row_words, index_words};
    std::ranges::fill(index, 0);
    run.rows_ = {rows, row_bytes};
    run.index_ = index;
    run.keys_ = groups_.size();

    std::size_t offset = 0;
    for (Group& group : groups_) {
      const std::uint64_t count = group.bytes / sizeof(Element);
      std::memcpy(rows + offset, &group.key, sizeof(Key));
      std::memcpy(rows + offset + sizeof(Key), &count, sizeof count);
      offset += Run::header_bytes;
      const std::uint64_t hash = hash_key_secretly(group.key, multiplier_);
      std::size_t place = run.home_of(hash);
      while (index[place] != 0) place = run.place_after(place);
      index[place] = (hash & ~Run::offset_mask) | offset;
      group.end = rows + std::exchange(offset, offset + group.bytes);
    }
    return run;
  }

  std::uint64_t multiplier_;
  /// A hash table of indices into groups_.
  std::vector<std::uint32_t> slots_;
  std::vector<Group> groups_;
  /// Each piece's group.
  std::vector<std::uint32_t> numbers_;
};

}  // namespace relay::detail
