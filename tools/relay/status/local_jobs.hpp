// Finds the user's running job on this host, by its processes' cards.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "insight/card.hpp"

namespace relay::tool {

struct LocalJob {
  std::string name;
  std::string program;
  /// Of one of its processes.
  int process_id = 0;
  Secret secret;
  /// Those on this host.
  std::vector<Member> members;
};

/// The user's only job, or the one at or below that process. Throws Error if none or several.
LocalJob find_local_job(std::optional<int> process_id);

}  // namespace relay::tool
