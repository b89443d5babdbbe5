// Linux lets no socket linger in a thread that is exiting. So a new thread takes a copy of the
// descriptor table, this one closes its own descriptor, and that one exits with the last reference.
#include "os/disposal.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "os/signals.hpp"

namespace relay::os {
namespace {

bool take_own_descriptor_table() {
  if (::unshare(CLONE_FILES) == 0) return true;
#ifdef SYS_close_range
  // Containers often forbid unshare(). From Linux 5.9 this does the same, and closes nothing.
  constexpr unsigned unshare_first = 2;
  return ::syscall(SYS_close_range, ~0U, ~0U, unshare_first) == 0;
#else
  return false;
#endif
}

void hold_and_exit(int number, std::promise<bool> has_copy, std::future<void> is_last) {
  const bool has_own_table = take_own_descriptor_table();
  has_copy.set_value(has_own_table);
  if (has_own_table) {
    is_last.wait();
  } else {
    // This may block, but it frees the number first, and nobody waits for this thread.
    ::close(number);
  }
}

}  // namespace

void dispose_of(Descriptor socket) noexcept {
  const int number = socket.release();
  try {
    std::promise<bool> has_copy;
    std::future<bool> answer = has_copy.get_future();
    std::promise<void> is_last;
    {
      const BlockedSignals blocked;
      std::thread{hold_and_exit, number, std::move(has_copy), is_last.get_future()}.detach();
    }
    if (answer.get()) ::close(number);
    is_last.set_value();
  } catch (const std::exception&) {
    // Without a thread, it is better to lose a descriptor than to block.
  }
}

}  // namespace relay::os
