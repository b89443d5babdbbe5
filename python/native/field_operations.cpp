#include "field_operations.hpp"

#include <bit>
#include <span>

#include "whole_doubles.hpp"

namespace relay::python {
namespace {

static_assert(std::endian::native == std::endian::little, "a field's top bit is in its last byte");

/// The field may lie at any offset.
template <typename Operation, typename Number>
void apply(std::byte* value, const std::byte* argument) {
  Number held{};
  Number given{};
  std::memcpy(&held, value, sizeof held);
  std::memcpy(&given, argument, sizeof given);
  Operation{}(held, given);
  std::memcpy(value, &held, sizeof held);
}

std::span<std::byte> bytes_of(const Field& field, auto& words) {
  return std::as_writable_bytes(std::span{words}).subspan(field.offset, field.bytes);
}

void set_all(std::span<std::byte> bytes) {
  std::memset(bytes.data(), 0xff, bytes.size());
}

/// Calls visit() with a zero of the field's type.
void with_number(const Field& field, auto visit) {
  if (field.kind == 'f') return field.bytes == sizeof(float) ? visit(float{}) : visit(double{});
  const auto of_sign = [&](auto bits) {
    return field.kind == 'i' ? visit(std::make_signed_t<decltype(bits)>{}) : visit(bits);
  };
  if (field.bytes == 1) return of_sign(std::uint8_t{});
  if (field.bytes == 2) return of_sign(std::uint16_t{});
  return field.bytes == 4 ? of_sign(std::uint32_t{}) : of_sign(std::uint64_t{});
}

template <typename Operation>
void add_whole_double(const Field& field, FieldPlan& plan) {
  set_all(
      bytes_of(field, std::same_as<Operation, Add> ? plan.added_doubles : plan.ordered_doubles));
  if (std::same_as<Operation, Max>) bytes_of(field, plan.negated).back() = std::byte{0x80};
}

template <typename Operation>
void add_step(const Field& field, FieldPlan& plan) {
  with_number(field, [&]<typename Number>(Number start) {
    detail::InitialValue<Number>::template default_for<Operation>().start(start);
    // A bool is compared as a byte, but its greatest value is 1.
    if (field.kind == 'b') start = start != 0 ? 1 : 0;
    std::memcpy(bytes_of(field, plan.initial).data(), &start, sizeof start);
    if (std::same_as<Number, double> && field.offset % sizeof(double) == 0) {
      add_whole_double<Operation>(field, plan);
    } else {
      set_all(bytes_of(field, plan.kept));
      plan.steps.push_back({apply<Operation, Number>, field.offset});
    }
  });
}

bool is_within_a_word(const Field& field) {
  return field.offset % sizeof(std::uint64_t) + field.bytes <= sizeof(std::uint64_t);
}

}  // namespace

FieldPlan::FieldPlan(const std::vector<Field>& fields, std::size_t record_bytes) {
  for (const Field& field : fields) {
    if (field.offset + field.bytes > most_bytes)
      throw pybind11::value_error("a record is too large");
    if (field.operation == "min") {
      add_step<Min>(field, *this);
    } else if (field.operation == "max") {
      add_step<Max>(field, *this);
    } else if (field.operation != "add") {
      set_all(bytes_of(field, taken));
      if (field.operation == "or") set_all(bytes_of(field, kept));
    } else if (field.kind == 'f' || !is_within_a_word(field)) {
      add_step<Add>(field, *this);
    } else {
      set_all(bytes_of(field, summed_rest));
      bytes_of(field, summed_rest).back() = std::byte{0x7f};
      bytes_of(field, summed_top).back() = std::byte{0x80};
    }
  }
  if (added_doubles != Mask{} || ordered_doubles != Mask{}) {
    combine_with_doubles = combiner_of_doubles(record_bytes);
  }
}

}  // namespace relay::python
