#include "disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>

namespace relay::sim {
namespace {

namespace fs = std::filesystem;

fs::path path_of(int descriptor) {
  return fs::path{"/proc/self/fd"} / std::to_string(descriptor);
}

std::string read_all(const os::Descriptor& file) {
  std::ostringstream bytes;
  bytes << std::ifstream{path_of(file.number())}.rdbuf();
  return bytes.str();
}

fs::path make_temporary_folder() {
  std::string pattern = fs::temp_directory_path() / "relay-state-sim-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) os::throw_system_error("create " + pattern);
  return pattern;
}

}  // namespace

Disk::Disk() : root_(make_temporary_folder()) {}

Disk::~Disk() {
  fs::remove_all(root_);
}

void Disk::sync(int descriptor) {
  const fs::path path = path_of(descriptor);
  // The folders above hold other runs' files, and are not simulated.
  const bool is_above =
      root_.string().starts_with(fs::read_symlink(path).string()) && !fs::equivalent(path, root_);
  if (!is_above) sync(inodes_.at(track(path)));
}

void Disk::cut_power(int percent_kept, Random& random) {
  const fs::path remains = make_temporary_folder();
  rebuild_folder(inodes_.at(track(root_)), remains, percent_kept, random);
  fs::remove_all(root_);
  fs::rename(remains, root_);
  inodes_.clear();
  sync_all(root_);
}

ino_t Disk::track(const fs::path& path) {
  auto handle = os::Descriptor::checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open a file");
  struct stat status {};
  if (::fstat(handle.number(), &status) != 0) os::throw_system_error("look at " + path.string());
  inodes_.try_emplace(status.st_ino, Inode{std::move(handle), S_ISDIR(status.st_mode)});
  return status.st_ino;
}

Disk::Names Disk::list(const Inode& folder) {
  Names names;
  for (const auto& entry : fs::directory_iterator{path_of(folder.handle.number())}) {
    names.emplace(entry.path().filename(), track(entry.path()));
  }
  return names;
}

void Disk::rebuild_folder(const Inode& folder, const fs::path& place, int percent_kept,
                          Random& random) {
  const auto is_kept = [&] { return random.below(100) < percent_kept; };
  const Names latest = list(folder);
  Names names = folder.synced_names;
  for (const auto& [name, number] : latest) {
    if (!is_kept()) continue;
    std::erase_if(names, [moved = number](const auto& old) { return old.second == moved; });
    names[name] = number;
  }
  std::erase_if(names, [&](const auto& old) {
    return std::ranges::count(latest, old.second, &Names::value_type::second) == 0 && is_kept();
  });

  for (const auto& [name, number] : names) {
    const Inode& inode = inodes_.at(number);
    if (inode.is_folder) {
      fs::create_directory(place / name);
      rebuild_folder(inode, place / name, percent_kept, random);
      continue;
    }
    std::string bytes = read_all(inode.handle);
    if (!is_kept()) {
      // The length may have reached the disk without the bytes.
      const std::size_t length = random.one_in(2) ? bytes.size() : inode.synced_bytes.size();
      bytes = inode.synced_bytes;
      bytes.resize(length);
    }
    std::ofstream{place / name} << bytes;
  }
}

void Disk::sync_all(const fs::path& path) {
  Inode& inode = inodes_.at(track(path));
  sync(inode);
  for (const auto& [name, number] : inode.synced_names) sync_all(path / name);
}

void Disk::sync(Inode& inode) {
  if (inode.is_folder) {
    inode.synced_names = list(inode);
  } else {
    inode.synced_bytes = read_all(inode.handle);
  }
}

}  // namespace relay::sim
