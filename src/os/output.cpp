#include "os/output.hpp"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <string>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

namespace fs = std::filesystem;

constexpr int most_links = 40;

bool is_link_of_the_kernel(const Descriptor& link) {
  struct statfs system {};
  return ::fstatfs(link.number(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

Descriptor open_name(const fs::path& place) {
  return Descriptor{::open(place.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)};
}

fs::path target_of(const Descriptor& link, const fs::path& place) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlinkat(link.number(), "", target.data(), target.size());
  if (size < 0) throw_system_error(concat("read the link ", place.string()));
  target.resize(size);
  return target;
}

/// With "/" or "/." behind a link's name, the kernel would follow it unseen.
fs::path bare_name_of(fs::path place) {
  while (place.has_relative_path() && (place.filename().empty() || place.filename() == "."))
    place = place.parent_path();
  return place;
}

[[noreturn]] void refuse(const fs::path& path, const char* how) {
  throw Error(concat(path.string(), how, " in a folder that is open to all. Use another name"));
}

/// Each name is opened once, so what is judged is what is followed, whoever swaps it meanwhile.
/// The links on the way to it are only judged. `links` have led to `place` from the user's `path`.
fs::path follow(fs::path place, int links, const fs::path& path) {
  for (; links <= most_links; ++links) {
    const fs::path name = bare_name_of(place);
    if (name.has_relative_path()) follow(name.parent_path(), links, path);
    const Descriptor found = open_name(name);
    struct stat status {};
    if (!found || ::fstat(found.number(), &status) != 0 || !S_ISLNK(status.st_mode) ||
        is_link_of_the_kernel(found))
      return place;
    if (may_be_planted(status, name)) refuse(path, " leads through another user's link");
    const bool names_a_folder = name != place;
    place = name.parent_path() / target_of(found, name);
    if (names_a_folder) place /= "";
  }
  errno = ELOOP;
  throw_system_error(concat("create ", path.string()));
}

}  // namespace

bool may_be_planted(const struct stat& found, const fs::path& place) {
  struct stat folder {};
  if (found.st_uid == ::geteuid()) return false;
  if (::stat(fs::absolute(place).parent_path().c_str(), &folder) != 0) return true;
  const mode_t writers = S_ISLNK(found.st_mode) ? S_IWOTH : S_IWOTH | S_IWGRP;
  return (folder.st_mode & S_ISVTX) != 0 && (folder.st_mode & writers) != 0 &&
         folder.st_uid != found.st_uid;
}

fs::path follow_output_links(const fs::path& path) {
  return follow(fs::absolute(path), 0, path);
}

fs::path place_of_output(const fs::path& path) {
  fs::path place = follow_output_links(path);
  const fs::path name = bare_name_of(place);
  struct stat status {};
  if (::lstat(name.c_str(), &status) == 0 && may_be_planted(status, name))
    refuse(path, " is another user's,");
  return place;
}

Descriptor open_output(const fs::path& path, int flags) {
  const fs::path place = place_of_output(path);
  if (!is_link_of_the_kernel(open_name(place))) flags |= O_NOFOLLOW;
  return Descriptor{::open(place.c_str(), flags | O_WRONLY | O_CLOEXEC, DEFFILEMODE)};
}

void write_text(const Descriptor& file, std::string_view text, const fs::path& path) {
  while (!text.empty()) {
    const ssize_t put = ::write(file.number(), text.data(), text.size());
    if (put < 0 && errno != EINTR) throw_system_error(concat("write ", path.string()));
    if (put > 0) text.remove_prefix(put);
  }
}

void write_output(const fs::path& path, std::string_view text) {
  Descriptor file = open_output(path, O_CREAT | O_TRUNC);
  if (file) write_text(file, text, path);
  // NFS tells of a full disk only at the end.
  if (!file || ::close(file.release()) != 0) throw_system_error(concat("write ", path.string()));
}

}  // namespace relay::os
