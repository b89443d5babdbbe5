// A resumable phase's updates of one container, with the types erased around each slice.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "relay/updates/detail/divisor.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// For one slice and one attempt that failed: how many of the slice's next updates for each owner
/// of that attempt are in the state already.
struct Skips {
  Divisor ranks;
  Tally* left_by_owner;

  template <typename Part>
  [[gnu::always_inline]] bool take(const typename Part::Key& key, const auto& argument) const {
    Tally& left = left_by_owner[Part::owner_among(ranks, key)];
    if (left.count == 0) return false;
    --left.count;
    left.mix_in(key, argument);
    return true;
  }
};

struct Feed {
  const KeptPart* part;
  std::uint64_t slices;
  /// Null if updates are merged on the way, so that counting them would say nothing.
  std::vector<Tally>* applied_by_sender;
  /// Returns how many updates it sent.
  std::function<std::uint64_t(std::uint64_t slice, std::span<const Skips> attempts)> send_slice;
};

/// Sends those of a slice's updates that no attempt has applied, and returns how many. Each attempt
/// saw only what those before it had not.
template <typename Part, typename Argument>
std::uint64_t send_slice(auto& container, auto& make, std::uint64_t slice,
                         std::span<const Skips> attempts, WorkFlag flag) {
  using Key = typename Part::Key;
  std::uint64_t sent = 0;
  const auto send = [&container, &sent](const Key& key, const Argument& argument) {
    container.update(key, argument);
    ++sent;
  };
  if (attempts.empty()) {
    make(slice, send);
    return sent;
  }
  // The first attempt is copied, so that a replay can keep it in registers.
  make(slice, [send, flag, first = attempts.front(), later = attempts.subspan(1)](
                  const Key& key, const Argument& argument) {
    flag.raise();
    if (first.template take<Part>(key, argument)) return;
    for (const Skips& skips : later) {
      if (skips.take<Part>(key, argument)) return;
    }
    send(key, argument);
  });
  return sent;
}

}  // namespace relay::detail
