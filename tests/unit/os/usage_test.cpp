#include "os/usage.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <atomic>
#include <fstream>
#include <future>

namespace relay::os {
namespace {

using namespace std::chrono_literals;

std::chrono::nanoseconds own_delay() {
  std::int64_t running = 0;
  std::int64_t waiting = 0;
  std::ifstream{"/proc/thread-self/schedstat"} >> running >> waiting;
  return waiting * 1ns;
}

void stay_on_this_core() {
  cpu_set_t cores{};
  CPU_SET(::sched_getcpu(), &cores);
  ::sched_setaffinity(0, sizeof cores, &cores);
}

TEST(DeniedTime, CountsAWorkerWhileTheMainThreadSleepsAndIsNoSum) {
  if (!std::ifstream{"/proc/thread-self/schedstat"}) GTEST_SKIP() << "the kernel does not count it";
  constexpr auto enough = 300ms;
  const auto start = std::chrono::steady_clock::now();
  DeniedTime denied;
  const auto before = denied.look();
  const auto work_among_rivals = [&] {
    stay_on_this_core();
    std::atomic<bool> is_over = false;
    const auto spin = [&] {
      while (!is_over) continue;
    };
    const auto first = std::async(std::launch::async, spin);
    const auto second = std::async(std::launch::async, spin);
    while (own_delay() < enough && std::chrono::steady_clock::now() < start + 20s) continue;
    const auto after = denied.look();
    is_over = true;
    return after;
  };
  const auto growth = std::async(std::launch::async, work_among_rivals).get() - before;
  EXPECT_GE(growth, enough);
  EXPECT_LE(growth, (std::chrono::steady_clock::now() - start) * 11 / 10);
}

TEST(DeniedTime, LeavesOutAThreadThatTheProgramPutInTheBackground) {
  constexpr int lowest = 19;
  if (!std::ifstream{"/proc/thread-self/schedstat"} || ::getpriority(PRIO_PROCESS, 0) == lowest)
    GTEST_SKIP() << "the kernel does not count it, or there is no lower priority";
  constexpr auto enough = 1s;
  const auto end = std::chrono::steady_clock::now() + 20s;
  const auto own_before = own_delay();
  DeniedTime denied;
  const auto before = denied.look();
  const auto work_in_the_background = [&] {
    ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + 1);
    stay_on_this_core();
    std::atomic<bool> is_over = false;
    const auto rival = std::async(std::launch::async, [&] {
      while (!is_over) continue;
    });
    while (own_delay() < enough && std::chrono::steady_clock::now() < end) continue;
    const auto after = denied.look();
    is_over = true;
    return after;
  };
  const auto growth = std::async(std::launch::async, work_in_the_background).get() - before;
  EXPECT_LT(growth, own_delay() - own_before + 500ms);
}

}  // namespace
}  // namespace relay::os
