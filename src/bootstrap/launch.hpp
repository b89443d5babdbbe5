// What srun, Open MPI's mpirun or MPICH's mpiexec has told this process of its place. Nothing here
// talks to the launcher, so an MPI library in the same process finds it untouched.
#pragma once

#include <optional>
#include <string>

#include "relay/base/rank.hpp"

namespace relay::bootstrap {

struct Launch {
  Rank rank = 0;
  int size = 1;
  /// The same in all these processes, and in none of another job or step that runs at the time.
  std::string name;
  bool is_first_on_host = false;

  /// Nothing under none of them, or with RELAY_LAUNCHER=none. Throws MisuseError if the variables
  /// make no sense.
  static std::optional<Launch> from_environment();
};

}  // namespace relay::bootstrap
