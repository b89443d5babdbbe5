#include "system/memory_brake.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <future>

#include "libraries.hpp"
#include "reads/kernel_figures.hpp"

namespace kmer {
namespace {

/// Copying into fresh memory takes gigabytes a second.
constexpr std::chrono::milliseconds check_interval{5};
/// Stopping the job takes a little too.
constexpr std::uint64_t slack_bytes = 16 << 20;

/// The process's limit on private memory, which is as before once this has gone.
class DataLimit {
 public:
  DataLimit() { ::getrlimit(RLIMIT_DATA, &original_); }
  DataLimit(const DataLimit&) = delete;
  DataLimit& operator=(const DataLimit&) = delete;
  ~DataLimit() { ::setrlimit(RLIMIT_DATA, &original_); }

  void lower_to(std::uint64_t bytes) const {
    const rlimit lower{std::min<rlim_t>(bytes, original_.rlim_cur), original_.rlim_max};
    ::setrlimit(RLIMIT_DATA, &lower);
  }

 private:
  rlimit original_{RLIM_INFINITY, RLIM_INFINITY};
};

}  // namespace

void run_with_memory_brake(const MemoryGuard& guard, const std::function<void()>& call) {
  const DataLimit limit;
  std::future<void> watcher;
  {
    // It goes first however the call ends, and that wakes the watcher.
    std::promise<void> running;
    // The call may use the guard too, so the watcher has a copy.
    watcher = std::async(std::launch::async, [&limit, guard, ended = running.get_future()] {
      try {
        while (ended.wait_for(check_interval) == std::future_status::timeout) guard.check();
      } catch (const std::exception&) {
        if (const auto bytes = mapped_private_bytes()) limit.lower_to(*bytes + slack_bytes);
        throw;
      }
    });
    call();
    running.set_value();
  }
  watcher.get();
}

}  // namespace kmer
