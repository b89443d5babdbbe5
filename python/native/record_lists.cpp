// Lists whose elements or keys are too wide for those of lists.cpp. relay/_layout.py lists these
// widths. Each costs seconds to compile, and commits depend on them.
#include <cstdint>
#include <memory>

#include "field_operations.hpp"
#include "of_dtype.hpp"
#include "typed_handle.hpp"

namespace relay::python {
namespace {

template <typename Container>
std::unique_ptr<ContainerHandle> make(const Recipe& recipe, auto... size) {
  return std::make_unique<TypedHandle<OfDtype<Container>>>(recipe, Append{}, recipe.names(),
                                                           size...);
}

}  // namespace

std::unique_ptr<ContainerHandle> make_record_lists(const Recipe& recipe) {
  const auto has_widths = [&](std::size_t key_bytes, std::size_t value_bytes) {
    return recipe.key_bytes == key_bytes && recipe.value_bytes == value_bytes;
  };
  if (recipe.size && has_widths(8, 32)) return make<Lists<Words<32>>>(recipe, *recipe.size);
  if (has_widths(8, 16)) return make<KeyedLists<std::uint64_t, Words<16>>>(recipe);
  if (has_widths(8, 32)) return make<KeyedLists<std::uint64_t, Words<32>>>(recipe);
  if (has_widths(32, 8)) return make<KeyedLists<Words<32>, Words<8>>>(recipe);
  if (has_widths(32, 32)) return make<KeyedLists<Words<32>, Words<32>>>(recipe);
  throw pybind11::value_error("no lists have keys and elements of those widths");
}

}  // namespace relay::python
