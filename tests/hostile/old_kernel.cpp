// Runs a command as on Linux before 6.16, where a local socket can't refuse descriptors.
//
//   hostile-old-kernel [--no-unshare] COMMAND...
//
// With the flag a thread can't have its own descriptor table either, as in some containers.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <iterator>
#include <string_view>

namespace {

constexpr std::uint32_t so_passrights = 83;
constexpr std::uint32_t close_range_number = 436;

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  const bool forbids_unshare = std::string_view{argv[1]} == "--no-unshare";
  const std::uint32_t unsharing = forbids_unshare ? SECCOMP_RET_ERRNO | ENOSYS : SECCOMP_RET_ALLOW;
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_unshare, 1, 0),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, close_range_number, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, unsharing),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 5),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SOL_SOCKET, 0, 3),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, so_passrights, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(steps), steps};
  char** const command = argv + (forbids_unshare ? 2 : 1);
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) {
    ::execvp(command[0], command);
  }
  std::perror("hostile-old-kernel");
  return 2;
}
