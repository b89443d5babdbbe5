// For LD_PRELOAD: the process that was launched as rank 0 is killed once it has flushed its output
// DIE_AT_LINE times. That strikes a program at a known point, with no clock and no change to it.
#include <dlfcn.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

// NOLINTBEGIN(concurrency-mt-unsafe): nothing sets a variable.
extern "C" int fflush(std::FILE* stream) {
  static int lines = 0;
  const int result = reinterpret_cast<int (*)(std::FILE*)>(::dlsym(RTLD_NEXT, "fflush"))(stream);
  const char* const rank = std::getenv("RELAY_RANK");
  const char* const last_line = std::getenv("DIE_AT_LINE");
  if (stream != stdout || rank == nullptr || last_line == nullptr) return result;
  if (std::stoi(rank) == 0 && ++lines == std::stoi(last_line)) (void)std::raise(SIGKILL);
  return result;
}
// NOLINTEND(concurrency-mt-unsafe)
