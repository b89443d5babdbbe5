#include "system/control_groups.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>

namespace kmer {
namespace {

namespace fs = std::filesystem;

/// Relative to the root of all groups. The lines are NUMBER:CONTROLLER,CONTROLLER:/PATH.
fs::path own_group(std::string_view controller) {
  std::ifstream file{"/proc/self/cgroup"};
  std::string number;
  std::string controllers;
  std::string path;
  while (std::getline(file, number, ':') && std::getline(file, controllers, ':') &&
         std::getline(file, path)) {
    const std::string listed = fmt::format(",{},", controllers);
    if (listed.find(fmt::format(",{},", controller)) == std::string::npos) continue;
    return fs::path{path}.relative_path();
  }
  return {};
}

}  // namespace

std::vector<fs::path> control_groups(std::string_view controller) {
  const fs::path root = fs::path{"/sys/fs/cgroup"} / controller;
  std::vector<fs::path> folders;
  for (fs::path group = own_group(controller);; group = group.parent_path()) {
    folders.push_back(root / group);
    if (group.empty()) return folders;
  }
}

std::optional<int> cpu_quota() {
  std::optional<int> least;
  std::int64_t quota = 0;
  std::int64_t period = 0;
  const auto note = [&] {
    if (quota <= 0 || period <= 0) return;
    const auto cores = static_cast<int>((quota + period - 1) / period);
    least = std::min(cores, least.value_or(cores));
  };
  for (const fs::path& group : control_groups("")) {
    if (std::ifstream{group / "cpu.max"} >> quota >> period) note();
  }
  for (const fs::path& group : control_groups("cpu")) {
    if (std::ifstream{group / "cpu.cfs_quota_us"} >> quota &&
        std::ifstream{group / "cpu.cfs_period_us"} >> period) {
      note();
    }
  }
  return least;
}

}  // namespace kmer
