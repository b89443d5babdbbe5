// Relay lets a process use UCX's unsafe TCP transport only if this is linked into it, or preloaded.
#include <dlfcn.h>
#include <poll.h>

#include <cstddef>
#include <cstdint>

extern "C" void relay_tests_allow_ucx_tcp() {}

/// As a worker is destroyed, that transport spins until each connection has taken a farewell. A
/// full one that is cut never does. Its other messages of this kind go to empty connections.
extern "C" std::int8_t ucs_socket_send(int socket, const void* bytes, std::size_t count) {
  // UCS_ERR_CONNECTION_RESET. This is also built where UCX is missing.
  constexpr std::int8_t is_reset = -25;
  pollfd room{.fd = socket, .events = POLLOUT, .revents = 0};
  if (::poll(&room, 1, 0) == 0) return is_reset;
  static auto* const original = reinterpret_cast<decltype(&ucs_socket_send)>(
      ::dlsym(::dlopen("libucs.so.0", RTLD_LAZY | RTLD_NOLOAD), "ucs_socket_send"));
  return original(socket, bytes, count);
}
