#include "state/own_folder.hpp"

#include <string>
#include <system_error>

#include "job/checkpoint_numbers.hpp"
#include "os/file.hpp"
#include "os/text.hpp"
#include "state/directory.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

/// Whoever removes `commit-*` removes it too.
constexpr const char* mark_of_doubt = "commit-in-doubt";
/// In the launcher's directory, earlier releases kept the commits of a second Checkpoints here.
constexpr const char* old_second_folder = "checkpoints-2";

/// The same for all paths that lead there.
std::string key_of(const Store& store) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(store.options.directory, error);
  return ((error ? store.options.directory : real) / "").lexically_normal();
}

std::optional<FolderUsers::Rival> rival_of(const FolderUsers& users, const Store& store) {
  return users.rival_of(store.number, key_of(store));
}

bool has_commit(const fs::path& directory) {
  return Directory{directory}.highest_serial() > 0;
}

}  // namespace

void require_own_name(const FolderUsers& users, const Store& store) {
  if (store.options.name.empty()) return;
  const auto rival = rival_of(users, store);
  if (!rival || were_checkpoints_destroyed(rival->number)) return;
  throw MisuseError(concat("two Checkpoints have the name ", store.options.name,
                           ", so one would get the other's commit. Give each a name of its own"));
}

bool follows_another_unnamed(const FolderUsers& users, const Store& store) {
  if (!store.options.name.empty()) return false;
  const auto rival = rival_of(users, store);
  return rival && rival->has_worked;
}

void take_folder(FolderUsers& users, const Store& store) {
  users.take(store.number, key_of(store));
}

void refuse_second_unnamed(const fs::path& directory) {
  try {
    if (has_commit(directory)) os::make_synced_folders(directory / mark_of_doubt);
  } catch (const std::runtime_error&) {
    // The misuse is what the user must hear of.
  }
  throw MisuseError(concat(
      "this is the program's second Checkpoints without a name in ", directory.string(),
      ", so one could get the other's commit. Give each a name: Checkpoints{{.name = sample}}, or "
      "Checkpoints(name=sample) in Python. If both stand for the same work, keep the first"));
}

void require_only_one_unnamed(const Store& store) {
  const fs::path& directory = store.options.directory;
  const auto refuse = [](const fs::path& sign, const std::string& advice) {
    throw MisuseError(concat(sign.string(),
                             " shows that an earlier job had several Checkpoints without a name, "
                             "so it is unknown which commit is whose. ",
                             advice));
  };
  if (const fs::path mark = directory / mark_of_doubt; fs::exists(mark) && has_commit(directory)) {
    refuse(mark,
           "Give each a name. Or remove that folder, if this Checkpoints stands for the work of "
           "that job's first");
  }
  const fs::path second = directory / old_second_folder;
  if (store.has_launch_directory && fs::exists(second) &&
      (has_commit(directory) || has_commit(second))) {
    refuse(second,
           concat("To go on from them, give each Checkpoints its folder as the option directory: ",
                  directory.string(), " for the one that was made first, ", second.string(),
                  " for the second, and so on. Or empty the directory, and give each a name"));
  }
}

void forget_several_unnamed(const Store& store) {
  std::error_code stays;
  fs::remove(store.options.directory / mark_of_doubt, stays);
  const fs::path second = store.options.directory / old_second_folder;
  if (!store.has_launch_directory || !fs::is_directory(fs::symlink_status(second, stays))) return;
  os::require_own(second);
  fs::remove_all(ClaimFolder{second}.path(), stays);
  fs::remove(second, stays);
}

}  // namespace relay::state
