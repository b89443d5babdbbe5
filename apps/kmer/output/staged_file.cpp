#include "output/staged_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <stdexcept>

namespace kmer {
namespace {

namespace fs = std::filesystem;

/// Follows links, so that publishing replaces the file and not a link to it.
fs::path resolve(const std::string& path) {
  std::error_code unreadable;
  const fs::file_status status = fs::status(path, unreadable);
  if (!fs::exists(status)) return fs::absolute(path);
  if (fs::is_regular_file(status)) return fs::canonical(path);
  throw std::runtime_error(fmt::format(
      "{} is not a regular file. Output must go to files, so that it can appear whole", path));
}

fs::path staging_path_for(const fs::path& path) {
  return path.parent_path() /
         fmt::format(".{}.{:08x}.unfinished", path.filename().string(), std::random_device{}());
}

}  // namespace

StagedFile::StagedFile(const std::string& path, Protection protection)
    : path_(resolve(path)),
      staging_path_(staging_path_for(path_)),
      protection_(protection),
      file_(open_staging_file(path)) {}

StagedFile::~StagedFile() {
  if (has_staging_name_) ::unlink(staging_path_.c_str());
}

/// A file without a name vanishes even if its writer is killed. NFS and a few others have none.
File StagedFile::open_staging_file(const std::string& name) {
  refuse_if_protected(name, protection_);
  constexpr mode_t mode = 0666;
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
  if (::fsync(file_.descriptor()) != 0) throw_file_error("write", file_.name());
}

void StagedFile::publish() {
  refuse_if_protected(file_.name(), protection_);
  if (!has_staging_name_) {
    const std::string handle = fmt::format("/proc/self/fd/{}", file_.descriptor());
    const int result =
        ::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, staging_path_.c_str(), AT_SYMLINK_FOLLOW);
    if (result != 0) throw_file_error("create", file_.name());
    has_staging_name_ = true;
  }
  if (::rename(staging_path_.c_str(), path_.c_str()) != 0) throw_file_error("create", file_.name());
  has_staging_name_ = false;

  // A manifest must not reach the disk before the names that it lists. Not every file system can
  // sync a directory, so a refusal is no error.
  const File directory{::open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC), file_.name()};
  ::fsync(directory.descriptor());
}

}  // namespace kmer
