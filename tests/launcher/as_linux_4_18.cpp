// Runs a command with the errors that Linux 4.18 gives for what came later: every newer system
// call, and the newer flags and options of those that Relay uses.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <vector>

namespace {

/// A 32-bit word of the call, and the range that it must be in.
struct Condition {
  std::uint32_t offset;
  std::uint32_t least;
  std::uint32_t most = UINT32_MAX;
};

Condition call(std::uint32_t least, std::uint32_t most) {
  return {offsetof(seccomp_data, nr), least, most};
}

Condition argument(std::uint32_t index, std::uint32_t least, std::uint32_t most = UINT32_MAX) {
  return {static_cast<std::uint32_t>(offsetof(seccomp_data, args) + 8 * index), least, most};
}

void refuse(std::vector<sock_filter>& steps, int error, const std::vector<Condition>& conditions) {
  auto left = static_cast<std::uint8_t>(3 * conditions.size());
  for (const Condition& condition : conditions) {
    left -= 3;
    const auto past = static_cast<std::uint8_t>(left + 1);
    steps.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, condition.offset));
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, condition.least, 0,
                             static_cast<std::uint8_t>(past + 1)));
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, condition.most, past, 0));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | static_cast<std::uint32_t>(error)));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  const auto only = [](std::uint32_t number) { return call(number, number); };
  std::vector<sock_filter> steps;
  // rseq was the last call of 4.18.
  refuse(steps, ENOSYS, {call(SYS_rseq + 1, UINT32_MAX)});
  // From MFD_NOEXEC_SEAL, MADV_COLD, SO_TXTIME and TCP_TX_DELAY on.
  refuse(steps, EINVAL, {only(SYS_memfd_create), argument(1, 8)});
  refuse(steps, EINVAL, {only(SYS_madvise), argument(2, 20)});
  for (const std::uint32_t number : {SYS_setsockopt, SYS_getsockopt}) {
    refuse(steps, ENOPROTOOPT,
           {only(number), argument(1, SOL_SOCKET, SOL_SOCKET), argument(2, 61)});
    refuse(steps, ENOPROTOOPT,
           {only(number), argument(1, IPPROTO_TCP, IPPROTO_TCP), argument(2, 37)});
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog filter{static_cast<unsigned short>(steps.size()), steps.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) {
    ::execvp(argv[1], argv + 1);
  }
  std::perror("launcher-as-linux-4-18");
  return 2;
}
