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
      credit_(sizes),
      stamping_(connection.sequences.sending),
      sieve_(connection.sequences.receiving),
      spill_(credit_window_bytes(sizes)) {
  readiness_.readable = true;
  readiness_.writable = true;
}

void TcpLink::examine(Duration patience) {
  // A silent host is the watch connections' business. This is for one connection that fails alone.
  // Probes of a full window are minutes apart, so on a lossy network the time alone proves nothing.
  constexpr int most_unanswered = 6;
  const os::PeerSigns signs = socket_.peer_signs();
  if (signs.unanswered >= most_unanswered && signs.silence >= patience) fault_ = LinkFault::reset;
}

std::size_t TcpLink::write_stream(std::span<std::byte> bytes) {
  if (paid_bytes_ == 0 && !(finish_bare_credit() && pay_for(bytes))) return 0;
  const std::size_t sent_bytes = send_some(bytes);
  paid_bytes_ -= sent_bytes;
  return sent_bytes;
}

bool TcpLink::is_stream_readable() const {
  return readiness_.readable || !spill_.is_empty() || ending_ != LinkFault::none;
}

std::size_t TcpLink::read_stream(std::span<std::byte> room) {
  std::size_t bytes = spill_.take(room);
  while (can_receive_into(room.subspan(bytes))) {
    const std::optional<std::size_t> received_bytes = receive_some(room.subspan(bytes));
    if (!received_bytes) break;
    bytes += *received_bytes;
  }
  if (bytes == 0) fault_ = ending_;
  credit_.free(bytes);
  return bytes;
}

bool TcpLink::owes_credit() const {
  return credit_.is_owed() || !unsent_credit_.empty();
}

void TcpLink::tend_stream() {
  if (!finish_bare_credit() || paid_bytes_ > 0 || !credit_.is_owed()) return;
  bare_credit_ = {};
  stamping_.stamp(bare_credit_, credit_.announce());
  unsent_credit_ = bare_credit_;
  finish_bare_credit();
}

bool TcpLink::pay_for(std::span<std::byte> frames) {
  look_for_credit(frames.size());
  if (!credit_.covers(frames.size())) return false;
  paid_bytes_ = frames.size();
  for (CreditNote note = credit_.spend(frames.size()); !frames.empty(); note.surcharge_bytes = 0) {
    frames = frames.subspan(stamping_.stamp(frames, note));
    stamping_.skip();
  }
  return true;
}

/// Credit may lie behind frames that nobody is reading, and they must not hold this direction up.
void TcpLink::look_for_credit(std::size_t bytes) {
  if (credit_.covers(bytes)) return;
  // The frame whose turn it is need not pass through the spill.
  peek();
  while (!credit_.covers(bytes) && can_receive_into(spill_.room())) {
    const std::span<std::byte> room = spill_.room();
    const std::optional<std::size_t> received_bytes =
        receive_some(room.first(std::min(room.size(), os::largest_packet_bytes)));
    if (!received_bytes) break;
    spill_.add(*received_bytes);
  }
  if (!credit_.covers(bytes) && fault_ == LinkFault::none) fault_ = ending_;
}

bool TcpLink::finish_bare_credit() {
  if (!unsent_credit_.empty()) unsent_credit_ = unsent_credit_.subspan(send_some(unsent_credit_));
  return unsent_credit_.empty();
}

std::size_t TcpLink::send_some(std::span<const std::byte> bytes) {
  if (!readiness_.writable) return 0;
  const os::Transfer transfer = socket_.send(bytes);
  if (transfer.result == Result::would_block) readiness_.writable = false;
  if (transfer.result == Result::broken) fault_ = LinkFault::reset;
  return transfer.bytes;
}

bool TcpLink::can_receive_into(std::span<const std::byte> room) const {
  return readiness_.readable && ending_ == LinkFault::none && room.size() > frame_header_bytes;
}

std::optional<std::size_t> TcpLink::receive_some(std::span<std::byte> room) {
  const std::size_t resumed_bytes = sieve_.resume(room);
  const os::Transfer transfer = socket_.receive(room.subspan(resumed_bytes));
  const std::size_t filled_bytes = resumed_bytes + transfer.bytes;
  if (transfer.result == Result::finished) ending_ = LinkFault::closed;
  if (transfer.result == Result::broken) ending_ = LinkFault::reset;
  // A short read has emptied the socket, and the poller will report whatever comes next.
  if (filled_bytes < room.size() && transfer.result != Result::try_later) {
    readiness_.readable = readiness_.hung_up;
  }
  if (transfer.bytes == 0) return std::nullopt;
  const std::size_t frame_bytes = sieve_.sift(room.first(filled_bytes), credit_);
  if (sieve_.has_found_damage()) ending_ = LinkFault::damaged;
  return frame_bytes;
}

}  // namespace relay
