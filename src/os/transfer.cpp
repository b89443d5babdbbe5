#include "os/transfer.hpp"

#include <cerrno>

namespace relay::os {

Transfer Transfer::of_call(ssize_t count) {
  using enum Result;
  if (count > 0) return {moved, static_cast<std::size_t>(count)};
  if (count == 0) return {finished};
  if (errno == EAGAIN) return {would_block};
  if (errno == ETOOMANYREFS || errno == ENOBUFS || errno == ENOMEM) return {try_later};
  // In place of ETIMEDOUT, Linux gives the error that its last try met, if there was any.
  const bool is_reset_or_old =
      errno == ECONNRESET || errno == ECONNABORTED || errno == EPIPE || errno == ENOTCONN;
  return {.result = broken, .is_abandoned = !is_reset_or_old};
}

}  // namespace relay::os
