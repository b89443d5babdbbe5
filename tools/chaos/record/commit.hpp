// What a process that keeps state found after a restore or a commit that was done.
#pragma once

#include <cstdint>
#include <string>

namespace chaos {

/// All must use the same.
struct StateSettings {
  int copies = 1;
  bool has_directory = false;
  bool may_start_afresh = false;
};

struct CommitSeen {
  bool is_restore = false;
  /// As State::phase() gave it.
  std::uint64_t phase = 0;
  /// Tells two tries at one phase apart. The containers' contents depend on it.
  std::uint64_t stamp = 0;
  /// Of the commit that this one was built on.
  std::uint64_t previous_stamp = 0;
  /// A restore has kept some of the resumable phase that comes next.
  bool has_part_of_next = false;
  /// What is not as that commit left it. Empty if all is.
  std::string error;
};

}  // namespace chaos
