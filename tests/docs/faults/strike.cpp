// For LD_PRELOAD: strikes a program at an event, with no clock and no change to it. Allocations are
// counted from the start of the process's first thread, which is at the end of its join.
//
// STRIKE_AT is the number of the allocation. There the process says "struck" and stops. Without it,
// the process says at its exit how many there were.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>

extern "C" void* real_malloc(std::size_t bytes) __asm__("__libc_malloc");

namespace {

std::atomic<bool> has_joined = false;
std::atomic<long> allocations = 0;
long fatal_allocation = 0;

[[gnu::constructor]] void begin() {
  if (const char* const text = std::getenv("STRIKE_AT"))
    fatal_allocation = std::strtol(text, nullptr, 10);
}

[[gnu::destructor]] void end() {
  if (has_joined) ::dprintf(STDERR_FILENO, "allocations %ld\n", allocations.load());
}

}  // namespace

extern "C" {

void* counting_malloc(std::size_t bytes) __asm__("malloc");
void* counting_malloc(std::size_t bytes) {
  if (has_joined && ++allocations == fatal_allocation) {
    ::dprintf(STDERR_FILENO, "struck %d\n", ::getpid());
    (void)std::raise(SIGSTOP);
  }
  return real_malloc(bytes);
}

int noting_pthread_create(void*, void*, void*, void*) __asm__("pthread_create");
int noting_pthread_create(void* thread, void* attributes, void* start, void* argument) {
  has_joined = true;
  const auto create =
      reinterpret_cast<int (*)(void*, void*, void*, void*)>(::dlsym(RTLD_NEXT, "pthread_create"));
  return create(thread, attributes, start, argument);
}
}
