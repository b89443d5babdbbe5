// A resumable phase's updates of one container, with the types erased around each slice.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"

namespace relay::detail {

/// For one slice and one attempt that failed: how many of the slice's next updates for each owner
/// of that attempt are in the state already.
using Skips = std::vector<std::uint64_t>;

/// Whether an earlier attempt applied this update. Each saw only what those before it had not.
template <typename Part>
[[gnu::always_inline]] inline bool skip(std::span<Skips> attempts, const typename Part::Key& key) {
  for (Skips& by_owner : attempts) {
    std::uint64_t& left = by_owner[Part::owner_among(by_owner.size(), key)];
    if (left == 0) continue;
    --left;
    return true;
  }
  return false;
}

struct Feed {
  const KeptPart* part;
  std::uint64_t slices;
  /// Null if updates are merged on the way, so that counting them would say nothing.
  std::vector<std::uint64_t>* applied_by_sender;
  /// Returns how many updates it sent.
  std::function<std::uint64_t(std::uint64_t slice, std::span<Skips> attempts)> send_slice;
};

}  // namespace relay::detail
