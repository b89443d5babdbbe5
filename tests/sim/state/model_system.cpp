// What the library gets from the system instead. The linker sends it here: see CMakeLists.txt.
#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <new>

#include "world.hpp"

using relay::sim::InLibrary;
using relay::sim::Plant;
using relay::sim::World;

// Weak, since a sanitizer brings its own. Nothing is refused then.
[[gnu::weak]] void* operator new(std::size_t bytes) {
  const bool is_refused = World::current != nullptr && World::current->refuses_allocation();
  void* const start = is_refused ? nullptr : std::malloc(bytes);
  if (start == nullptr) throw std::bad_alloc{};
  return start;
}
/// Whoever calls this can do without.
[[gnu::weak]] void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(bytes);
}
[[gnu::weak]] void operator delete(void* start) noexcept {
  std::free(start);
}
[[gnu::weak]] void operator delete(void* start, std::size_t /*bytes*/) noexcept {
  std::free(start);
}

namespace {

/// A process may be paused or cut off between looking at a name and acting on it.
bool step_before_naming() {
  const InLibrary in_library{false};
  World::current->step();
  errno = EIO;
  return !World::current->has_disk_failed();
}

}  // namespace

extern "C" {

int __real_rename(const char* from, const char* to);
int __real_link(const char* from, const char* to);
int __real_mkdir(const char* path, mode_t mode);
DIR* __real_opendir(const char* path);

int __wrap_rename(const char* from, const char* to) {
  return step_before_naming() ? __real_rename(from, to) : -1;
}

/// Some file systems have no links.
int __wrap_link(const char* from, const char* to) {
  if (!step_before_naming()) return -1;
  errno = EPERM;
  return World::current->random().one_in(8) ? -1 : __real_link(from, to);
}

int __wrap_mkdir(const char* path, mode_t mode) {
  return step_before_naming() ? __real_mkdir(path, mode) : -1;
}

DIR* __wrap_opendir(const char* path) {
  return step_before_naming() ? __real_opendir(path) : nullptr;
}

ssize_t __real_write(int descriptor, const void* bytes, std::size_t count);

/// A disk that fails takes some of the bytes first.
ssize_t __wrap_write(int descriptor, const void* bytes, std::size_t count) {
  World& world = *World::current;
  if (!world.has_disk_failed()) return __real_write(descriptor, bytes, count);
  if (count > 1 && world.random().one_in(2)) return __real_write(descriptor, bytes, count / 2);
  errno = ENOSPC;
  return -1;
}

/// A cut just before it also stands for all those since the last step, as any change may be lost.
int __wrap_fsync(int descriptor) {
  const InLibrary in_library{false};
  World& world = *World::current;
  world.step();
  if (world.has_disk_failed()) {
    errno = EIO;
    return -1;
  }
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return -1;
  if (!world.has_plant(S_ISDIR(status.st_mode) ? Plant::unsynced_folders : Plant::unsynced_files)) {
    world.disk().sync(descriptor);
  }
  world.step();
  return 0;
}

/// A number from std::random_device, so that a seed replays.
unsigned __wrap__ZNSt13random_device9_M_getvalEv(void* /*device*/) {
  return static_cast<unsigned>(World::current->random().next());
}
}

// C linkage would not allow their type, so the linker's names are given as labels.
std::chrono::steady_clock::time_point real_now() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
std::chrono::steady_clock::time_point model_now() asm(
    "__wrap__ZNSt6chrono3_V212steady_clock3nowEv");

/// A resumable phase commits by the clock, and a seed must replay.
std::chrono::steady_clock::time_point model_now() {
  if (World::current == nullptr) return real_now();
  return std::chrono::steady_clock::time_point{
      std::chrono::milliseconds{50 * World::current->now()}};
}
