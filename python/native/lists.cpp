// Lists of numbers. One instantiation serves all dtypes of a width.
#include <cstdint>
#include <memory>
#include <vector>

#include "of_dtype.hpp"
#include "typed_handle.hpp"

namespace relay::python {
namespace {

template <typename Key, typename Bits>
std::unique_ptr<ContainerHandle> make_keyed(const Recipe& recipe) {
  using Map = HashMap<Key, std::vector<Bits>, Erasable<Append>, Bits>;
  return std::make_unique<TypedHandle<OfDtype<Map>, /*IsErasable=*/true>>(
      recipe, Erasable<Append>{}, recipe.names());
}

template <typename Bits>
std::unique_ptr<ContainerHandle> make(const Recipe& recipe) {
  if (recipe.size)
    return std::make_unique<TypedHandle<OfDtype<Lists<Bits>>>>(recipe, Append{}, recipe.names(),
                                                               *recipe.size);
  return recipe.has_wide_keys() ? make_keyed<WideKey, Bits>(recipe)
                                : make_keyed<std::uint64_t, Bits>(recipe);
}

}  // namespace

std::unique_ptr<ContainerHandle> make_lists(const Recipe& recipe) {
  return recipe.value_bytes == 4 ? make<std::uint32_t>(recipe) : make<std::uint64_t>(recipe);
}

}  // namespace relay::python
