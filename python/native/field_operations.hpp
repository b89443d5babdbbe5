// An operation for each field of a record, whose layout is known only at run time. Sums of
// integers, ors and assignments work on whole words at once. See journal/2082-records-in-python.md.
#pragma once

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

struct FieldPlan {
  static constexpr std::size_t most_bytes = 64;

  /// For a field that the masks can't do.
  struct Step {
    void (*apply)(std::byte* value, const std::byte* argument) = nullptr;
    std::size_t offset = 0;
  };

  /// For a word that is one double.
  enum class Verb : std::uint8_t { none, add, min, max };

  explicit FieldPlan(const std::vector<Field>& fields);

  /// Of the fields that are summed: the highest bit, whose carry must be lost, and the others.
  Words<most_bytes> summed_top{};
  Words<most_bytes> summed_rest{};
  /// The other bits that come from the value, and from the argument. Padding is in neither.
  Words<most_bytes> kept{};
  Words<most_bytes> taken{};
  std::array<Verb, most_bytes / sizeof(double)> verbs{};
  bool has_verbs = false;
  std::vector<Step> steps;
  Words<most_bytes> initial{};
};

/// Processes compare its name.
template <std::size_t Bytes>
class FieldOperations {
 public:
  using Record = Words<Bytes>;

  explicit FieldOperations(const std::vector<Field>& fields) : plan_(fields) {}

  [[gnu::always_inline]] void operator()(Record& value, const Record& argument) const {
    Record result;
    for (std::size_t at = 0; at < result.size(); ++at) {
      const std::uint64_t held = value[at];
      const std::uint64_t given = argument[at];
      const std::uint64_t sums =
          ((held & plan_.summed_rest[at]) + (given & plan_.summed_rest[at])) ^
          ((held ^ given) & plan_.summed_top[at]);
      result[at] = sums | (held & plan_.kept[at]) | (given & plan_.taken[at]);
    }
    if (plan_.has_verbs) {
#pragma GCC unroll 8
      for (std::size_t at = 0; at < result.size(); ++at) {
        result[at] = combined(plan_.verbs[at], result[at], argument[at]);
      }
    }
    value = result;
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
  [[gnu::always_inline]] static std::uint64_t combined(FieldPlan::Verb verb, std::uint64_t held,
                                                       std::uint64_t given) {
    auto number = std::bit_cast<double>(held);
    const auto offered = std::bit_cast<double>(given);
    if (verb == FieldPlan::Verb::add) Add{}(number, offered);
    if (verb == FieldPlan::Verb::min) Min{}(number, offered);
    if (verb == FieldPlan::Verb::max) Max{}(number, offered);
    return std::bit_cast<std::uint64_t>(number);
  }

  FieldPlan plan_;
};

}  // namespace relay::python

template <std::size_t Bytes>
inline constexpr bool relay::detail::is_built_in<relay::python::FieldOperations<Bytes>> = true;
