// Containers of numbers that do more than add, or have wide keys. One instantiation serves all
// dtypes of a width, since each costs seconds to compile.
#include <bit>
#include <cstdint>
#include <memory>
#include <type_traits>

#include "of_dtype.hpp"
#include "typed_handle.hpp"

namespace relay::python {

struct BitwiseOr {
  void operator()(auto& bits, auto more) const { bits |= more; }
};

/// Processes compare its name.
template <typename Bits>
class Reduce {
 public:
  explicit Reduce(const Recipe& recipe)
      : kind_(recipe.kind), verb_(verb_of(recipe.operation)), may_erase_(recipe.is_erasable) {}

  [[gnu::always_inline]] void operator()(Bits& bits, Bits argument) const {
    dispatch([&]<typename Number>(auto operation, Number /*type*/) {
      if constexpr (std::is_same_v<decltype(operation), Add> && std::is_integral_v<Number>) {
        bits += argument;
      } else {
        auto number = std::bit_cast<Number>(bits);
        operation(number, std::bit_cast<Number>(argument));
        bits = std::bit_cast<Bits>(number);
      }
    });
  }

  Initial<Bits> initial() const {
    Bits bits = 0;
    dispatch([&]<typename Operation, typename Number>(Operation /*operation*/, Number number) {
      detail::InitialValue<Number>::template default_for<Operation>().start(number);
      bits = std::bit_cast<Bits>(number);
    });
    return {bits};
  }

  /// Null if updates that are set aside can't be merged.
  detail::MergeRule::Merge merge_of_arguments() const {
    detail::MergeRule::Merge merge = nullptr;
    dispatch([&]<typename Operation, typename Number>(Operation /*operation*/, Number /*type*/) {
      if constexpr (detail::MergesNumbers<Operation, Number>) {
        merge = detail::merge_numbers<Operation, Number>;
      } else if constexpr (std::is_same_v<Operation, Assign>) {
        merge = detail::keep_later;
      }
    });
    return may_erase_ ? nullptr : merge;
  }

 private:
  enum class Verb : std::uint8_t { add, min, max, bitwise_or, assign };

  static Verb verb_of(const std::string& name) {
    if (name == "add") return Verb::add;
    if (name == "min") return Verb::min;
    if (name == "or") return Verb::bitwise_or;
    return name == "max" ? Verb::max : Verb::assign;
  }

  /// Calls visit(operation, a zero of the dtype).
  [[gnu::always_inline]] void dispatch(auto visit) const {
    const auto with = [&](auto operation) {
      if (kind_ == 'u') return visit(operation, Bits{});
      if (kind_ == 'i') return visit(operation, std::make_signed_t<Bits>{});
      visit(operation, std::conditional_t<sizeof(Bits) == sizeof(float), float, double>{});
    };
    if (verb_ == Verb::add) return with(Add{});
    if (verb_ == Verb::min) return with(Min{});
    if (verb_ == Verb::max) return with(Max{});
    if (verb_ == Verb::bitwise_or) return visit(BitwiseOr{}, Bits{});
    visit(Assign{}, Bits{});
  }

  char kind_;
  Verb verb_;
  bool may_erase_;
};

}  // namespace relay::python

template <typename Bits>
inline constexpr bool relay::detail::is_built_in<relay::python::Reduce<Bits>> = true;

namespace relay::python {

namespace {

template <typename Container, bool IsErasable = false>
std::unique_ptr<ContainerHandle> make_handle(const Recipe& recipe, auto operation,
                                             auto... arguments) {
  return std::make_unique<TypedHandle<OfDtype<Container>, IsErasable>>(
      recipe, operation, recipe.names(), arguments...);
}

template <typename Key, typename Bits>
std::unique_ptr<ContainerHandle> make_map(const Recipe& recipe, const Reduce<Bits>& reduce) {
  using Operation = Erasable<Reduce<Bits>>;
  return make_handle<HashMap<Key, Bits, Operation>, /*IsErasable=*/true>(recipe, Operation{reduce},
                                                                         reduce.initial());
}

template <typename Bits>
std::unique_ptr<ContainerHandle> make(const Recipe& recipe) {
  const Reduce<Bits> reduce{recipe};
  if (recipe.size) {
    return make_handle<Array<Bits, Reduce<Bits>>>(recipe, reduce, *recipe.size, reduce.initial());
  }
  if (!recipe.has_wide_keys()) return make_map<std::uint64_t>(recipe, reduce);
  // Counting long k-mers gets the fast path.
  if (recipe.operation == "add" && recipe.kind != 'f' && !recipe.is_erasable) {
    return make_handle<HashMap<WideKey, Bits>>(recipe, Add{});
  }
  return make_map<WideKey>(recipe, reduce);
}

}  // namespace

std::unique_ptr<ContainerHandle> make_reduction(const Recipe& recipe) {
  return recipe.value_bytes == 4 ? make<std::uint32_t>(recipe) : make<std::uint64_t>(recipe);
}

}  // namespace relay::python
