// Arrays, and hash maps with keys of 64 bits, that add. Commits record their types.
#include <cstdint>
#include <memory>
#include <type_traits>

#include "typed_handle.hpp"

namespace relay::python {
namespace {

/// Signed integers are added as unsigned ones: the bits are the same, and overflow is defined.
template <typename UnsignedPart>
struct WrappingAdd {
  /// Commits of that format have the counters as unsigned ones.
  using PartInFormat1 = UnsignedPart;

  template <typename Value>
  void operator()(Value& value, const Value& amount) const {
    using Bits = std::make_unsigned_t<Value>;
    value = static_cast<Value>(static_cast<Bits>(value) + static_cast<Bits>(amount));
  }
};

}  // namespace
}  // namespace relay::python

template <typename Part>
inline constexpr bool relay::detail::is_addition<relay::python::WrappingAdd<Part>> = true;

namespace relay::python {
namespace {

template <typename Value, typename ArrayOperation = Add, typename MapOperation = Add>
std::unique_ptr<ContainerHandle> make(const Recipe& recipe) {
  if (recipe.size) {
    return std::make_unique<TypedHandle<Array<Value, ArrayOperation>>>(recipe, ArrayOperation{},
                                                                       *recipe.size);
  }
  return std::make_unique<TypedHandle<HashMap<std::uint64_t, Value, MapOperation>>>(recipe,
                                                                                    MapOperation{});
}

template <typename Bits, typename Float>
std::unique_ptr<ContainerHandle> make_of_width(const Recipe& recipe) {
  if (recipe.kind == 'u') return make<Bits>(recipe);
  if (recipe.kind == 'f') return make<Float>(recipe);
  return make<std::make_signed_t<Bits>, WrappingAdd<ArrayPart<Bits>>,
              WrappingAdd<HashMapPart<std::uint64_t, Bits>>>(recipe);
}

}  // namespace

std::unique_ptr<ContainerHandle> make_counters(const Recipe& recipe) {
  return recipe.value_bytes == 4 ? make_of_width<std::uint32_t, float>(recipe)
                                 : make_of_width<std::uint64_t, double>(recipe);
}

}  // namespace relay::python
