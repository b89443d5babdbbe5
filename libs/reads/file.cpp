#include "reads/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "os/encryption_key.hpp"
#include "reads/host.hpp"

namespace relay::reads {
namespace {

struct stat status_of(const File& file) {
  struct stat status {};
  if (::fstat(file.descriptor(), &status) != 0) throw_file_error("examine", file.name());
  return status;
}

}  // namespace

void throw_file_error(std::string_view action, std::string_view name) {
  const int error = errno;
  const bool is_full = error == ENOSPC || error == EDQUOT || error == EFBIG;
  const std::string message =
      fmt::format("cannot {} {} on {}: {}{}", action, name, host_name(), std::strerror(error),
                  is_full ? ". Make room, or write to another disk" : "");
  if (error == EMFILE || error == ENFILE) throw NoDescriptor(message);
  throw std::runtime_error(message);
}

void throw_changed(std::string_view name, std::string_view host) {
  throw std::runtime_error(fmt::format(
      "{} on {} changed during the run, or a host has misread it. Start again once nothing writes "
      "to it",
      name, host));
}

File File::open_to_read(const std::string& path) {
  // Without O_NONBLOCK, opening a pipe would wait for a writer.
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_file_error("open", path);
  File file{descriptor, path};
  if (!S_ISREG(status_of(file).st_mode)) {
    throw std::runtime_error(path + " is not a regular file. Give the name of one");
  }
  return file;
}

std::string File::temporary_folder(const std::string& purpose) {
  const char* const given = std::getenv("TMPDIR");
  std::string folder = given != nullptr && *given != '\0' ? given : "/tmp";
  struct statfs system {};
  if (os::own_encryption_key() == nullptr || ::statfs(folder.c_str(), &system) != 0) return folder;
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) return folder;
  throw std::runtime_error(
      fmt::format("this job encrypts, but {} would lie unencrypted in {} on {}. Set TMPDIR to a "
                  "folder in memory, such as /dev/shm",
                  purpose, folder, host_name()));
}

File File::temporary(const std::string& purpose) {
  const std::string folder = temporary_folder(purpose);
  const std::string name = fmt::format("{} in {} (TMPDIR)", purpose, folder);
  std::string path = folder + "/relay-kmer.XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) throw_file_error("create", name);
  ::unlink(path.c_str());
  return {descriptor, name};
}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)),
      name_(std::move(other.name_)),
      pinned_(std::move(other.pinned_)) {}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

std::uint64_t File::size() const {
  return status_of(*this).st_size;
}

FileVersion File::version() const {
  return FileVersion{status_of(*this)};
}

void File::pin_to(std::shared_ptr<const PinnedContent> content) {
  pinned_ = std::move(content);
  require_pinned_version();
}

File File::duplicate() const {
  const int descriptor = ::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) throw_file_error("open", name_);
  return {descriptor, name_};
}

void File::require_pinned_version() const {
  if (pinned_ && !version().may_be_unchanged_since(pinned_->version)) throw_changed(name_);
}

std::size_t File::read_at(std::uint64_t offset, std::span<char> room) const {
  if (!pinned_ || pinned_->digests.empty()) return read_unchecked(offset, room);
  std::size_t filled = 0;
  while (filled < room.size() && offset + filled < pinned_->version.bytes()) {
    const std::uint64_t at = offset + filled;
    const auto rest = checked_block(at / pinned_->block_bytes).subspan(at % pinned_->block_bytes);
    const std::size_t bytes = std::min(rest.size(), room.size() - filled);
    std::memcpy(&room[filled], rest.data(), bytes);
    filled += bytes;
  }
  return filled;
}

std::span<const char> File::checked_block(std::uint64_t number) const {
  if (block_number_ == number) return block_;
  block_number_.reset();
  const std::uint64_t begin = number * pinned_->block_bytes;
  block_.resize(std::min(pinned_->block_bytes, pinned_->version.bytes() - begin));
  if (read_unchecked(begin, block_) != block_.size() ||
      digest_of_block(block_) != pinned_->digests[number]) {
    throw_changed(name_);
  }
  block_number_ = number;
  return block_;
}

std::size_t File::read_unchecked(std::uint64_t offset, std::span<char> room) const {
  std::size_t filled = 0;
  while (filled < room.size()) {
    const ssize_t got = ::pread(descriptor_, room.data() + filled, room.size() - filled,
                                static_cast<off_t>(offset + filled));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) throw_file_error("read", name_);
    if (got > 0) filled += got;
  }
  require_pinned_version();
  return filled;
}

void File::write_at(std::uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t put =
        ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (put < 0 && errno == EINTR) continue;
    if (put < 0) throw_file_error("write", name_);
    bytes.remove_prefix(put);
    offset += put;
  }
}

}  // namespace relay::reads
