// How a slice's function is called: it captures nothing, and can write only to what Relay knows.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <optional>
#include <ranges>
#include <type_traits>

#include "relay/state/slices.hpp"
#include "relay/updates/byte_mailbox.hpp"
#include "relay/updates/container.hpp"
#include "relay/updates/disjoint_sets.hpp"
#include "relay/updates/gather.hpp"
#include "relay/updates/mailbox.hpp"
#include "relay/updates/updates.hpp"

namespace relay::detail {

template <typename T>
concept PhaseChoice = std::same_as<T, Phase> || std::same_as<T, Until>;

// Only declared, to recognize these and what derives from them.
template <typename Part, typename Operation, typename Argument>
void take_as_it_is(const Container<Part, Operation, Argument>*);
template <typename T>
void take_as_it_is(const Mailbox<T>*);
template <typename Part>
void take_as_it_is(const Gather<Part>*);
template <typename Fed>
void take_as_it_is(const ThreadHandle<Fed>*);
void take_as_it_is(const ByteMailbox*);
void take_as_it_is(const DisjointSets*);
void take_as_it_is(const Updates*);
void take_as_it_is(const Job*);

template <typename T>
inline constexpr bool is_relays_own = requires(T* object) {
  detail::take_as_it_is(object);
};

template <typename T>
inline constexpr bool is_relays_own<std::optional<T>> = is_relays_own<T>;

template <typename T>
inline constexpr bool is_unsaved = false;

template <typename T>
inline constexpr bool is_unsaved<Unsaved<T>> = true;

template <typename T>
constexpr bool is_writable_by_slices() {
  if constexpr (std::ranges::range<T>) {
    return is_relays_own<T> || is_relays_own<std::ranges::range_value_t<T>>;
  } else {
    return is_relays_own<T>;
  }
}

/// What a slice gets for one of the call's arguments.
template <typename T>
decltype(auto) for_a_slice(T& given) {
  using Bare = std::remove_const_t<T>;
  if constexpr (is_unsaved<Bare>) {
    return (given.object);
  } else if constexpr (!std::same_as<std::unwrap_reference_t<Bare>, Bare>) {
    return for_a_slice(given.get());
  } else if constexpr (std::is_pointer_v<Bare>) {
    using Pointee = std::remove_pointer_t<Bare>;
    return static_cast<
        std::conditional_t<is_writable_by_slices<Pointee>(), Pointee, const Pointee>*>(given);
  } else if constexpr (is_writable_by_slices<Bare>()) {
    return (given);
  } else {
    return static_cast<const T&>(given);
  }
}

template <typename Make, typename... Arguments>
[[gnu::always_inline]] inline void call_make(const Make& make, Arguments&&... arguments) {
  constexpr bool is_callable = std::invocable<const Make&, Arguments...>;
  static_assert(
      is_callable,
      "run_resumable calls make(slice, arguments...) for a Phase and make(phase, slice, "
      "arguments...) for an Until, with `update` after `slice` if it names a container. All "
      "arguments but containers and mailboxes are const, since a loss would take what a slice "
      "writes to them. Keep a total in a relay::Array, and pass a buffer as "
      "relay::unsaved(buffer)");
  if constexpr (is_callable) make(std::forward<Arguments>(arguments)...);
}

/// Gives a function of (phase, slice, update), or of (phase, slice) if no container is named.
template <PhaseChoice Choice, typename Make, typename... Given>
auto bind_slice(const Make& make, Given&... given) {
  static_assert(
      std::is_empty_v<Make> || std::is_function_v<std::remove_pointer_t<Make>>,
      "the function of run_resumable must capture nothing, since finished slices are not made "
      "again after a loss. Write [](std::uint64_t slice, auto& counts, const auto& reads) {...}, "
      "and pass counts and reads after it. Keep a total in a relay::Array<std::uint64_t>");
  return [&make, &given...](std::uint64_t phase, std::uint64_t slice, auto... update) {
    if constexpr (std::same_as<Choice, Until>) {
      call_make(make, phase, slice, update..., for_a_slice(given)...);
    } else {
      call_make(make, slice, update..., for_a_slice(given)...);
    }
  };
}

}  // namespace relay::detail
