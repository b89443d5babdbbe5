// What the library gets from the system instead. The linker sends it here: see CMakeLists.txt.
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "world.hpp"

using relay::sim::Plant;
using relay::sim::World;

extern "C" {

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
