#include "os/file.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string>
#include <system_error>

#include "os/descriptor.hpp"
#include "os/file_cipher.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_to(const char* verb, const fs::path& path) {
  throw_system_error(concat(verb, " ", path.string()));
}

/// On a network file system, a signal with a handler can interrupt any call.
int uninterrupted(auto call) {
  while (true) {
    const int result = call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

/// Whatever the umask, nobody else may read or change what is made here.
constexpr mode_t file_mode = S_IRUSR | S_IWUSR;
constexpr mode_t folder_mode = S_IRWXU;

/// Believes that the path is missing only if it hears so twice.
int with_a_second_look(const fs::path& path, auto call) {
  const int result = uninterrupted(call);
  if (result >= 0 || errno != ENOENT) return result;
  forget_missing_name(path);
  return uninterrupted(call);
}

Descriptor try_open(const fs::path& path, int flags) {
  return Descriptor{
      with_a_second_look(path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, file_mode); })};
}

Descriptor open_path(const fs::path& path, int flags) {
  Descriptor file = try_open(path, flags);
  if (!file) fail_to("open", path);
  return file;
}

void sync(const Descriptor& file, const fs::path& path) {
  if (uninterrupted([&] { return ::fsync(file.number()); }) != 0) fail_to("sync", path);
}

struct stat status_of(const Descriptor& file, const fs::path& path) {
  struct stat status {};
  if (uninterrupted([&] { return ::fstat(file.number(), &status); }) != 0) fail_to("look at", path);
  return status;
}

/// Some file systems give this user's files to another, as NFS does with root's. Only a new file
/// shows to whom.
bool is_owner_of_new_files(uid_t owner, const fs::path& folder) {
  std::string name = folder / ".relay-XXXXXX";
  const Descriptor file{::mkostemp(name.data(), O_CLOEXEC)};
  if (!file) return false;
  ::unlink(name.c_str());
  return status_of(file, name).st_uid == owner;
}

void require_owner(uid_t owner, const fs::path& path) {
  if (owner == ::geteuid() || is_owner_of_new_files(owner, path.parent_path())) return;
  throw Error(concat(path.string(), " belongs to another user, number ", owner,
                     ". Use a directory of your own, or a copy of this one if you trust it"));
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

/// As squashfs and erofs are, where nothing waits to be written. A disk that an error has made
/// read-only says EROFS or EIO instead, and may show names that it will lose.
bool is_read_only_without_sync(const fs::path& path) {
  const Descriptor folder = open_path(path, O_RDONLY | O_DIRECTORY);
  struct statvfs status {};
  if (uninterrupted([&] { return ::fstatvfs(folder.number(), &status); }) != 0 ||
      (status.f_flag & ST_RDONLY) == 0)
    return false;
  if (uninterrupted([&] { return ::fsync(folder.number()); }) == 0) return false;
  // A second sync may not report the same error again.
  if (errno != EINVAL) fail_to("sync", path);
  return true;
}

void write_all(const Descriptor& file, const fs::path& path, std::span<const std::byte> rest) {
  while (!rest.empty()) {
    const ssize_t written = ::write(file.number(), rest.data(), rest.size());
    if (written < 0 && errno != EINTR) fail_to("write", path);
    rest = rest.subspan(std::max<ssize_t>(written, 0));
  }
}

std::size_t read_at(const Descriptor& file, const fs::path& path, std::uint64_t offset,
                    std::span<std::byte> room) {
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

void require_done(Decryption outcome, const fs::path& path) {
  const auto refuse = [&](const char* why) { throw Error(concat(path.string(), why)); };
  switch (outcome) {
    case Decryption::done:
      return;
    case Decryption::not_encrypted:
      return refuse(
          " is not encrypted, or is damaged. A process that has a key believes only encrypted "
          "files. Go on without --key-file and RELAY_KEY_FILE, or use another directory");
    case Decryption::other_key:
      return refuse(
          " was encrypted with another key, or is damaged. Give the key that it was written with, "
          "in --key-file or RELAY_KEY_FILE");
    case Decryption::altered:
      return refuse(
          " is damaged, cut short or altered, and does not decrypt. Put the right file back, or "
          "empty the directory to start afresh");
  }
}

}  // namespace

void forget_missing_name(const fs::path& path) {
  // Opening a folder makes the client check what it remembers of the names in it.
  for (fs::path folder = "." / path; folder.has_relative_path();) {
    folder = folder.parent_path();
    if (Descriptor{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}) return;
  }
}

void sync_folder(const fs::path& path) {
  sync(open_path(path, O_RDONLY | O_DIRECTORY), path);
}

void make_folder(const fs::path& path) {
  const int result = uninterrupted([&] { return ::mkdir(path.c_str(), folder_mode); });
  if (result != 0 && errno != EEXIST) fail_to("make", path);
  require_own(path);
}

std::vector<std::string> list_folder(const fs::path& path) {
  DIR* opened = nullptr;
  with_a_second_look(path, [&] { return (opened = ::opendir(path.c_str())) == nullptr ? -1 : 0; });
  if (opened == nullptr && errno == ENOENT) return {};
  if (opened == nullptr) fail_to("open", path);
  const std::unique_ptr<DIR, int (*)(DIR*)> folder{opened, ::closedir};
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    if (const dirent* const entry = ::readdir(folder.get())) {
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
    } else if (errno == 0) {
      return names;
    } else if (errno != EINTR) {
      fail_to("read", path);
    }
  }
}

bool try_rename(const fs::path& from, const fs::path& to) {
  if (uninterrupted([&] { return ::rename(from.c_str(), to.c_str()); }) == 0) return true;
  if (errno != ENOENT && errno != ENOTEMPTY && errno != EEXIST) fail_to("rename", from);
  return false;
}

bool try_link(const fs::path& from, const fs::path& to) {
  return uninterrupted([&] { return ::link(from.c_str(), to.c_str()); }) == 0;
}

void require_own(const fs::path& path) {
  struct stat status {};
  if (uninterrupted([&] { return ::lstat(path.c_str(), &status); }) == 0) {
    require_owner(status.st_uid, path);
  } else if (errno != ENOENT) {
    fail_to("look at", path);
  }
}

void require_own_if_known(const fs::path& path) {
  struct stat status {};
  if (uninterrupted([&] { return ::lstat(path.c_str(), &status); }) != 0) return;
  require_owner(status.st_uid, path);
}

bool is_read_only(const fs::path& path) {
  const auto ask = [&] { return ::faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS); };
  return uninterrupted(ask) != 0 && (errno == EACCES || errno == EROFS || errno == EPERM);
}

std::optional<std::uint64_t> size_of_file(const fs::path& path) {
  // Opening it makes a network file system ask its server.
  const Descriptor file = try_open(path, O_RDONLY | O_NONBLOCK);
  if (!file && (errno == ENOENT || errno == ESTALE)) return std::nullopt;
  if (!file) fail_to("open", path);
  const std::uint64_t size = status_of(file, path).st_size;
  return own_encryption_key() != nullptr ? decrypted_size(size) : size;
}

void make_synced_folders(const fs::path& path) {
  forget_missing_name(path);
  fs::create_directories(path);
  fs::path folder = fs::canonical(path);
  if (is_read_only_without_sync(folder)) return;
  sync_folder(folder);
  while (could_have_made(folder)) {
    folder = folder.parent_path();
    sync_folder(folder);
  }
}

void write_synced_file(const fs::path& path, std::span<const std::string_view> pieces) {
  std::uint64_t bytes = 0;
  for (const std::string_view piece : pieces) bytes += piece.size();
  const EncryptionKey* const key = own_encryption_key();
  if (key != nullptr) bytes = encrypted_size(bytes);
  // A write past this limit would end the process with SIGXFSZ.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur) {
    errno = EFBIG;
    fail_to("write", path);
  }
  const Descriptor file = open_path(path, O_WRONLY | O_CREAT | O_EXCL);
  const auto write = [&](std::span<const std::byte> part) { write_all(file, path, part); };
  if (key != nullptr) {
    encrypt_file(*key, pieces, write);
  } else {
    for (const std::string_view piece : pieces) write(std::as_bytes(std::span{piece}));
  }
  sync(file, path);
  sync_folder(path.parent_path());
}

std::size_t read_own_file(const fs::path& path, std::uint64_t offset, std::span<char> room) {
  const Descriptor file = open_path(path, O_RDONLY | O_NONBLOCK);
  const struct stat status = status_of(file, path);
  require_owner(status.st_uid, path);
  const EncryptionKey* const key = own_encryption_key();
  if (key == nullptr) return read_at(file, path, offset, std::as_writable_bytes(room));

  const StoredBytes stored{static_cast<std::uint64_t>(status.st_size),
                           [&](std::uint64_t start, std::span<std::byte> part) {
                             return read_at(file, path, start, part) == part.size();
                           }};
  const std::uint64_t size = decrypted_size(stored.size);
  offset = std::min(offset, size);
  room = room.first(std::min<std::uint64_t>(room.size(), size - offset));
  require_done(decrypt_file(*key, stored, offset, std::as_writable_bytes(room)), path);
  return room.size();
}

void refuse_if_key_is_missing(const fs::path& path) {
  if (own_encryption_key() != nullptr) return;
  const Descriptor file = try_open(path, O_RDONLY | O_NONBLOCK);
  std::array<char, mark_of_encrypted_file.size()> mark{};
  if (!file || ::pread(file.number(), mark.data(), mark.size(), 0) < 0 ||
      !std::ranges::equal(mark, mark_of_encrypted_file)) {
    return;
  }
  throw Error(concat(path.string(),
                     " is encrypted. Give the key that it was written with, in --key-file or "
                     "RELAY_KEY_FILE. A job takes its key as it joins"));
}

}  // namespace relay::os
