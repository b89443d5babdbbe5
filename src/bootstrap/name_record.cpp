#include "bootstrap/name_record.hpp"

#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

#include "channel/secret.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

/// A file server is slow to tell the ages of thousands of files, so each job looks at one in 256.
constexpr std::size_t letters_in_common = 2;

void make_folder(const fs::path& path) {
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    os::throw_system_error(concat("make the folder ", path.string()));
}

}  // namespace

fs::path join_folder() {
  if (const auto chosen = os::text_from_environment("RELAY_JOIN_DIR")) return fs::absolute(*chosen);
  if (const auto home = os::text_from_environment("HOME")) return fs::path{*home} / ".relay";
  // `srun --export=NONE` passes neither on.
  passwd account{};
  passwd* found = nullptr;
  std::vector<char> strings(std::size_t{64} * 1024);
  ::getpwuid_r(::geteuid(), &account, strings.data(), strings.size(), &found);
  if (found != nullptr && found->pw_dir != nullptr && found->pw_dir[0] == '/')
    return fs::path{found->pw_dir} / ".relay";
  throw StartupError(
      "the job did not start: HOME is not set. Set RELAY_JOIN_DIR to a folder of yours that all "
      "hosts share");
}

NameRecord::NameRecord(const std::string& name)
    : path_(join_folder() / concat("names-", ::geteuid()) / Secret{name}.fingerprint()) {}

bool NameRecord::is_spent() const {
  // Unlike stat(), opening makes an NFS client ask its server for the size.
  const int number = ::open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (number < 0) return false;
  const os::Descriptor file{number};
  struct stat status {};
  return ::fstat(file.number(), &status) == 0 && status.st_size > 0;
}

void NameRecord::prepare() const {
  const fs::path folder = path_.parent_path();
  make_folder(folder.parent_path());
  make_folder(folder);
  if (::access(folder.c_str(), W_OK) != 0)
    os::throw_system_error(concat("write in ", folder.string()));
}

bool NameRecord::claim() const {
  prepare();
  constexpr int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  const int number = ::open(path_.c_str(), flags, S_IRUSR | S_IWUSR);
  if (number < 0 && errno == EEXIST) return false;
  os::Descriptor::checked(number, concat("write ", path_.string()).c_str());
  delete_old_neighbours();
  return true;
}

void NameRecord::spend() const {
  if (is_spent()) return;
  claim();
  // A hole takes no room on a full disk.
  if (::truncate(path_.c_str(), 1) != 0) os::throw_system_error(concat("write ", path_.string()));
}

void NameRecord::withdraw() const {
  ::unlink(path_.c_str());
}

void NameRecord::delete_old_neighbours() const {
  const std::string start = path_.filename().string().substr(0, letters_in_common);
  std::error_code error;
  // The file server's clock, not this host's.
  const fs::file_time_type now = fs::last_write_time(path_, error);
  if (error) return;
  for (fs::directory_iterator entry{path_.parent_path(), error}; entry != fs::directory_iterator{};
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with(start)) continue;
    const fs::file_time_type written = entry->last_write_time(error);
    if (!error && written < now - lifetime) fs::remove(entry->path(), error);
  }
}

}  // namespace relay::bootstrap
