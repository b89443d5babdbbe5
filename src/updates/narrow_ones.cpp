// The next key may need the cursor that this one moves, so the processor seems to make each load of
// a cursor wait for the addresses of all earlier stores. Here several keys get their places before
// any is written, and share that wait. See journal/2281-places-before-stores.md.
#include "relay/updates/detail/narrow_ones.hpp"

#include <array>
#include <cstring>

namespace relay::detail {
namespace {

constexpr std::size_t group = 4;

using Windows = std::array<WriteWindow*, group>;
using Places = std::array<std::byte*, group>;

/// Takes one in each window, or none at all.
[[gnu::always_inline]] inline bool take_places(const Windows& windows, std::size_t record_bytes,
                                               Places& places) {
#pragma GCC unroll 4
  for (std::size_t step = 0; step < group; ++step) {
    places[step] = windows[step]->next;
    if (places[step] >= windows[step]->narrow_end) [[unlikely]] {
#pragma GCC unroll 4
      for (std::size_t taken = 0; taken < step; ++taken) windows[taken]->next -= record_bytes;
      return false;
    }
    windows[step]->next = places[step] + record_bytes;
  }
  return true;
}

/// `IsDirect` as in PushState::direct_targets.
template <bool IsDirect>
std::size_t push_groups(const PushState state, const std::uint64_t* keys, const Rank* owners,
                        std::size_t left) {
  const std::size_t record_bytes = IsDirect ? word_bytes : state.record_bytes - word_bytes;
  const auto link_of = [&](std::size_t index) -> unsigned {
    const auto owner = static_cast<unsigned>(owners[index]);
    return IsDirect ? owner : state.turns[owner].link;
  };
  for (; left >= group; left -= group) {
    Windows windows;
    std::array<std::uint64_t, group> words;
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      windows[step] = &state.windows[link_of(left - 1 - step)];
      words[step] = keys[left - 1 - step];
      if (windows[step]->constant != 1 || words[step] == escape_word) [[unlikely]] {
        return left;
      }
    }
    Places places;
    if (!take_places(windows, record_bytes, places)) return left;
#pragma GCC unroll 4
    for (std::size_t step = 0; step < group; ++step) {
      __builtin_prefetch(places[step] + write_ahead_bytes, /*for writing*/ 1);
      std::memcpy(places[step], &words[step], word_bytes);
      if constexpr (!IsDirect) {
        const Tag tag = state.turns[static_cast<unsigned>(owners[left - 1 - step])].tag;
        std::memcpy(places[step] + word_bytes, &tag, sizeof tag);
      }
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
