#include "state/launch_settings.hpp"

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "os/environment.hpp"
#include "os/file.hpp"
#include "os/text.hpp"
#include "state/directory.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

/// Earlier releases kept the commits of a second Checkpoints without a name in this folder.
constexpr const char* mark_of_several = "checkpoints-2";

struct NamedStores {
  std::mutex mutex;
  /// Only those with a directory.
  std::vector<std::weak_ptr<const Store>> stores;
};

/// It is never destroyed, since a static Checkpoints may outlive any other static.
NamedStores& named() {
  static auto* const instance = new NamedStores;
  return *instance;
}

/// No two names have one folder.
std::string folder_of(std::string_view name) {
  std::string folder{Directory::prefix_of_named};
  for (const char letter : name) {
    if (letter == '\0') throw MisuseError("the name of a Checkpoints can't have a zero byte");
    folder += letter == '/' ? "%2F" : letter == '%' ? "%25" : std::string{letter};
  }
  return folder;
}

/// The same command, run again, might skip the first and take its commit for that of this one.
[[noreturn]] void refuse_second_unnamed(const fs::path& directory) {
  try {
    if (Directory{directory}.highest_serial() > 0)
      os::make_synced_folders(directory / mark_of_several);
  } catch (const std::runtime_error&) {
    // The misuse is what the user must hear of.
  }
  throw MisuseError(
      concat("this is the program's second Checkpoints without a name in ", directory.string(),
             ", so a job that goes on could not tell whose commit it finds there. Give each a "
             "name: Checkpoints{{.name = sample}}, or Checkpoints(name=sample) in Python"));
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
  if (store->options.name.empty() || store->options.directory.empty()) return;
  const std::scoped_lock lock{named().mutex};
  std::erase_if(named().stores, [](const auto& known) { return known.expired(); });
  named().stores.push_back(store);
}

void take_name(Store& store, int generation) {
  const std::scoped_lock lock{named().mutex};
  store.restored_in = generation;
  for (const std::weak_ptr<const Store>& known : named().stores) {
    const std::shared_ptr<const Store> other = known.lock();
    if (!other || other.get() == &store || other->options.directory != store.options.directory ||
        other->restored_in.value_or(generation) != generation)
      continue;
    throw MisuseError(concat("two Checkpoints have the name ", store.options.name,
                             ", so one would get the other's commit. Give each a name of its own"));
  }
}

void require_only_one_unnamed(const fs::path& launch_directory) {
  const fs::path mark = launch_directory / mark_of_several;
  if (!fs::exists(mark)) return;
  throw MisuseError(concat(
      mark.string(),
      " shows that an earlier job had several Checkpoints without a name, so it is unknown which "
      "commit is whose. To go on from them, give each Checkpoints its folder as the option "
      "directory: ",
      launch_directory.string(), " for the one that was made first, ", mark.string(),
      " for the second, and so on. Or empty the directory, and give each a name"));
}

}  // namespace relay::state
