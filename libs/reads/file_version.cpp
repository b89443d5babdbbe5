#include "reads/file_version.hpp"

#include <fmt/format.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <random>

namespace relay::reads {
namespace {

/// NFS, Lustre, GPFS, BeeGFS, CephFS, PanFS and WekaFS, whose servers give the inodes and times.
constexpr std::array<std::uint32_t, 7> shared_file_systems{
    0x6969, 0x0bd00bd0, 0x47504653, 0x19830326, 0x00c36400, 0xaad7aaea, 0x18031977};

std::uint64_t nanoseconds_of(const timespec& time) {
  return static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

/// A device's number means something only to one running kernel.
std::string name_of_kernel() {
  std::string name;
  if (std::ifstream{"/proc/sys/kernel/random/boot_id"} >> name) return name;
  return std::to_string(std::random_device{}());
}

std::uint32_t file_system_of(int descriptor) {
  struct statfs system {};
  return ::fstatfs(descriptor, &system) == 0 ? std::uint32_t(system.f_type) : 0;
}

bool is_shared(std::uint32_t file_system) {
  return std::ranges::count(shared_file_systems, file_system) > 0;
}

}  // namespace

FileVersion::FileVersion(const struct stat& status)
    : device_(status.st_dev),
      inode_(status.st_ino),
      bytes_(status.st_size),
      modified_ns_(nanoseconds_of(status.st_mtim)),
      changed_ns_(nanoseconds_of(status.st_ctim)) {}

std::optional<FileVersion> FileVersion::at(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileVersion{status};
}

bool FileVersion::is_same_file(const FileVersion& other) const {
  const bool is_alike = bytes_ == other.bytes_ && has_times_of(other);
  return inode_ == other.inode_ && (device_ == other.device_ || is_alike);
}

bool FileVersion::may_be_unchanged_since(const FileVersion& earlier) const {
  return is_same_file(earlier) && bytes_ == earlier.bytes_;
}

std::string FileVersion::name_for_all_hosts(int descriptor) const {
  const std::uint32_t type = file_system_of(descriptor);
  const std::string place =
      is_shared(type) ? std::to_string(type) : fmt::format("{} {}", name_of_kernel(), device_);
  return fmt::format("{} {} {} {} {}", place, inode_, bytes_, modified_ns_, changed_ns_);
}

}  // namespace relay::reads
