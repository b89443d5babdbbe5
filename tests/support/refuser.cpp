#include "refuser.hpp"

#include <dlfcn.h>
#include <linux/fcntl.h>

#include <atomic>
#include <cerrno>
#include <cstddef>
#include <cstdint>

extern "C" void* real_malloc(std::size_t bytes) __asm__("__libc_malloc");
extern "C" void* real_calloc(std::size_t count, std::size_t bytes) __asm__("__libc_calloc");
extern "C" void* real_realloc(void* old, std::size_t bytes) __asm__("__libc_realloc");

namespace {

/// Each goes by its first letter.
enum Kind : char { descriptor = 'd', thread = 't', allocation = 'a' };

std::atomic<char> refused_kind = 0;
std::atomic<long> left = 0;
std::atomic<std::size_t> refused_bytes = 0;
std::atomic<bool> is_lasting = false;
std::atomic<bool> has_struck = false;

bool refuses(Kind kind, std::size_t bytes = 0) {
  if (refused_kind != kind) return false;
  const long place = --left;
  if (place == 0) refused_bytes = bytes;
  if (place > 0 || (place < 0 && (!is_lasting || bytes < refused_bytes))) return false;
  has_struck = true;
  errno = kind == descriptor ? EMFILE : kind == thread ? EAGAIN : ENOMEM;
  return true;
}

/// None of these calls has more than four arguments, and each fits a register.
using Word = std::intptr_t;
using Call = Word (*)(Word, Word, Word, Word);

Call next(const char* name) {
  return reinterpret_cast<Call>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

#define REFUSE_IF(name, condition, result)                               \
  Word refusing_##name(Word, Word, Word, Word) __asm__(#name);           \
  Word refusing_##name(Word first, Word second, Word third, Word last) { \
    static const Call real = next(#name);                                \
    return (condition) ? (result) : real(first, second, third, last);    \
  }

extern "C" {

void refuse(const char* kind, long nth, bool lasts) {
  refused_kind = 0;
  left = nth;
  is_lasting = lasts;
  if (nth > 0) refused_kind = *kind;
}

bool has_refused() {
  return has_struck;
}

void* refusing_malloc(std::size_t bytes) __asm__("malloc");
void* refusing_malloc(std::size_t bytes) {
  return refuses(allocation, bytes) ? nullptr : real_malloc(bytes);
}

void* refusing_calloc(std::size_t count, std::size_t bytes) __asm__("calloc");
void* refusing_calloc(std::size_t count, std::size_t bytes) {
  return refuses(allocation, count * bytes) ? nullptr : real_calloc(count, bytes);
}

void* refusing_realloc(void* old, std::size_t bytes) __asm__("realloc");
void* refusing_realloc(void* old, std::size_t bytes) {
  return bytes > 0 && refuses(allocation, bytes) ? nullptr : real_realloc(old, bytes);
}

REFUSE_IF(pthread_create, refuses(thread), EAGAIN)
REFUSE_IF(fopen, refuses(descriptor), 0)
REFUSE_IF(fopen64, refuses(descriptor), 0)
REFUSE_IF(fcntl, static_cast<int>(second) == F_DUPFD_CLOEXEC && refuses(descriptor), -1)
REFUSE_IF(accept4, refuses(descriptor), -1)
REFUSE_IF(epoll_create1, refuses(descriptor), -1)
REFUSE_IF(eventfd, refuses(descriptor), -1)
REFUSE_IF(memfd_create, refuses(descriptor), -1)
REFUSE_IF(open, refuses(descriptor), -1)
REFUSE_IF(open64, refuses(descriptor), -1)
REFUSE_IF(pipe2, refuses(descriptor), -1)
REFUSE_IF(socket, refuses(descriptor), -1)
REFUSE_IF(socketpair, refuses(descriptor), -1)
}
