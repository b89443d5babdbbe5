// A stand-in for the agent: holds a pidfd for each process that calls, and ends after the last.
// The listener is descriptor 3. With TRIAL_ORPHAN, it forks and lets its first process exit.
#include <poll.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

#include "notes.hpp"

int main() {
  if (std::getenv("TRIAL_ORPHAN") && fork() != 0) _exit(0);
  for (int number : {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGCONT, SIGTSTP})
    signal(number, [](int caught) { note("agent-signal", caught); });
  note("agent", getpid());
  std::vector<pollfd> watched{{3, POLLIN, 0}};
  for (int ended = 0; ended < 2;) {
    if (poll(watched.data(), watched.size(), -1) < 0) continue;
    for (pollfd& process : watched) {
      if (process.fd == 3 || process.revents == 0) continue;
      process.fd = -1;
      note("agent-saw-exits", ++ended);
    }
    if (watched[0].revents == 0) continue;
    ucred caller{};
    socklen_t length = sizeof caller;
    getsockopt(accept(3, nullptr, nullptr), SOL_SOCKET, SO_PEERCRED, &caller, &length);
    const int pidfd = static_cast<int>(syscall(SYS_pidfd_open, caller.pid, 0));
    note("pidfd", pidfd);
    watched.push_back({pidfd, POLLIN, 0});
  }
  if (std::getenv("TRIAL_LINGER")) sleep(4);
  note("agent-ends", 0);
}
