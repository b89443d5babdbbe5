#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/mman.h>

#include "relay/base/detail/thread_guard.hpp"

namespace relay::detail {
namespace {

void enter(void* guard) {
  const ThreadGuard::Entry entry{*static_cast<ThreadGuard*>(guard)};
  EXPECT_TRUE(entry);
}

TEST(ThreadGuard, ForgetsAThreadWhoseFirstCallCameFromAKeysDestructor) {
  struct Start {
    ThreadGuard guard;
    pthread_key_t key{};
  } start;
  ASSERT_EQ(::pthread_key_create(&start.key, enter), 0);
  // The thread's marks lie in its stack, so a look at them would crash once that is gone.
  constexpr std::size_t stack_bytes = std::size_t{8} << 20;
  void* const stack =
      ::mmap(nullptr, stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_attr_t attributes{};
  ::pthread_attr_init(&attributes);
  ASSERT_EQ(::pthread_attr_setstack(&attributes, stack, stack_bytes), 0);
  const auto run = [](void* argument) -> void* {
    Start& given = *static_cast<Start*>(argument);
    ::pthread_setspecific(given.key, &given.guard);
    return nullptr;
  };
  pthread_t thread{};
  ASSERT_EQ(::pthread_create(&thread, &attributes, run, &start), 0);
  ::pthread_join(thread, nullptr);
  ::mprotect(stack, stack_bytes, PROT_NONE);
  enter(&start.guard);
  ::munmap(stack, stack_bytes);
  ::pthread_attr_destroy(&attributes);
  ::pthread_key_delete(start.key);
}

}  // namespace
}  // namespace relay::detail
