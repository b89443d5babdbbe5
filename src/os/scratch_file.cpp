#include "os/scratch_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

#include "os/environment.hpp"
#include "os/file_cipher.hpp"

namespace relay::os {
namespace {

DiskUse use_of(const struct statfs& system) {
  const auto block_bytes = static_cast<std::uint64_t>(system.f_frsize);
  return {.used_bytes = (system.f_blocks - system.f_bfree) * block_bytes,
          .free_bytes = system.f_bavail * block_bytes};
}

std::unique_ptr<ScratchFile> try_make_in(const std::string& folder) {
  struct statfs system {};
  if (::statfs(folder.c_str(), &system) != 0) return nullptr;
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) return nullptr;
  if (!use_of(system).can_spare(1)) return nullptr;
  // Many file systems lack O_TMPFILE.
  std::string path = folder + "/relay-scratch-XXXXXX";
  Descriptor file{::mkostemp(path.data(), O_CLOEXEC)};
  if (!file || ::unlink(path.c_str()) != 0) return nullptr;
  file.withhold_from_children();
  return std::make_unique<ScratchFile>(std::move(file));
}

}  // namespace

std::unique_ptr<ScratchFile> ScratchFile::try_make() {
  if (const auto folder = text_from_environment("TMPDIR")) return try_make_in(*folder);
  if (auto file = try_make_in("/tmp")) return file;
  return try_make_in("/var/tmp");
}

bool ScratchFile::has_room_for(std::size_t bytes) const {
  // A write past this limit would end the process with SIGXFSZ.
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) != 0 || size_ + bytes > limit.rlim_cur) return false;
  struct statfs system {};
  return ::fstatfs(file_.number(), &system) == 0 && use_of(system).can_spare(bytes);
}

std::optional<std::uint64_t> ScratchFile::try_append(std::span<const std::byte> bytes) {
  const EncryptionKey* const key = own_encryption_key();
  if (!has_room_for(key != nullptr ? encrypted_size(bytes.size()) : bytes.size()))
    return std::nullopt;
  std::uint64_t end = size_;
  bool has_failed = false;
  const auto write = [&](std::span<const std::byte> part) {
    has_failed = has_failed || !try_write(end, part);
    end += part.size();
  };
  if (key != nullptr) {
    const std::string_view piece{reinterpret_cast<const char*>(bytes.data()), bytes.size()};
    encrypt_file(*key, {&piece, 1}, write);
  } else {
    write(bytes);
  }
  if (has_failed) return std::nullopt;
  return std::exchange(size_, end);
}

bool ScratchFile::try_write(std::uint64_t offset, std::span<const std::byte> bytes) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pwrite(file_.number(), bytes.data() + done, bytes.size() - done,
                                   static_cast<off_t>(offset + done));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

void ScratchFile::take(std::uint64_t offset, std::span<std::byte> room) {
  std::uint64_t stored_bytes = room.size();
  if (const EncryptionKey* const key = own_encryption_key()) {
    stored_bytes = encrypted_size(room.size());
    const StoredBytes stored{stored_bytes, [&](std::uint64_t start, std::span<std::byte> part) {
                               read(offset + start, part);
                               return true;
                             }};
    if (decrypt_file(*key, stored, 0, room) != Decryption::done)
      throw Error("a scratch file came back damaged or altered. Check TMPDIR");
  } else {
    read(offset, room);
  }
  // Where this fails, the room comes back with the file's end.
  ::fallocate(file_.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(offset), static_cast<off_t>(stored_bytes));
}

void ScratchFile::read(std::uint64_t offset, std::span<std::byte> room) {
  for (std::size_t done = 0; done < room.size();) {
    const ssize_t count = ::pread(file_.number(), room.data() + done, room.size() - done,
                                  static_cast<off_t>(offset + done));
    if (count < 0 && errno == EINTR) continue;
    if (count == 0) errno = EIO;
    if (count <= 0) throw_system_error("read a scratch file back");
    done += count;
  }
}

}  // namespace relay::os
