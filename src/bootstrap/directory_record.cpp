#include "bootstrap/directory_record.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <thread>
#include <utility>

#include "channel/secret.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/file.hpp"
#include "os/output.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr Duration touch_interval = 500ms;
/// Some file systems keep only whole seconds.
constexpr Duration time_to_see_a_touch = 2500ms;

using TouchTimes = std::map<std::string, std::time_t>;

TouchTimes read_touch_times(const fs::path& folder) {
  TouchTimes times;
  for (const std::string& name : os::list_folder(folder)) {
    // Unlike stat(), opening makes an NFS client ask its server.
    const int number = ::open((folder / name).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (number < 0) continue;
    const os::Descriptor file{number};
    if (struct stat status{}; ::fstat(number, &status) == 0) times[name] = status.st_mtime;
  }
  return times;
}

bool could_be_made(const fs::path& path) {
  for (fs::path folder = path.parent_path();; folder = folder.parent_path()) {
    if (::access(folder.c_str(), W_OK | X_OK) == 0) return true;
    if (errno != ENOENT || folder == folder.parent_path()) return false;
  }
}

}  // namespace

DirectoryRecord::DirectoryRecord(fs::path directory, const std::string& key)
    : directory_(std::move(directory)),
      path_(directory_ / "relay-jobs" / Secret{key}.fingerprint()),
      folder_of_added_(path_.string() + "-added") {}

DirectoryRecord::Finding DirectoryRecord::look() const {
  os::forget_missing_name(path_);
  if (::access(path_.c_str(), F_OK) == 0) return Finding::has_had_a_job;
  return errno == ENOENT && could_be_made(path_) ? Finding::no_job_yet : Finding::unknown;
}

void DirectoryRecord::write() const {
  if (look() == Finding::has_had_a_job) return;
  os::follow_output_links(directory_);
  try {
    os::make_synced_folders(directory_);
  } catch (const fs::filesystem_error& error) {
    throw Error(error.what());
  }
  os::make_folder(path_.parent_path());
  os::write_synced_file(path_, {});
  os::sync_folder(directory_);
}

void DirectoryRecord::show_life(int node_rank) const {
  const fs::path file = folder_of_added_ / std::to_string(node_rank);
  os::make_folder(folder_of_added_);
  if (::access(file.c_str(), F_OK) != 0) os::write_synced_file(file, {});
  // A file server that is down must not hold up the launcher, nor its end.
  std::thread{[file] {
    while (true) {
      ::utimensat(AT_FDCWD, file.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
      std::this_thread::sleep_for(touch_interval);
    }
  }}.detach();
}

int DirectoryRecord::count_added_hosts() const {
  const TouchTimes before = read_touch_times(folder_of_added_);
  if (before.empty()) return 0;
  std::this_thread::sleep_for(time_to_see_a_touch);
  const auto was_touched = [&](const TouchTimes::value_type& now) {
    return !before.contains(now.first) || before.at(now.first) != now.second;
  };
  return static_cast<int>(std::ranges::count_if(read_touch_times(folder_of_added_), was_touched));
}

}  // namespace relay::bootstrap
