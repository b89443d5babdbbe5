// A window's cursor is loaded and stored for each key, so the processor learns to make those loads
// wait for the addresses of all earlier stores. Here several keys get their places before any is
// written, and share that wait. See journal/2281-loads-before-stores.md.
#include "relay/updates/detail/narrow_ones.hpp"

#include <array>
#include <cstring>

namespace relay::detail {
namespace {

constexpr std::size_t group = 4;

/// `IsDirect` as in PushState::direct_targets.
template <bool IsDirect>
std::size_t push_groups(const PushState state, const std::uint64_t* keys, const Rank* owners,
                        std::size_t left) {
  const std::size_t record_bytes = IsDirect ? word_bytes : state.record_bytes - word_bytes;
  const auto turn_of = [&](std::size_t index) {
    return state.turns[static_cast<unsigned>(owners[index])];
  };
  for (; left >= group; left -= group) {
    std::array<WriteWindow*, group> windows;
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      const std::size_t index = left - 1 - step;
      windows[step] =
          &state.windows[IsDirect ? static_cast<unsigned>(owners[index]) : turn_of(index).link];
      if (windows[step]->constant != 1 || keys[index] == escape_word) [[unlikely]]
        return left;
    }
    std::array<std::byte*, group> places;
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      places[step] = windows[step]->next;
      if (places[step] >= windows[step]->narrow_end) [[unlikely]] {
#pragma GCC unroll 4
        for (std::size_t taken = 0; taken < step; ++taken) windows[taken]->next -= record_bytes;
        return left;
      }
      windows[step]->next = places[step] + record_bytes;
    }
    std::array<std::uint64_t, group> words;
    std::array<Tag, group> tags;
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      words[step] = keys[left - 1 - step];
      if constexpr (!IsDirect) tags[step] = turn_of(left - 1 - step).tag;
    }
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      __builtin_prefetch(places[step] + write_ahead_bytes, /*for writing*/ 1);
      std::memcpy(places[step], &words[step], word_bytes);
      if constexpr (!IsDirect) std::memcpy(places[step] + word_bytes, &tags[step], sizeof(Tag));
    }
  }
  return left;
}

}  // namespace

std::size_t push_narrow_ones(const PushState& state, const std::uint64_t* keys, const Rank* owners,
                             std::size_t left) {
  if (state.direct_targets > 0) return push_groups<true>(state, keys, owners, left);
  return state.targets > 0 ? push_groups<false>(state, keys, owners, left) : left;
}

}  // namespace relay::detail
