// Finds out whether the program's operations and handlers may have tied the container of a
// resumable phase to another. After a loss that container keeps what was applied and all others go
// back, so such a write would be dropped or made twice.
//
// A write through a reference leaves no trace of who made it. So the rule is that a resumable phase
// in which such code runs touches only its own container. See
// journal/1720-side-effects-of-a-resumable-phase.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>

#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/updates.hpp"

namespace relay::detail {

class SideEffectCheck {
 public:
  /// Make it before the phase's first update.
  SideEffectCheck(Updates& updates, const KeptPart& resumed);

  /// Throws MisuseError if the phase has broken the rule in this process.
  void require_none() const;
  /// False too if it can't tell.
  bool finds_none() const noexcept;

 private:
  /// Of the other chutes that run code of the program's, by their numbers.
  std::map<std::size_t, std::uint64_t> items_handled() const;
  /// Of the job's other parts that hold anything. Empty if the resumed operation is built in.
  using Digests = std::map<std::pair<const Updates*, std::size_t>, std::uint64_t>;
  Digests digests() const;

  Updates& updates_;
  const KeptPart& resumed_;
  std::map<std::size_t, std::uint64_t> items_handled_before_;
  Digests digests_before_;
};

}  // namespace relay::detail
