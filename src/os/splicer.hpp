// Sends bytes on a socket without copying them: the kernel is lent the very pages, through a pipe.
#pragma once

#include <cstddef>
#include <span>

#include "os/descriptor.hpp"
#include "os/socket.hpp"

namespace relay::os {

class Splicer {
 public:
  /// If the system has no pipe to spare, it will send nothing.
  Splicer();

  /// Returns how many bytes the socket took. It stops at anything unusual, a full or broken socket
  /// too, and leaves that for an ordinary send to meet.
  ///
  /// The bytes must not change until the peer has read them. An acknowledgement is not enough:
  /// between two sockets of one kernel, it is these pages that wait in the peer's queue.
  std::size_t send(const Socket& socket, std::span<const std::span<std::byte>> parts);

 private:
  /// Leaves the pipe empty, and returns how many of its bytes went to the socket.
  std::size_t empty_into(const Socket& socket, std::size_t bytes, bool is_more_coming);

  Descriptor outlet_;
  Descriptor inlet_;
};

}  // namespace relay::os
