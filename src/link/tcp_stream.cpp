#include "link/tcp_stream.hpp"

#include <utility>

namespace relay {

using Result = os::Transfer::Result;

TcpStream::TcpStream(os::Socket socket, os::Poller& poller, DeafnessWatch watch,
                     std::shared_ptr<os::Splicer> splicer, BackOffKeeper* keeper)
    : socket_(std::move(socket)),
      readiness_(poller, socket_.descriptor(), os::Readiness::Interest::reading_and_writing),
      watch_(std::move(watch)),
      splicer_(std::move(splicer)) {
  readiness_.readable = true;
  readiness_.writable = true;
  if (keeper != nullptr) kept_.emplace(*keeper, socket_);
}

std::size_t TcpStream::write(std::span<const std::span<std::byte>> parts) {
  if (!readiness_.writable) return 0;
  // A link is idle between its bursts, and Linux would then acknowledge each packet by itself.
  socket_.delay_acknowledgements();
  const os::Transfer transfer = socket_.send_parts(parts);
  if (transfer.result == Result::would_block) readiness_.writable = false;
  if (transfer.result == Result::broken) fault_ = LinkFault::reset;
  return transfer.bytes;
}

std::size_t TcpStream::lend(std::span<const std::span<std::byte>> parts) {
  if (!readiness_.writable || !splicer_) return 0;
  socket_.delay_acknowledgements();
  return splicer_->send(socket_, parts);
}

std::size_t TcpStream::read(std::span<const std::span<std::byte>> parts) {
  const os::Transfer transfer = socket_.receive_parts(parts);
  if (transfer.result == Result::finished) fault_ = LinkFault::closed;
  if (transfer.result == Result::broken) fault_ = LinkFault::reset;

  // A short read has emptied the socket, and the poller will report whatever comes next.
  std::size_t room_bytes = 0;
  for (const std::span<std::byte> part : parts) room_bytes += part.size();
  if (transfer.bytes < room_bytes && transfer.result != Result::try_later) {
    readiness_.readable = readiness_.hung_up;
  }
  return transfer.bytes;
}

/// A silent host is the watch connections' business. This is for one connection that fails alone.
void TcpStream::examine(Duration patience) {
  if (watch_.examine(socket_, patience)) fault_ = LinkFault::reset;
}

}  // namespace relay
