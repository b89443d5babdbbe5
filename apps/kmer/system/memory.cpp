#include "system/memory.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <stdexcept>

#include "libraries.hpp"
#include "reads/host.hpp"
#include "reads/kernel_figures.hpp"
#include "system/control_groups.hpp"

namespace kmer {

/// Where a control group keeps one of its limits on memory, and what counts against it.
struct GroupLayout {
  std::string_view controller;
  const char* limit_file;
  /// In memory.stat: what the kernel can't take back without killing.
  std::array<const char*, 2> used_keys;
};

namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kib = 1024;
constexpr std::uint64_t mib = 1024 * kib;
constexpr std::uint64_t gib = 1024 * mib;

std::uint64_t status_bytes(std::string_view key) {
  return read_figure("/proc/self/status", key).value_or(0) * kib;
}

std::optional<std::uint64_t> share_of_pools_kib() {
  if (const auto share = read_figure("/proc/self/smaps_rollup", "Pss_Shmem:")) return share;
  // That figure came with Linux 5.3.
  std::optional<std::uint64_t> share;
  std::ifstream file{"/proc/self/smaps"};
  bool is_pool = false;
  for (std::string line; std::getline(file, line);) {
    // A mapping's heading begins with a range of addresses, and its figures with a label.
    if (line.find('-') < line.find(' ')) is_pool = line.find("/memfd:") != std::string::npos;
    if (is_pool && line.starts_with("Pss:"))
      share = share.value_or(0) + std::stoull(line.substr(4));
  }
  return share;
}

constexpr std::array<GroupLayout, 3> group_layouts{{
    {"memory", "memory.limit_in_bytes", {"total_rss", "total_shmem"}},
    {"", "memory.max", {"anon", "shmem"}},
    // Beyond this one the kernel kills nothing, but slows the group almost to a halt.
    {"", "memory.high", {"anon", "shmem"}},
}};

constexpr std::string_view advice = "Allow more, or spread the job over more hosts";

/// The reserve covers what the processes of a host may take between two checks.
std::uint64_t without_reserve(std::uint64_t total_bytes) {
  return total_bytes - std::min(total_bytes / 16, 2 * gib);
}

std::string describe_use(std::string_view holder, std::uint64_t used_bytes,
                         std::uint64_t total_bytes) {
  return fmt::format("{} has used {} of {}", holder, describe_bytes(used_bytes),
                     describe_bytes(total_bytes));
}

}  // namespace

std::string describe_bytes(std::uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  if (bytes >= gib) return fmt::format("{:.1f} GiB", amount / gib);
  if (bytes >= mib) return fmt::format("{:.1f} MiB", amount / mib);
  if (bytes >= kib) return fmt::format("{:.1f} KiB", amount / kib);
  return fmt::format("{} bytes", bytes);
}

std::string out_of_memory(const std::string& cause) {
  return fmt::format("too little memory on {}: {}. {}", host_name(), cause, advice);
}

std::string with_advice(const std::string& cause) {
  return fmt::format("{}. {}", cause, advice);
}

std::string need_beyond(std::uint64_t limit_bytes) {
  return fmt::format("a process needs more than the {} of --max-memory",
                     describe_bytes(limit_bytes));
}

void return_freed_memory() {
#ifdef __GLIBC__
  ::mallopt(M_MMAP_THRESHOLD, static_cast<int>(mib));
  ::malloc_trim(0);
#endif
}

MemoryGuard::MemoryGuard(std::optional<std::uint64_t> limit_bytes)
    : limit_bytes_(limit_bytes),
      host_bytes_(read_figure("/proc/meminfo", "MemTotal:").value_or(0) * kib) {
  for (const GroupLayout& layout : group_layouts) find_limited_groups(layout);
}

void MemoryGuard::find_limited_groups(const GroupLayout& layout) {
  for (const fs::path& directory : control_groups(layout.controller)) {
    std::uint64_t limit_bytes = 0;
    if (std::ifstream{directory / layout.limit_file} >> limit_bytes && limit_bytes < host_bytes_) {
      groups_.push_back({directory / "memory.stat", limit_bytes, &layout});
    }
  }
}

/// A process maps all its neighbours' pools, and the kernel counts each of them in full.
std::uint64_t MemoryGuard::resident_bytes() const {
  // Finding its share takes a walk through all its pages, so that waits until the pools change.
  if (const std::uint64_t shared_bytes = status_bytes("RssShmem:"); shared_bytes != shared_bytes_) {
    shared_bytes_ = shared_bytes;
    const auto share_kib = share_of_pools_kib();
    others_bytes_ =
        shared_bytes - std::min(share_kib ? *share_kib * kib : shared_bytes, shared_bytes);
  }
  const std::uint64_t mapped_bytes = status_bytes("VmRSS:");
  return mapped_bytes - std::min(mapped_bytes, others_bytes_);
}

std::uint64_t MemoryGuard::peak_bytes() const {
  peak_bytes_ = std::max(peak_bytes_, resident_bytes());
  // The kernel's own peak has those pools in it, so it serves only a process that is alone.
  if (others_bytes_ == 0) peak_bytes_ = std::max(peak_bytes_, status_bytes("VmHWM:"));
  return peak_bytes_;
}

void MemoryGuard::check() const {
  const std::uint64_t peak = peak_bytes();
  if (limit_bytes_) {
    if (peak <= usable_limit_bytes()) return;
    throw std::runtime_error(out_of_memory(need_beyond(*limit_bytes_)));
  }
  if (const auto cause = find_shortage(0)) throw std::runtime_error(out_of_memory(*cause));
}

/// Between two checks, a process may touch two huge pages however small its limit is.
std::uint64_t MemoryGuard::usable_limit_bytes() const {
  return *limit_bytes_ - std::min(*limit_bytes_, std::clamp(*limit_bytes_ / 16, 4 * mib, 64 * mib));
}

std::vector<MemoryGuard::Use> MemoryGuard::shared_uses() const {
  std::vector<Use> uses;
  if (const auto available_kib = read_figure("/proc/meminfo", "MemAvailable:")) {
    uses.push_back({"the host", host_bytes_ - *available_kib * kib, host_bytes_});
  }
  for (const LimitedGroup& group : groups_) {
    std::uint64_t used_bytes = 0;
    for (const char* const key : group.layout->used_keys) {
      used_bytes += read_figure(group.figures, key).value_or(0);
    }
    uses.push_back({"the job's control group", used_bytes, group.limit_bytes});
  }
  return uses;
}

std::optional<std::string> MemoryGuard::find_shortage(std::uint64_t more_bytes) const {
  for (const auto& [holder, used_bytes, total_bytes] : shared_uses()) {
    if (used_bytes + more_bytes > without_reserve(total_bytes))
      return describe_use(holder, used_bytes, total_bytes);
  }
  return std::nullopt;
}

std::uint64_t MemoryGuard::room_bytes(int processes_on_host) const {
  const auto rest = [](std::uint64_t total, std::uint64_t used) {
    return total - std::min(used, total);
  };
  if (limit_bytes_) return rest(usable_limit_bytes(), resident_bytes());
  std::uint64_t room = std::numeric_limits<std::uint64_t>::max();
  for (const Use& use : shared_uses()) {
    room = std::min(room, rest(without_reserve(use.total_bytes), use.used_bytes));
  }
  return room / processes_on_host;
}

}  // namespace kmer
