#include "output/writer_notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>

#include "libraries.hpp"
#include "reads/file.hpp"

namespace kmer {

namespace fs = std::filesystem;

namespace {

/// It need not be readable. A link that someone has put in its place is not followed.
void change_mode_of_folder(const fs::path& path, mode_t mode) {
  const File folder{::open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), path};
  if (folder.descriptor() >= 0)
    ::chmod(fmt::format("/proc/self/fd/{}", folder.descriptor()).c_str(), mode);
}

}  // namespace

bool may_hide_writers(const fs::path& folder) {
  if (::faccessat(AT_FDCWD, folder.c_str(), R_OK, AT_EACCESS) != 0) return true;
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) return true;
  const mode_t writers = status.st_mode & (S_IWUSR | S_IWGRP | S_IWOTH);
  const mode_t readers = writers << 1;
  return (status.st_mode & readers) != readers ||
         ::getxattr(folder.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

std::vector<std::string> WriterNotes::tags() const {
  std::vector<std::string> found;
  std::error_code error;
  for (fs::directory_iterator entry{folder_, error}; !error && entry != fs::directory_iterator{};
       entry.increment(error)) {
    found.push_back(entry->path().filename());
  }
  errno = error.value();
  if (error && errno != ENOENT && !is_closed_and_now_gone())
    throw_file_error("read", folder_.string());
  return found;
}

/// Another writer may remove the folder for as long as it is empty.
void WriterNotes::add(const std::string& tag) const {
  constexpr mode_t open_to_all = S_ISVTX | ACCESSPERMS;
  constexpr int most_tries = 100;
  for (int tries = 0; tries < most_tries; ++tries) {
    const bool is_new = ::mkdir(folder_.c_str(), open_to_all) == 0;
    if (!is_new && errno != EEXIST) break;
    // The umask must not shut out other users who may write the output, nor this one.
    if (is_new) change_mode_of_folder(folder_, open_to_all);
    const File folder{open_folder(), folder_};
    if (folder.descriptor() >= 0) {
      if (is_new) ::fchmod(folder.descriptor(), open_to_all);  // In case there is no /proc.
      const File note{
          ::openat(folder.descriptor(), tag.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600),
          tag};
      if (note.descriptor() >= 0) return;
    }
    if (errno != ENOENT && errno != ESTALE && !is_closed_and_now_gone()) break;
  }
  throw_file_error("write to", folder_.string());
}

void WriterNotes::remove(const std::string& tag) const noexcept {
  const int folder = open_folder();
  if (folder < 0) return;
  ::unlinkat(folder, tag.c_str(), 0);
  ::close(folder);
  ::rmdir(folder_.c_str());
}

/// Its maker may have been killed before it set the mode. It then has no note, and so can go.
bool WriterNotes::is_closed_and_now_gone() const {
  if (errno != EACCES) return false;
  if (::rmdir(folder_.c_str()) == 0 || errno == ENOENT) return true;
  errno = EACCES;
  return false;
}

int WriterNotes::open_folder() const {
  return ::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

}  // namespace kmer
