// A resumable phase's slices, with the types erased around each.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "relay/state/detail/slice_brake.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/detail/work_flag.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

/// For one slice and one attempt that failed: how many of the slice's next updates for each owner
/// of that attempt are in the state already, from a snapshot or a commit of formats 1 to 4.
struct Skips {
  SharedPartitionMap owners;
  /// By owner. Of its keys, only the work of the first `attempts_kept` attempts outlived it.
  std::vector<bool> was_lost = {};
  std::uint64_t attempts_kept = 0;
  Tally* left_by_owner = nullptr;
};

/// Skips, with the container's rule for owners.
template <typename Owners>
struct TypedSkips {
  Owners owners;
  Tally* left_by_owner;
  const Skips* attempt;

  [[gnu::always_inline]] bool take(const auto& key, const auto& argument) const {
    Tally& left = left_by_owner[owners.owner_of(key)];
    if (left.count == 0) return false;
    --left.count;
    left.mix_in(key, argument);
    return true;
  }
};

/// Follows an update through the attempts after the first. Each saw only what was missing then.
[[gnu::always_inline]] inline bool is_missing(auto attempts, bool is_applied, const auto& key,
                                              const auto& argument) {
  std::size_t applied_in = 0;
  for (std::size_t number = 1; number < attempts.size(); ++number) {
    const auto& skips = attempts[number];
    if (!is_applied) {
      is_applied = skips.take(key, argument);
      applied_in = number;
    } else if (applied_in < skips.attempt->attempts_kept) {
      return false;
    } else {
      is_applied = !skips.attempt->was_lost[skips.owners.owner_of(key)];
    }
  }
  return !is_applied;
}

/// A replay is checked, so this only spares those that are bound to fail.
template <typename Value, typename Operation>
inline constexpr bool may_be_replayed =
    Item<Value> && !is_erasable<Operation> && !std::same_as<Plain<Operation>, Assign> &&
    !(is_addition<Operation> && std::floating_point<Value>);

struct Feed {
  /// Null if the call names no container.
  const KeptPart* part = nullptr;
  /// Whether a change to that container before the call is misuse.
  bool refuses_changes = true;
  /// Whether its updates may well give the same result in any order: see src/state/snapshot.hpp.
  bool may_be_replayed = false;
  std::uint64_t slices = 0;
  /// It may throw SliceBrake::Stop.
  std::function<void(std::uint64_t slice, std::span<const Skips> attempts)> make_slice;
};

/// Sends those of a slice's updates that the container lacks.
template <typename Part, typename Argument>
void send_slice(auto& container, auto& make, std::uint64_t slice, std::span<const Skips> attempts,
                WorkFlag flag, SliceBrake& brake) {
  using Key = typename Part::Key;
  const auto send = [&container, &brake ](const Key& key, const Argument& argument)
      __attribute__((always_inline)) {
    container.update(key, argument);
    brake.note_update();
  };
  if (attempts.empty()) {
    make(slice, send);
    return;
  }
  using Shards = ShardsOf<Part>;
  const Part& part = std::as_const(container).local();
  std::vector<TypedSkips<decltype(Shards::owners_under(part, {}))>> typed;
  for (const Skips& skips : attempts) {
    typed.push_back({Shards::owners_under(part, skips.owners), skips.left_by_owner, &skips});
  }
  // The first attempt is copied, so that a replay can keep it in registers.
  make(slice, [send, flag, &brake, first = typed.front(), all = std::span{typed}](
                  const Key& key, const Argument& argument) {
    flag.raise();
    const bool is_applied = first.take(key, argument);
    if (all.size() == 1 ? !is_applied : is_missing(all, is_applied, key, argument)) {
      send(key, argument);
    } else {
      brake.note_update();
    }
  });
}

}  // namespace relay::detail
