// How far the values of a part are what a chain of pieces holds.
//
// Changes are found by comparing every value with what was committed. So no way of making one can
// go unseen, and an update pays nothing for it. See journal/1880-a-commit-is-a-chain.md.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "relay/updates/detail/sections.hpp"

namespace relay::detail {

/// Where a table last had the entries of one section. That is only ever a guess.
struct SectionHints {
  /// The table's, at the time.
  std::size_t segment_slots = 0;
  std::size_t first_place = 0;
  std::size_t last_place = 0;
  /// By entry, from the first place.
  std::vector<std::uint16_t> offsets = {};
  /// So many entries were too far from the first place to have an offset.
  std::size_t far_entries = 0;
};

/// What a part's changes are told against, and when to give up.
struct Chain {
  /// This process's shards of the pieces, the oldest first. The first piece is whole.
  std::span<const std::string_view> shards;
  /// Of the changes, in plain bytes.
  std::uint64_t most_bytes = 0;
  /// If more of a large sample of the first piece differs, the rest need not be compared.
  double hopeless_share = 1;
  /// By section of the first piece, if there is room for two bytes an entry. They save searches.
  std::vector<SectionHints>* hints = nullptr;
  /// The shards of the last commit's later pieces, which the changes must include.
  std::span<const std::string_view> replaced = {};
  std::uint64_t replaced_plain_bytes = 0;
  /// No other commit has taken the part since that one: see KeptPart::seal.
  bool has_last_seal = false;
};

template <Item T>
[[gnu::always_inline]] inline bool has_bytes_of(const char* saved, const T& now) {
  return std::is_empty_v<T> || std::memcmp(saved, &now, sizeof now) == 0;
}

/// Takes a value, and returns whether it has the bytes of `now`.
template <typename T>
[[gnu::always_inline]] inline bool take_same(Reader& saved, const T& now);

template <typename T>
bool take_same_elements(Reader& saved, std::uint64_t count, std::span<const T> now) {
  bool is_same = count <= now.size();
  if constexpr (Item<T>) {
    const std::string_view bytes = saved.take_encoded<T>(count);
    return is_same && (count == 0 || std::memcmp(bytes.data(), now.data(), bytes.size()) == 0);
  } else {
    for (std::uint64_t index = 0; index < count; ++index) {
      if (is_same) {
        is_same = take_same(saved, now[index]);
      } else {
        saved.skip<T>();
      }
    }
    return is_same;
  }
}

template <typename T>
inline bool take_same(Reader& saved, const T& now) {
  if constexpr (Item<T>) {
    return has_bytes_of(saved.take_bytes(sizeof now).data(), now);
  } else {
    const auto count = saved.take<std::uint64_t>();
    return take_same_elements(saved, count, std::span{now}) && count == now.size();
  }
}

/// Places are numbered by the part, and looked at in words of this many.
inline constexpr std::size_t places_in_word = 64;

/// For sequences: how many of the first elements the chain holds, if it holds no others.
template <typename Value>
class Likeness {
 public:
  explicit Likeness(std::size_t places) : held_(places, none) {}

  /// Takes the value of a record. Returns false if the chain so far holds something else.
  bool compare(std::size_t place, Section kind, const Value& now, Reader& saved) {
    Count& held = held_[place];
    const std::size_t start = kind == Section::appended && held != none ? held : 0;
    const auto count = saved.take<std::uint64_t>();
    const auto rest = std::span{now}.subspan(std::min(start, now.size()));
    const bool is_like = take_same_elements(saved, count, rest) && start + count < unlike;
    held = is_like ? static_cast<Count>(start + count) : unlike;
    return is_like;
  }
  void compare_each(std::size_t first, std::span<const Value> now, Reader& saved) {
    for (std::size_t index = 0; !saved.empty(); ++index) {
      compare(first + index, Section::entries, now[index], saved);
    }
  }
  void note_erased(std::size_t place) { held_[place] = none; }

  /// The places of that word which may have a change, if they are in use.
  static std::uint64_t suspects(std::size_t /*word*/) { return ~std::uint64_t{0}; }

  /// Returns how many plain bytes it has written.
  std::size_t put_change(std::size_t place, const auto& key, const Value& now,
                         ShardWriter& writer) const {
    const Count held = held_[place];
    const bool has_start = held < unlike;
    if (has_start && held == now.size()) return 0;
    const auto added = std::span{now}.subspan(has_start ? held : 0);
    return writer.add_list(has_start ? Section::appended : Section::changed, key, added);
  }

 private:
  using Count = std::uint32_t;
  /// The chain has no such key.
  static constexpr Count none = std::numeric_limits<Count>::max();
  static constexpr Count unlike = none - 1;

  LargeVector<Count> held_;
};

/// For plain values: a bit for each place.
template <Item Value>
class Likeness<Value> {
 public:
  /// A view of the bits, which a loop can keep in a register.
  struct Marks {
    std::uint64_t* words;

    [[gnu::always_inline]] void note(std::size_t place, bool is_like) const {
      std::uint64_t& word = words[place / places_in_word];
      const std::size_t bit = place % places_in_word;
      word = (word & ~(std::uint64_t{1} << bit)) | static_cast<std::uint64_t>(is_like) << bit;
    }
  };

  explicit Likeness(std::size_t places) : is_like_(places / places_in_word + 1) {}

  Marks marks() { return {is_like_.data()}; }

  [[gnu::always_inline]] bool compare(std::size_t place, Section /*kind*/, const Value& now,
                                      Reader& saved) {
    const bool is_like = take_same(saved, now);
    marks().note(place, is_like);
    return is_like;
  }
  void compare_each(std::size_t first, std::span<const Value> now, Reader& saved) {
    for (std::size_t done = 0, count = 0; !saved.empty(); done += count) {
      const std::size_t place = first + done;
      std::uint64_t found = places_in_word - place % places_in_word;
      const char* const bytes = saved.take_encoded<Value>(found).data();
      count = found;
      std::uint64_t bits = ~std::uint64_t{0} >> (places_in_word - count);
      if (std::memcmp(bytes, &now[done], count * sizeof(Value)) != 0) {
        bits = 0;
        for (std::size_t index = count; index-- > 0;) {
          const char* const value = bytes + index * sizeof(Value);
          bits = 2 * bits + (std::memcmp(value, &now[done + index], sizeof(Value)) == 0);
        }
      }
      is_like_[place / places_in_word] |= bits << place % places_in_word;
    }
  }
  void note_erased(std::size_t place) { marks().note(place, false); }

  std::uint64_t suspects(std::size_t word) const { return ~is_like_[word]; }
  /// If all of that many places are in use.
  std::size_t count_unlike(std::size_t places) const {
    for (const std::uint64_t word : is_like_) places -= std::popcount(word);
    return places;
  }

  static std::size_t put_change(std::size_t /*place*/, const auto& key, const Value& now,
                                ShardWriter& writer) {
    put_all(writer.records(Section::changed), key, now);
    return sizeof key + sizeof now;
  }

 private:
  std::vector<std::uint64_t> is_like_;
};

/// Calls visit(first + bit) for each bit that is set.
[[gnu::always_inline]] inline void for_each_bit(std::uint64_t bits, std::size_t first, auto visit) {
  for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
}

}  // namespace relay::detail
