// Finds the user's running job on this host, by its processes' cards.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "stats/card.hpp"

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

/// All the jobs that this very process is in, or else the only one below it, or without a process
/// the user's only job. Throws Error if there is none, or several to choose from.
std::vector<LocalJob> find_local_jobs(std::optional<int> process_id,
                                      const char* command = "status");

}  // namespace relay::tool
