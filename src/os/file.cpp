#include "os/file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string>

#include "os/descriptor.hpp"

namespace relay::os {
namespace {

namespace fs = std::filesystem;

Descriptor open_path(const fs::path& path, int flags) {
  const std::string action = "open " + path.string();
  return Descriptor::checked(::open(path.c_str(), flags | O_CLOEXEC, 0666), action.c_str());
}

}  // namespace

void sync_folder(const fs::path& path) {
  const Descriptor folder = open_path(path, O_RDONLY | O_DIRECTORY);
  if (::fsync(folder.number()) != 0) throw_system_error("sync " + path.string());
}

void make_synced_folders(const fs::path& path) {
  if (fs::exists(path)) return;
  make_synced_folders(path.parent_path());
  fs::create_directory(path);
  sync_folder(path.parent_path());
}

void write_synced_file(const fs::path& path, std::span<const std::string_view> pieces) {
  const Descriptor file = open_path(path, O_WRONLY | O_CREAT | O_EXCL);
  for (std::string_view rest : pieces) {
    while (!rest.empty()) {
      const ssize_t written = ::write(file.number(), rest.data(), rest.size());
      if (written < 0 && errno != EINTR) throw_system_error("write " + path.string());
      rest.remove_prefix(std::max<ssize_t>(written, 0));
    }
  }
  if (::fsync(file.number()) != 0) throw_system_error("sync " + path.string());
  sync_folder(path.parent_path());
}

std::size_t read_file(const fs::path& path, std::uint64_t offset, std::span<char> room) {
  const Descriptor file = open_path(path, O_RDONLY);
  std::size_t filled = 0;
  while (filled < room.size()) {
    const ssize_t got = ::pread(file.number(), &room[filled], room.size() - filled,
                                static_cast<off_t>(offset + filled));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) throw_system_error("read " + path.string());
    filled += std::max<ssize_t>(got, 0);
  }
  return filled;
}

}  // namespace relay::os
