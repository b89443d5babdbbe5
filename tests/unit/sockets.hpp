// What the tests on real sockets share.
#pragma once

#include <linux/filter.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>

#include "channel/handshake.hpp"
#include "os/lack.hpp"
#include "os/poller.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"

namespace relay::test {

/// For tests in which it does not matter who is called.
inline constexpr Callee somebody{Purpose::link, 7};

inline os::Socket listen_on_loopback() {
  return os::Socket::listen(*os::Address::parse("127.0.0.1", 0)).value();
}

inline os::Socket listen_locally() {
  return os::Socket::listen(os::Address::local(concat("relay-test-", random_number()))).value();
}

/// Polls until `step` returns true. Returns false after so long that it must be a hang.
template <typename Step>
[[nodiscard]] bool eventually(os::Poller& poller, Step step) {
  const Time limit = Clock::now() + 30s;
  while (!step()) {
    if (Clock::now() > limit) return false;
    poller.wait(1ms);
  }
  return true;
}

/// A plain connection, which says nothing of its own accord.
inline os::Socket connect_to(const os::Address& address) {
  os::Socket socket = os::Socket::open(address);
  while (socket.connect(address) == os::Connecting::in_progress) continue;
  return socket;
}

inline constexpr std::uint32_t no_port = 0;

/// Has the kernel drop whatever comes for the TCP socket from any other port.
inline void hear_only(int socket, std::uint32_t port) {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, port, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)};
  const sock_fprog filter{std::size(steps), steps};
  if (::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
    os::throw_system_error("attach a filter");
  }
}

/// Lowers one of this process's soft limits for a while.
class LoweredLimit {
 public:
  LoweredLimit(int resource, rlim_t value) : resource_(resource) {
    rehearse_running_out();
    ::getrlimit(resource_, &original_);
    const rlimit lowered{value, original_.rlim_max};
    ::setrlimit(resource_, &lowered);
  }
  LoweredLimit(const LoweredLimit&) = delete;
  LoweredLimit& operator=(const LoweredLimit&) = delete;
  ~LoweredLimit() { ::setrlimit(resource_, &original_); }

 private:
  /// UBSan opens a pipe the first time that it checks an object of each class, and without one it
  /// reports an "invalid vptr". So it is shown the classes of such an error beforehand.
  static void rehearse_running_out() {
    try {
      errno = EMFILE;
      os::throw_system_error("rehearse");
    } catch (const os::Exhausted& error) {
      static_cast<void>(concat(error.what(), os::lack_behind(error)));
    }
  }

  int resource_;
  rlimit original_{};
};

}  // namespace relay::test
