#include "output/destination.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>

namespace kmer {
namespace {

namespace fs = std::filesystem;

constexpr int most_links = 40;
constexpr const char* access_list = "system.posix_acl_access";

[[noreturn]] void throw_not_regular(const std::string& name) {
  throw std::runtime_error(fmt::format(
      "{} is not a regular file. Output must go to files, so that it can appear whole", name));
}

/// Such as /dev/stdout leads to. It stands for an open stream, and not for the name that it shows.
bool is_link_of_the_kernel(const File& link) {
  struct statfs system {};
  return ::fstatfs(link.descriptor(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

/// The kernel's own rule for folders such as /tmp, which it can't apply to a link that is read.
bool may_be_planted(const struct stat& link, const fs::path& folder) {
  struct stat status {};
  if (link.st_uid == ::geteuid()) return false;
  if (::stat(folder.c_str(), &status) != 0) return true;
  constexpr mode_t open_to_all = S_ISVTX | S_IWOTH;
  return (status.st_mode & open_to_all) == open_to_all && status.st_uid != link.st_uid;
}

fs::path target_of(const File& link) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlinkat(link.descriptor(), "", target.data(), target.size());
  if (size < 0) throw_file_error("create", link.name());
  target.resize(size);
  return target;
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

/// Each name is opened once, so what is judged is what is followed, whoever swaps it meanwhile.
fs::path destination_of(const std::string& path) {
  fs::path place = fs::absolute(path);
  for (int links = 0; links <= most_links; ++links) {
    const int descriptor = ::open(place.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (descriptor < 0 && errno != ENOENT) throw_file_error("create", path);
    if (descriptor < 0) return place;
    const File found{descriptor, path};
    struct stat status {};
    if (::fstat(descriptor, &status) != 0) throw_file_error("examine", path);
    if (S_ISREG(status.st_mode)) return place;
    if (!S_ISLNK(status.st_mode) || is_link_of_the_kernel(found)) throw_not_regular(path);
    if (may_be_planted(status, place.parent_path())) {
      throw std::runtime_error(fmt::format(
          "{} leads through another user's link in a folder that is open to all. Use another name",
          path));
    }
    place = place.parent_path() / target_of(found);
  }
  errno = ELOOP;
  throw_file_error("create", path);
}

bool inherit_access(const File& file, const fs::path& older) {
  struct stat wanted {};
  if (::lstat(older.c_str(), &wanted) != 0 || !S_ISREG(wanted.st_mode)) return false;
  const int descriptor = file.descriptor();
  mode_t mode = wanted.st_mode & ACCESSPERMS;
  const bool has_group = ::fchown(descriptor, wanted.st_uid, wanted.st_gid) == 0 ||
                         ::fchown(descriptor, static_cast<uid_t>(-1), wanted.st_gid) == 0;
  // The group's bits would be for other people, who get no more than everyone had.
  if (!has_group || !copy_access_list(file, older)) mode &= ~S_IRWXG | (mode & S_IRWXO) << 3;
  if (::fchmod(descriptor, mode) == 0) return true;

  // Some file systems have one mode for all files.
  const int refusal = errno;
  struct stat own {};
  if (::fstat(descriptor, &own) == 0 && (own.st_mode & ACCESSPERMS & ~wanted.st_mode) == 0)
    return true;
  errno = refusal;
  throw_file_error("keep the mode of", file.name());
}

}  // namespace kmer
