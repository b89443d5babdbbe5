#include "whole_doubles.hpp"

#include <cstdint>

namespace relay::python {
namespace {

struct CombineAll {
  /// Other words are cleared first: as doubles, small integers would take the processor far longer.
  template <typename Bits>
  [[gnu::always_inline]] void operator()(Bits& held, const Bits& given, std::size_t word) const {
    using Doubles = typename VectorOf<double, sizeof(Bits) / sizeof(double)>::Type;
    const FieldPlan::Part<Bits> added{plan.added_doubles, word};
    const FieldPlan::Part<Bits> ordered{plan.ordered_doubles, word};
    const FieldPlan::Part<Bits> negated{plan.negated, word};
    const Doubles sums = reinterpret_cast<Doubles>(held & added.bits) +
                         reinterpret_cast<Doubles>(given & added.bits);

    // As relay::Min: a NaN gives way, and of two zeros the one with a sign stays.
    const auto least = reinterpret_cast<Doubles>((held & ordered.bits) ^ negated.bits);
    const auto offered = reinterpret_cast<Doubles>((given & ordered.bits) ^ negated.bits);
    const auto is_nan = reinterpret_cast<Bits>(least != least);  // NOLINT(*-redundant-expression)
    const auto is_equal = reinterpret_cast<Bits>(least == offered);
    const auto less = reinterpret_cast<Bits>(offered < least ? offered : least);
    const Bits best = (less & ~is_nan) | (reinterpret_cast<Bits>(offered) & (is_nan | is_equal));

    plan.combine_bits(held, given, word);
    held |= reinterpret_cast<Bits>(sums) | (best ^ negated.bits);
  }

  const FieldPlan& plan;
};

template <std::size_t RecordWords>
void combine_in_twos(const FieldPlan& plan, std::uint64_t* value, const std::uint64_t* argument) {
  for_each_vector<2, RecordWords>(value, argument, CombineAll{plan});
}

#ifdef __x86_64__
template <std::size_t RecordWords>
[[gnu::target("avx2")]] void combine_in_fours(const FieldPlan& plan, std::uint64_t* value,
                                              const std::uint64_t* argument) {
  for_each_vector<4, RecordWords>(value, argument, CombineAll{plan});
}
#endif

template <std::size_t RecordWords = FieldPlan::most_bytes / sizeof(std::uint64_t)>
FieldPlan::Combine combiner_up_to(std::size_t words) {
  if constexpr (RecordWords > 1) {
    if (words < RecordWords) return combiner_up_to<RecordWords - 1>(words);
  }
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return combine_in_fours<RecordWords>;
#endif
  return combine_in_twos<RecordWords>;
}

}  // namespace

FieldPlan::Combine combiner_of_doubles(std::size_t record_bytes) {
  return combiner_up_to(record_bytes / sizeof(std::uint64_t));
}

}  // namespace relay::python
