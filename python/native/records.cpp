// Arrays and hash maps of records, and of numbers that the other files have no container for.
// relay/_layout.py lists these widths. Each costs seconds to compile, and commits depend on them.
#include <cstdint>
#include <memory>

#include "field_operations.hpp"
#include "of_dtype.hpp"
#include "typed_handle.hpp"

namespace relay::python {
namespace {

template <typename Key, std::size_t Bytes>
std::unique_ptr<ContainerHandle> make(const Recipe& recipe) {
  using Operation = FieldOperations<Bytes>;
  const Operation operation{recipe.fields};
  if constexpr (std::is_void_v<Key>) {
    return std::make_unique<TypedHandle<OfDtype<Array<Words<Bytes>, Operation>>>>(
        recipe, operation, recipe.names(), *recipe.size, operation.initial());
  } else {
    return std::make_unique<TypedHandle<OfDtype<HashMap<Key, Words<Bytes>, Operation>>>>(
        recipe, operation, recipe.names(), operation.initial());
  }
}

template <typename Key, std::size_t... Bytes>
std::unique_ptr<ContainerHandle> make_one_of(const Recipe& recipe) {
  std::unique_ptr<ContainerHandle> made;
  ((recipe.value_bytes == Bytes ? void(made = make<Key, Bytes>(recipe)) : void()), ...);
  if (!made) throw pybind11::value_error("no container has values of that width");
  return made;
}

}  // namespace

std::unique_ptr<ContainerHandle> make_records(const Recipe& recipe) {
  if (recipe.size) return make_one_of<void, 8, 32, 64>(recipe);
  if (recipe.key_bytes == 8) return make_one_of<std::uint64_t, 8, 16, 24, 32, 64>(recipe);
  if (recipe.key_bytes == 16) return make_one_of<WideKey, 8, 32>(recipe);
  if (recipe.key_bytes == 24) return make_one_of<Words<24>, 8>(recipe);
  return make_one_of<Words<32>, 8, 32, 64>(recipe);
}

}  // namespace relay::python
