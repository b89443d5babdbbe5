#include "output/staged_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <stdexcept>

#include "output/destination.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;

bool is_link(const fs::path& path) {
  std::error_code unreachable;
  return fs::is_symlink(path, unreachable);
}

fs::path staging_path_for(const fs::path& path) {
  // The name may be as long as a name can be.
  constexpr std::size_t most_kept_bytes = 100;
  std::string name = path.filename().string();
  if (name.size() > most_kept_bytes) name = "relay-kmer";
  return path.parent_path() / fmt::format(".{}.{:08x}.unfinished", name, std::random_device{}());
}

/// Not every folder may be read, and not every file system can sync one.
void sync_folder(const fs::path& folder, const std::string& name) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == EACCES) return;
  if (descriptor < 0) throw_file_error("sync the folder of", name);
  const File file{descriptor, name};
  while (::fsync(descriptor) != 0) {
    if (errno == EINVAL || errno == ENOTSUP || errno == ENOSYS) return;
    if (errno != EINTR) throw_file_error("sync the folder of", name);
  }
}

}  // namespace

StagedFile::StagedFile(const std::string& path, Protection protection, Link link)
    : path_(link == Link::replaced && is_link(path) ? fs::absolute(path) : destination_of(path)),
      staging_path_(staging_path_for(path_)),
      protection_(protection),
      file_(open_staging_file(path)) {}

StagedFile::~StagedFile() {
  if (has_staging_name_) ::unlink(staging_path_.c_str());
}

/// A file without a name vanishes even if its writer is killed. NFS and a few others have none.
File StagedFile::open_staging_file(const std::string& name) {
  refuse_if_protected(path_, name, protection_);
  require_renamable_onto(path_, name);
  // The hidden name may make the path too long, and is not needed until other files are published.
  if (::access(staging_path_.c_str(), F_OK) != 0 && errno == ENAMETOOLONG)
    throw_file_error("create", name);
  const mode_t mode = first_mode_for(path_);
  int descriptor = ::open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, mode);
  if (descriptor < 0) {
    descriptor = ::open(staging_path_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, mode);
    has_staging_name_ = true;
  }
  if (descriptor < 0) throw_file_error("create", name);
  return {descriptor, name};
}

void StagedFile::write_at(std::uint64_t offset, std::string_view bytes) {
  file_.write_at(offset, bytes);
  size_ = std::max(size_, offset + bytes.size());
}

void StagedFile::sync() const {
  inherit_access(file_, path_);
  while (::fsync(file_.descriptor()) != 0) {
    if (errno != EINTR) throw_file_error("write", file_.name());
  }
}

void StagedFile::require_replaceable() const {
  // A rename replaces a link, and not what it leads to.
  if (!is_link(path_)) destination_of(path_);
  refuse_if_protected(path_, file_.name(), protection_);
  require_renamable_onto(path_, file_.name());
}

void StagedFile::publish() {
  require_replaceable();
  if (!has_staging_name_) {
    const std::string handle = fmt::format("/proc/self/fd/{}", file_.descriptor());
    const int result =
        ::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, staging_path_.c_str(), AT_SYMLINK_FOLLOW);
    if (result != 0) throw_file_error("create", file_.name());
    has_staging_name_ = true;
  }
  if (::rename(staging_path_.c_str(), path_.c_str()) != 0) throw_file_error("create", file_.name());
  has_staging_name_ = false;

  // A manifest must not reach the disk before the names that it lists.
  sync_folder(path_.parent_path(), file_.name());
}

}  // namespace kmer
