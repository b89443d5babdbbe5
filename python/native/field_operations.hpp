// An operation for each field of a record, whose layout is known only at run time. Sums of
// integers, ors, assignments and whole doubles work on several words at once, without a branch.
// See journal/2082-records-in-python.md and journal/2280-records-of-doubles.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "container_handle.hpp"
#include "relay/updates/operations.hpp"

namespace relay::python {

template <std::size_t Bytes>
using Words = std::array<std::uint64_t, Bytes / sizeof(std::uint64_t)>;

template <typename Number, std::size_t Count>
struct VectorOf {
  using Type [[gnu::vector_size(Count * sizeof(Number))]] = Number;
};

/// Calls combine(held, given, word) for vectors of at most `Widest` words, which cover two records.
template <std::size_t Widest, std::size_t RecordWords, std::size_t Word = 0>
[[gnu::always_inline]] inline void for_each_vector(std::uint64_t* value,
                                                   const std::uint64_t* argument, auto combine) {
  static_assert(Widest <= 4);
  if constexpr (Word < RecordWords) {
    constexpr std::size_t count = std::bit_floor(std::min(Widest, RecordWords - Word));
    // A vector of one word would be kept in memory.
    constexpr std::size_t width = std::max<std::size_t>(count, 2);
    typename VectorOf<std::uint64_t, width>::Type held{value[Word]};
    if constexpr (count > 1) std::memcpy(&held, value + Word, sizeof held);
    // The argument has just been copied, and a load that spans two stores waits for both to end.
    const volatile std::uint64_t* const words = argument + Word;
    decltype(held) given{words[0]};
    if constexpr (count > 1) given[1] = words[1];
    if constexpr (count > 2) given = decltype(held){given[0], given[1], words[2], words[3]};
    combine(held, given, Word);
    std::memcpy(value + Word, &held, count * sizeof *value);
    for_each_vector<Widest, RecordWords, Word + count>(value, argument, combine);
  }
}

struct FieldPlan {
  static constexpr std::size_t most_bytes = 64;
  using Mask = Words<most_bytes>;

  /// For a field that the masks can't do.
  struct Step {
    void (*apply)(std::byte* value, const std::byte* argument) = nullptr;
    std::size_t offset = 0;
  };

  /// A vector from a mask. A function could return a wide one only if it were compiled for those.
  template <typename Bits>
  struct Part {
    [[gnu::always_inline]] Part(const Mask& mask, std::size_t word) {
      std::memcpy(&bits, &mask[word], sizeof bits);
    }
    Bits bits;
  };

  using Combine = void (*)(const FieldPlan& plan, std::uint64_t* value,
                           const std::uint64_t* argument);

  /// Records are padded to `record_bytes`.
  FieldPlan(const std::vector<Field>& fields, std::size_t record_bytes);

  /// For the words from `word` on. Their whole doubles become zero.
  template <typename Bits>
  [[gnu::always_inline]] void combine_bits(Bits& held, const Bits& given, std::size_t word) const {
    const Part<Bits> rest{summed_rest, word};
    const Bits sums = ((held & rest.bits) + (given & rest.bits)) ^
                      ((held ^ given) & Part<Bits>{summed_top, word}.bits);
    held = sums | (held & Part<Bits>{kept, word}.bits) | (given & Part<Bits>{taken, word}.bits);
  }

  /// Of the fields that are summed: the highest bit, whose carry must be lost, and the others.
  Mask summed_top{};
  Mask summed_rest{};
  /// The other bits that come from the value, and from the argument. Padding is in neither.
  Mask kept{};
  Mask taken{};
  /// The words that are one double, which is added, or of which the least or the greatest stays.
  Mask added_doubles{};
  Mask ordered_doubles{};
  /// The sign bits of the greatest, since that is the least of the negated.
  Mask negated{};
  /// For a record with such doubles, it does all that the masks say. Otherwise it is null.
  Combine combine_with_doubles = nullptr;
  std::vector<Step> steps;
  Words<most_bytes> initial{};
};

/// Processes compare its name.
template <std::size_t Bytes>
class FieldOperations {
 public:
  using Record = Words<Bytes>;

  explicit FieldOperations(const std::vector<Field>& fields) : plan_(fields, Bytes) {}

  [[gnu::always_inline]] void operator()(Record& value, const Record& argument) const {
    if (plan_.combine_with_doubles != nullptr) {
      plan_.combine_with_doubles(plan_, value.data(), argument.data());
    } else {
      for_each_vector<2, Bytes / sizeof(std::uint64_t)>(
          value.data(), argument.data(), [this](auto& held, const auto& given, std::size_t word) {
            plan_.combine_bits(held, given, word);
          });
    }
    for (const FieldPlan::Step& step : plan_.steps) {
      step.apply(reinterpret_cast<std::byte*>(value.data()) + step.offset,
                 reinterpret_cast<const std::byte*>(argument.data()) + step.offset);
    }
  }

  Initial<Record> initial() const {
    Record record{};
    std::memcpy(record.data(), plan_.initial.data(), Bytes);
    return {record};
  }

 private:
  FieldPlan plan_;
};

}  // namespace relay::python

template <std::size_t Bytes>
inline constexpr bool relay::detail::is_built_in<relay::python::FieldOperations<Bytes>> = true;
