#include "state/launch_settings.hpp"

#include <linux/limits.h>

#include <atomic>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "os/environment.hpp"
#include "os/text.hpp"
#include "state/directory.hpp"
#include "state/own_folder.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

/// No two names have one folder. One that is too long for that goes by its checksum.
std::string folder_of(std::string_view name) {
  std::string folder{Directory::prefix_of_named};
  for (const char letter : name) {
    if (letter == '\0') throw MisuseError("the name of a Checkpoints can't have a zero byte");
    folder += letter == '/' ? "%2F" : letter == '%' ? "%25" : std::string{letter};
  }
  if (folder.size() <= NAME_MAX) return folder;
  return concat(Directory::prefix_of_named, "%%", checksum_of(name));
}

}  // namespace

void settle_options(const std::shared_ptr<Store>& store, CheckpointOptions options) {
  if (!options.copies) options.copies = os::count_from_environment("RELAY_COPIES");
  if (copies_in(options) < 0) throw MisuseError("the number of copies can't be negative");

  const auto of_launcher = os::text_from_environment("RELAY_CHECKPOINT_DIR");
  store->has_launch_directory = of_launcher && options.directory.empty();
  if (store->has_launch_directory) {
    options.directory = *of_launcher;
    static std::atomic<bool> has_made_unnamed = false;
    if (options.name.empty() && has_made_unnamed.exchange(true))
      refuse_second_unnamed(options.directory);
  }
  if (!options.directory.empty()) {
    // The program may change its working directory.
    std::error_code error;
    const fs::path absolute = fs::absolute(options.directory, error);
    if (error) throw Error(concat("could not find ", options.directory, ": ", error.message()));
    options.directory = options.name.empty() ? absolute : absolute / folder_of(options.name);
  }
  store->options = std::move(options);
}

}  // namespace relay::state
