#include "state/launch_settings.hpp"

#include <atomic>

#include "os/environment.hpp"
#include "os/text.hpp"

namespace relay::state {

bool apply_launch_settings(CheckpointOptions& options) {
  if (options.copies == CheckpointOptions{}.copies)
    options.copies = os::count_from_environment("RELAY_COPIES").value_or(options.copies);

  const auto directory = os::text_from_environment("RELAY_CHECKPOINT_DIR");
  if (!directory || !options.directory.empty()) return false;
  static std::atomic<int> directories_given = 0;
  const int number = ++directories_given;
  options.directory = *directory;
  if (number > 1) options.directory /= concat("checkpoints-", number);
  return true;
}

}  // namespace relay::state
