// A process's peak of resident memory, and memory that is made warm for it to grow into.
#pragma once

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <fstream>
#include <system_error>
#include <thread>

namespace bench::phase {

/// A virtual machine that returns free pages to its host faults them in again at a tenth of the
/// speed of real hardware. This touches a reserve beforehand, and frees it just ahead of the
/// process's growth, so that a fresh page costs only what the kernel does for it.
class WarmMemory {
 public:
  explicit WarmMemory(double megabytes)
      : reserve_bytes_(whole_pages(static_cast<std::int64_t>(megabytes * 1e6))) {
    if (reserve_bytes_ == 0) return;
    void* const mapped =
        mmap(nullptr, reserve_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) throw std::system_error(errno, std::system_category(), "--warm-mb");
    reserve_ = static_cast<char*>(mapped);
    madvise(reserve_, reserve_bytes_, MADV_HUGEPAGE);
    for (std::int64_t offset = 0; offset < reserve_bytes_; offset += page_bytes_) {
      reserve_[offset] = 1;
    }
    watcher_ = std::jthread{[this](const std::stop_token& stop) { follow_growth(stop); }};
  }

  /// Without the reserve.
  std::uint64_t peak_bytes() const {
    if (reserve_ != nullptr) return sampled_peak_bytes_;
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
  }

 private:
  static constexpr std::int64_t huge_page_bytes = 2 << 20;
  static constexpr std::int64_t lead_bytes = 48 << 20;

  static std::int64_t whole_pages(std::int64_t bytes) {
    return std::max<std::int64_t>(bytes, 0) / huge_page_bytes * huge_page_bytes;
  }

  std::int64_t resident_bytes() const {
    std::int64_t mapped_pages = 0;
    std::int64_t resident_pages = 0;
    std::ifstream{"/proc/self/statm"} >> mapped_pages >> resident_pages;
    return resident_pages * page_bytes_;
  }

  void follow_growth(const std::stop_token& stop) {
    std::int64_t held_bytes = reserve_bytes_;
    while (!stop.stop_requested()) {
      sampled_peak_bytes_ = std::max(sampled_peak_bytes_.load(), resident_bytes() - held_bytes);
      const std::int64_t kept = whole_pages(reserve_bytes_ - sampled_peak_bytes_ - lead_bytes);
      if (kept < held_bytes) {
        madvise(reserve_ + kept, held_bytes - kept, MADV_DONTNEED);
        held_bytes = kept;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds{2});
    }
    munmap(reserve_, reserve_bytes_);
  }

  const std::int64_t page_bytes_ = sysconf(_SC_PAGESIZE);
  const std::int64_t reserve_bytes_;
  char* reserve_ = nullptr;
  std::atomic<std::int64_t> sampled_peak_bytes_ = 0;
  std::jthread watcher_;
};

}  // namespace bench::phase
