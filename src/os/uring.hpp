// A trial, switched on by RELAY_IO_URING=1: an io_uring for one thread's data sockets and doorbell.
// Requests gather in user space and go to the kernel together, and a look that finds nothing to do
// makes no system call.
#pragma once

#include <linux/io_uring.h>

#include <memory>
#include <optional>
#include <span>

#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/mapping.hpp"

namespace relay::os {

class Uring {
 public:
  /// It and its buffer must stay in place while it is pending.
  struct Request {
    bool is_pending = false;
    /// Bytes moved, or minus an errno.
    std::optional<int> result;
  };

  /// Null if it is not switched on, or if the system refuses it or is too old. Use epoll then.
  static std::unique_ptr<Uring> open(const Descriptor& bell);

  void send(Request& request, const Descriptor& socket, std::span<const std::byte> bytes);
  void receive(Request& request, const Descriptor& socket, std::span<std::byte> room);
  /// Returns once the request is no longer pending.
  void cancel(Request& request);

  /// Hands over what has gathered, if anything, and takes the results that are there.
  void submit();
  /// The same, then sleeps until something completes, the bell rings or the time is up. Returns
  /// whether there has been a completion or a ring since the last call.
  bool wait(Duration limit);

 private:
  Uring(Descriptor ring, const io_uring_params& layout, int bell);

  std::uint32_t& word(std::uint32_t offset) const;
  std::uint32_t unsubmitted() const;
  io_uring_sqe& queue(std::uint8_t operation, int descriptor, Request* request);
  void watch_bell();
  void enter(Duration limit);
  void collect();

  Descriptor ring_;
  io_uring_params layout_;
  Mapping queues_;
  Mapping entries_;
  int bell_;
  Request bell_watch_;
  bool has_news_ = false;
};

}  // namespace relay::os
