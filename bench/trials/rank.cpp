// A stand-in for a rank. The first on a host starts the agent, from an image that it carries.
// Its argument has any of the words orphan, setsid, close, quiet and linger.
#include <signal.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

#include "notes.hpp"
#ifdef WITH_MPI
#include <mpi.h>
#endif

asm(".pushsection .rodata\nagent_begin: .incbin \"agent\"\nagent_end:\n.popsection");
extern "C" [[gnu::visibility("hidden")]] const char agent_begin[], agent_end[];

static void spawn_agent(int listener, const char* recipe) {
  const int image = memfd_create("relay-agent", MFD_CLOEXEC);
  if (write(image, agent_begin, agent_end - agent_begin) != agent_end - agent_begin) std::abort();
  const int high_image = fcntl(image, F_DUPFD_CLOEXEC, 5);
  const int high_listener = fcntl(listener, F_DUPFD_CLOEXEC, 5);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, high_listener, 3);
  posix_spawn_file_actions_adddup2(&actions, high_image, 4);
  if (std::strstr(recipe, "close")) posix_spawn_file_actions_addclosefrom_np(&actions, 5);
  if (std::strstr(recipe, "quiet"))
    for (int stream : {0, 1, 2})
      posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (std::strstr(recipe, "setsid")) posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const bool is_orphan = std::strstr(recipe, "orphan");
  std::vector<const char*> variables;
  if (is_orphan) variables.push_back("TRIAL_ORPHAN=1");
  if (std::strstr(recipe, "linger")) variables.push_back("TRIAL_LINGER=1");
  variables.push_back(nullptr);
  const char* arguments[] = {"relay-agent", nullptr};
  pid_t child = 0;
  const int error =
      posix_spawn(&child, "/proc/self/fd/4", &actions, &attributes, const_cast<char**>(arguments),
                  const_cast<char**>(variables.data()));
  if (error != 0) note("spawn-error", error);
  if (is_orphan) waitpid(child, nullptr, 0);
  for (int descriptor : {image, high_image, high_listener}) close(descriptor);
}

extern "C" int run_rank(const char* recipe) {
  signal(SIGUSR2, [](int) { _exit(0); });
  signal(SIGCHLD, [](int) { note("sigchld", 0); });
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  if (!getcwd(address.sun_path + 1, sizeof address.sun_path - 1)) return 1;
  const auto* name = reinterpret_cast<sockaddr*>(&address);
  const int listener = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_first = bind(listener, name, sizeof address) == 0 && listen(listener, 64) == 0;
  if (is_first) spawn_agent(listener, recipe);
  close(listener);
  const int caller = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  while (connect(caller, name, sizeof address) != 0) usleep(10'000);
  note(is_first ? "spawner" : "other", getpid());
  while (access("finish", F_OK) != 0) usleep(10'000);
  return 0;
}

int main([[maybe_unused]] int argc, char** argv) {
#ifdef WITH_MPI
  MPI_Init(&argc, &argv);
  std::atexit([] { MPI_Finalize(); });
#endif
  return run_rank(argv[1]);
}
