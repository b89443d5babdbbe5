// A resumable phase's updates of one container, with the types erased around each slice.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// For one slice and one attempt that failed: how many of the slice's next updates for each owner
/// of that attempt are in the state already.
struct Skips {
  SharedPartitionMap owners;
  Tally* left_by_owner;
};

/// Skips, with the container's rule for owners.
template <typename Owners>
struct TypedSkips {
  Owners owners;
  Tally* left_by_owner;

  [[gnu::always_inline]] bool take(const auto& key, const auto& argument) const {
    Tally& left = left_by_owner[owners.owner_of(key)];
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
  using Shards = ShardsOf<Part>;
  std::vector<TypedSkips<decltype(Shards::owners_under(container.local(), {}))>> typed;
  for (const Skips& skips : attempts) {
    typed.push_back({Shards::owners_under(container.local(), skips.owners), skips.left_by_owner});
  }
  // The first attempt is copied, so that a replay can keep it in registers.
  make(slice, [send, flag, first = typed.front(), later = std::span{typed}.subspan(1)](
                  const Key& key, const Argument& argument) {
    flag.raise();
    if (first.take(key, argument)) return;
    for (const auto& skips : later) {
      if (skips.take(key, argument)) return;
    }
    send(key, argument);
  });
  return sent;
}

}  // namespace relay::detail
