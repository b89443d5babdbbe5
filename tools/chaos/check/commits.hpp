// P11: each restore against the commits before it, and against the losses since. It needs no clock
// and no fault log, so the simulator uses it too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "check/report.hpp"
#include "record/commit.hpp"

namespace chaos {

/// What the members of one generation were told of their state.
struct StateRecord {
  struct Member {
    /// The same in every generation, and never that of another process.
    std::uint64_t process = 0;
    /// Equal for those of one node.
    std::string node;
    std::vector<CommitSeen> seen;
    /// The message, if it was told that the job was aborted.
    std::optional<std::string> abort;
    /// It left in good order in this generation, and so is no loss.
    bool has_left = false;
    /// If the generation began with a hand-over or a catch-up, it stayed and took its share.
    bool is_heir = false;
    /// It was told that this hand-over was done, or its program began beside newcomers and found no
    /// failure.
    bool has_seen_hand_over = false;
  };

  std::string name;
  /// By rank.
  std::vector<Member> members;
  /// Then an abort may be about the disk.
  bool has_disk_failed = false;
};

/// The generations are in order, and may be those of several jobs that shared a directory.
void check_commits(const std::vector<StateRecord>& generations, const StateSettings& settings,
                   Report& report);

}  // namespace chaos
