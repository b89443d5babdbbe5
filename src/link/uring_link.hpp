// A TCP link whose sends and receives go through an io_uring. It has a second outgoing frame, to be
// filled while the first waits for its batch. The plan's memory bound does not count that one.
#pragma once

#include "link/tcp_link.hpp"
#include "os/uring.hpp"

namespace relay {

class UringLink final : public TcpLink {
 public:
  UringLink(Channel::Remains connection, os::Uring& uring, const BufferSizes& sizes, bool may_pack);
  ~UringLink() override;

  std::span<std::byte> reserve() override;
  void send(std::size_t bytes) override;
  bool drain() override;

 private:
  bool receive_until(std::size_t needed, std::size_t wanted) override;

  os::Uring& uring_;
  os::Uring::Request sending_;
  os::Uring::Request receiving_;
  /// Trades places with outgoing_ when a frame is handed to the kernel.
  std::vector<std::byte> lent_;
  std::span<const std::byte> in_flight_;
};

}  // namespace relay
