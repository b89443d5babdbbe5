#include "link/tcp_link.hpp"

#include <algorithm>
#include <utility>

#include "link/footprint.hpp"

namespace relay {
namespace {

using Result = os::Transfer::Result;

static_assert(sizeof(TcpLink) <= tcp_link_object_bytes);

}  // namespace

TcpLink::TcpLink(Channel::Remains connection, os::Poller& poller, const BufferSizes& sizes,
                 bool may_pack)
    : FramedLink(connection.sequences, sizes, may_pack),
      socket_(std::move(connection.socket)),
      readiness_(poller, socket_.descriptor(), os::Readiness::Interest::reading_and_writing),
      margin_(sizes.socket_bytes) {
  readiness_.readable = true;
  readiness_.writable = true;
}

void TcpLink::examine(Duration patience) {
  // A silent host is the watch connections' business. This is for one connection that fails alone.
  const os::PeerSigns signs = socket_.peer_signs();
  // A full socket that has taken back some of its window discards the peer's answers too. So a
  // retry counts as lost only if it left after this end had caught up, and another has followed.
  const bool has_read = std::exchange(has_read_since_examined_, false);
  if (signs.unanswered <= excused_retries_ || has_read || socket_.has_unread()) {
    excused_retries_ = signs.unanswered;
  }
  if (signs.is_deaf(patience) && signs.unanswered >= excused_retries_ + 2)
    fault_ = LinkFault::reset;
}

std::size_t TcpLink::write_stream(std::span<const std::byte> bytes) {
  const std::size_t admitted = admit(bytes.size());
  if (admitted == 0) return 0;
  const os::Transfer transfer = socket_.send(bytes.first(admitted));
  margin_.note_written(transfer.bytes);
  if (transfer.result == Result::would_block) readiness_.writable = false;
  if (transfer.result == Result::broken) fault_ = LinkFault::reset;
  return transfer.bytes;
}

std::size_t TcpLink::admit(std::size_t wanted) {
  if (!readiness_.writable) return 0;
  if (margin_.is_clear_for(wanted)) return wanted;
  const std::optional<os::SendWindow> window = socket_.send_window();
  if (!window) return wanted;
  const std::size_t admitted = margin_.admit(wanted, *window);
  if (admitted == 0) readiness_.put_off_writing(margin_.next_look(Clock::now()));
  return admitted;
}

std::size_t TcpLink::read_stream(std::span<std::byte> room) {
  const os::Transfer transfer = socket_.receive(room);
  if (transfer.bytes > 0) has_read_since_examined_ = true;
  if (transfer.result == Result::finished) fault_ = LinkFault::closed;
  if (transfer.result == Result::broken) fault_ = LinkFault::reset;
  // A short read has emptied the socket, and the poller will report whatever comes next.
  if (transfer.bytes < room.size() && transfer.result != Result::try_later) {
    readiness_.readable = readiness_.hung_up;
  }
  return transfer.bytes;
}

}  // namespace relay
