#include "output/destination.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <stdexcept>

#include "output_path.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;

using relay::cli::may_be_planted;

constexpr const char* access_list = "system.posix_acl_access";

[[noreturn]] void throw_not_regular(const std::string& name) {
  throw std::runtime_error(
      fmt::format("{} is not a regular file. Name a file, or - for standard output", name));
}

/// For when the group's bits would be for other people, who get no more than everyone had.
mode_t for_another_group(mode_t mode) {
  return mode & ACCESSPERMS & (~S_IRWXG | (mode & S_IRWXO) << 3);
}

/// Empty if it can't be told. A device's number would not tell two mounts of one disk apart.
std::string mount_of(const fs::path& place, int flags) {
  const File file{::open(place.c_str(), O_PATH | O_CLOEXEC | flags), place};
  std::ifstream facts{fmt::format("/proc/self/fdinfo/{}", file.descriptor())};
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("mnt_id:")) return line;
  }
  return {};
}

bool may_act_as_any_owner() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return ::syscall(SYS_capget, &header, sets.data()) != 0 ||
         (sets[0].effective & 1U << CAP_FOWNER) != 0;
}

/// False if the file may be left with another list than that of `older`.
bool copy_access_list(const File& file, const fs::path& older) {
  std::string list(XATTR_SIZE_MAX, '\0');
  const auto has_none = [] { return errno == ENODATA || errno == ENOTSUP; };
  const ssize_t size = ::lgetxattr(older.c_str(), access_list, list.data(), list.size());
  if (size >= 0) return ::fsetxattr(file.descriptor(), access_list, list.data(), size, 0) == 0;
  return has_none() && (::fremovexattr(file.descriptor(), access_list) == 0 || has_none());
}

}  // namespace

fs::path destination_of(const std::string& path) {
  fs::path place = relay::cli::follow_output_links(path);
  struct stat status {};
  const bool exists = ::lstat(place.c_str(), &status) == 0;
  if (!exists && errno != ENOENT) throw_file_error("create", path);
  if (exists && !S_ISREG(status.st_mode)) throw_not_regular(path);
  return place;
}

bool is_kept_by_sticky_folder(const fs::path& place) {
  struct stat file {};
  struct stat folder {};
  if (::lstat(place.c_str(), &file) != 0 || ::stat(place.parent_path().c_str(), &folder) != 0)
    return false;
  const bool is_own = file.st_uid == ::geteuid() || folder.st_uid == ::geteuid();
  return (folder.st_mode & S_ISVTX) != 0 && !is_own && !may_act_as_any_owner();
}

void require_renamable_onto(const fs::path& place, const std::string& name) {
  struct stat older {};
  if (::lstat(place.c_str(), &older) != 0) return;
  const auto refuse = [&name](std::string_view reason) {
    throw std::runtime_error(
        fmt::format("{} is {}, so it can't be replaced. Use another name", name, reason));
  };
  const std::string mount = mount_of(place, O_NOFOLLOW);
  const std::string mount_of_folder = mount_of(place.parent_path(), O_DIRECTORY);
  if (!mount.empty() && !mount_of_folder.empty() && mount != mount_of_folder)
    refuse("a mounted file");
  if (is_kept_by_sticky_folder(place)) refuse("another user's file in a sticky folder");
}

mode_t first_mode_for(const fs::path& older) {
  struct stat status {};
  if (::lstat(older.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return 0666;
  return may_be_planted(status, older) ? 0600 | (0666 & for_another_group(status.st_mode)) : 0600;
}

bool inherit_access(const File& file, const fs::path& older) {
  struct stat wanted {};
  if (::lstat(older.c_str(), &wanted) != 0 || !S_ISREG(wanted.st_mode)) return false;
  const int descriptor = file.descriptor();
  struct stat own {};
  if (::fstat(descriptor, &own) != 0) throw_file_error("examine", file.name());
  mode_t mode = wanted.st_mode & ACCESSPERMS;
  if (may_be_planted(wanted, older)) {
    mode = own.st_mode & (S_IRWXU | for_another_group(mode));
  } else {
    const bool has_group = ::fchown(descriptor, wanted.st_uid, wanted.st_gid) == 0 ||
                           ::fchown(descriptor, static_cast<uid_t>(-1), wanted.st_gid) == 0;
    if (!has_group || !copy_access_list(file, older)) mode = for_another_group(mode);
  }
  if (::fchmod(descriptor, mode) == 0) return true;

  // Some file systems have one mode for all files.
  const int refusal = errno;
  if (::fstat(descriptor, &own) == 0 && (own.st_mode & ACCESSPERMS & ~wanted.st_mode) == 0)
    return true;
  errno = refusal;
  throw_file_error("keep the mode of", file.name());
}

}  // namespace kmer
