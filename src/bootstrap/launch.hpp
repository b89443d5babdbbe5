// What srun, mpirun or the like has told this process of its place. An MPI library in the same
// process can still talk to the launcher afterwards.
#pragma once

#include <optional>
#include <string>

#include "relay/base/rank.hpp"

namespace relay::bootstrap {

/// One run of a launcher.
struct Step {
  /// The same in all its processes, and in none of another step that runs at the time. Empty if the
  /// launcher tells nothing of the kind.
  std::string name;
  /// Tells it from earlier steps, where names come round again. It may differ between hosts.
  std::string occasion;

  /// The one that this process is in. Throws MisuseError if launchers disagree.
  static Step from_environment();
};

/// Whether this process stems from a script that sbatch has submitted.
bool is_in_a_batch_job();

/// For a process that sees no launcher, which may be a rank whose container hides it. Throws
/// MisuseError unless RELAY_LAUNCHER is none.
void require_a_wish_to_run_alone();

/// For a process that takes no rank from its launcher. Throws MisuseError if that has several.
void refuse_to_be_one_of_many(const char* advice);

struct Launch {
  Rank rank = 0;
  int size = 1;
  /// Its name has RELAY_JOB_NAME in it too.
  Step step;
  bool is_first_on_host = false;

  /// Nothing under no launcher, or with RELAY_LAUNCHER=none. Throws MisuseError if the variables
  /// give no rank, size and name, or launchers disagree.
  static std::optional<Launch> from_environment();
};

}  // namespace relay::bootstrap
