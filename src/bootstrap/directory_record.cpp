#include "bootstrap/directory_record.hpp"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <map>
#include <thread>
#include <utility>

#include "channel/secret.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/file.hpp"
#include "os/output.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr Duration touch_interval = 500ms;
/// Some file systems keep only whole seconds.
constexpr Duration time_to_see_a_touch = 2500ms;

/// Before version 4, NFS keeps the lock of a host that never comes back.
bool do_locks_end_with_hosts(const struct stat& file) {
  const std::string device = concat(' ', major(file.st_dev), ':', minor(file.st_dev), ' ');
  std::ifstream mounts{"/proc/self/mountinfo"};
  for (std::string line; std::getline(mounts, line);) {
    if (line.find(device) != std::string::npos && line.find(" - nfs ") != std::string::npos)
      return false;
  }
  return mounts.eof();
}

struct Signs {
  std::time_t touched_at = 0;
  bool is_locked = false;
};

std::map<std::string, Signs> read_signs(const fs::path& folder) {
  std::map<std::string, Signs> signs;
  for (const std::string& name : os::list_folder(folder)) {
    // Unlike stat(), opening makes an NFS client ask its server.
    const os::Descriptor file{::open((folder / name).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
    struct stat status {};
    if (!file || ::fstat(file.number(), &status) != 0) continue;
    struct flock lock {
      .l_type = F_WRLCK, .l_whence = SEEK_SET
    };
    const bool has_answer =
        do_locks_end_with_hosts(status) && ::fcntl(file.number(), F_GETLK, &lock) == 0;
    signs[name] = {status.st_mtime, has_answer && lock.l_type != F_UNLCK};
  }
  return signs;
}

/// Unlike touches, a lock lasts while its holder is paused. It lasts until the result is closed.
os::Descriptor try_lock(const fs::path& path) {
  os::Descriptor file{::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)};
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET
  };
  if (struct stat status{};
      file && ::fstat(file.number(), &status) == 0 && do_locks_end_with_hosts(status))
    ::fcntl(file.number(), F_SETLK, &lock);
  return file;
}

bool could_be_made(const fs::path& path) {
  for (fs::path folder = path.parent_path();; folder = folder.parent_path()) {
    if (::access(folder.c_str(), W_OK | X_OK) == 0) return true;
    if (errno != ENOENT || folder == folder.parent_path()) return false;
  }
}

}  // namespace

DirectoryRecord::DirectoryRecord(fs::path directory, const std::string& name,
                                 const std::string& command)
    : directory_(std::move(directory)),
      prefix_(Secret{name}.fingerprint() + '-'),
      earlier_path_(directory_ / "relay-jobs" / Secret{concat(name, '\n', command)}.fingerprint()),
      path_(earlier_path_.parent_path() / (prefix_ + earlier_path_.filename().string())),
      folder_of_added_(earlier_path_.string() + "-added") {}

DirectoryRecord::Finding DirectoryRecord::look() const {
  for (const fs::path& path : {earlier_path_, path_}) {
    os::forget_missing_name(path);
    if (::access(path.c_str(), F_OK) == 0) return Finding::has_had_a_job;
  }
  return errno == ENOENT && could_be_made(path_) ? Finding::no_job_yet : Finding::unknown;
}

bool DirectoryRecord::has_a_commit() const {
  // A program may give its Checkpoints a subfolder of any name.
  constexpr int most_levels = 3;
  std::error_code error;
  constexpr auto options = fs::directory_options::skip_permission_denied |
                           fs::directory_options::follow_directory_symlink;
  for (fs::recursive_directory_iterator entry{directory_, options, error}; entry != fs::end(entry);
       entry.increment(error)) {
    if (::fnmatch("commit-[0-9]*-*[0-9]", entry->path().filename().c_str(), 0) == 0) return true;
    if (entry.depth() >= most_levels) entry.disable_recursion_pending();
  }
  return false;
}

bool DirectoryRecord::may_be_a_backup() const {
  const auto may_have_the_name = [&](const std::string& entry) {
    return entry.starts_with(prefix_) || entry.find('-') == std::string::npos;
  };
  try {
    return std::ranges::none_of(os::list_folder(path_.parent_path()), may_have_the_name) &&
           has_a_commit();
  } catch (const Error&) {
    return false;
  }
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
    const os::Descriptor locked = try_lock(file);
    while (true) {
      ::utimensat(AT_FDCWD, file.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
      std::this_thread::sleep_for(touch_interval);
    }
  }}.detach();
}

int DirectoryRecord::count_added_hosts() const {
  const auto before = read_signs(folder_of_added_);
  if (before.empty()) return 0;
  std::this_thread::sleep_for(time_to_see_a_touch);
  const auto is_alive = [&](const auto& host) {
    const auto& [name, now] = host;
    return now.is_locked || !before.contains(name) || before.at(name).touched_at != now.touched_at;
  };
  return static_cast<int>(std::ranges::count_if(read_signs(folder_of_added_), is_alive));
}

}  // namespace relay::bootstrap
