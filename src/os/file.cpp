#include "os/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string>
#include <system_error>

#include "os/descriptor.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

namespace fs = std::filesystem;

/// throw_system_error() would take a full disk for a shortage of shared memory.
[[noreturn]] void fail_to(const char* verb, const fs::path& path) {
  const int code = errno;
  const bool is_full = code == ENOSPC || code == EDQUOT || code == EFBIG;
  const std::string action = concat(verb, " ", path.string());
  if (!is_full) throw_system_error(action);
  throw Error(concat("could not ", action, ": ", std::generic_category().message(code),
                     ". Make room on that disk, or raise its limit"));
}

Descriptor open_path(const fs::path& path, int flags) {
  Descriptor file{::open(path.c_str(), flags | O_CLOEXEC, 0666)};
  if (!file) fail_to("open", path);
  return file;
}

/// Whether this user can have made that folder. Those above it may not even be readable.
bool could_have_made(const fs::path& folder) {
  const fs::path parent = folder.parent_path();
  struct stat own {};
  struct stat above {};
  return parent != folder && ::access(parent.c_str(), R_OK | W_OK) == 0 &&
         ::stat(folder.c_str(), &own) == 0 && ::stat(parent.c_str(), &above) == 0 &&
         own.st_dev == above.st_dev;
}

}  // namespace

void sync_folder(const fs::path& path) {
  const Descriptor folder = open_path(path, O_RDONLY | O_DIRECTORY);
  if (::fsync(folder.number()) != 0) fail_to("sync", path);
}

void make_synced_folders(const fs::path& path) {
  fs::create_directories(path);
  fs::path folder = fs::canonical(path);
  sync_folder(folder);
  while (could_have_made(folder)) {
    folder = folder.parent_path();
    sync_folder(folder);
  }
}

void write_synced_file(const fs::path& path, std::span<const std::string_view> pieces) {
  const Descriptor file = open_path(path, O_WRONLY | O_CREAT | O_EXCL);
  for (std::string_view rest : pieces) {
    while (!rest.empty()) {
      const ssize_t written = ::write(file.number(), rest.data(), rest.size());
      if (written < 0 && errno != EINTR) fail_to("write", path);
      rest.remove_prefix(std::max<ssize_t>(written, 0));
    }
  }
  if (::fsync(file.number()) != 0) fail_to("sync", path);
  sync_folder(path.parent_path());
}

std::size_t read_file(const fs::path& path, std::uint64_t offset, std::span<char> room) {
  const Descriptor file = open_path(path, O_RDONLY);
  std::size_t filled = 0;
  while (filled < room.size()) {
    const ssize_t got = ::pread(file.number(), &room[filled], room.size() - filled,
                                static_cast<off_t>(offset + filled));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) fail_to("read", path);
    filled += std::max<ssize_t>(got, 0);
  }
  return filled;
}

}  // namespace relay::os
