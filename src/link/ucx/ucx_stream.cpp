#include "link/ucx/ucx_stream.hpp"

#include <algorithm>
#include <utility>

#include "channel/checksum.hpp"
#include "link/footprint.hpp"

namespace relay::ucx {
namespace {

std::uint64_t checksum_of(const Envelope& envelope) {
  return checksum(std::as_bytes(std::span{&envelope, 1}).first(offsetof(Envelope, checksum)),
                  /*seed=*/0);
}

}  // namespace

UcxStream::UcxStream(Worker& worker, std::unique_ptr<Channel> connection,
                     std::function<void()> on_silence, os::Poller& poller, const BufferSizes& sizes)
    : worker_(worker),
      token_(random_number()),
      escort_(std::move(connection), std::move(on_silence), poller),
      inbox_(ucx_window_bytes(sizes)),
      window_bytes_(ucx_window_bytes(sizes)) {
  if (worker_.is_started()) introduce();
  worker_.add(token_, *this);
}

UcxStream::~UcxStream() {
  worker_.remove(token_);
}

Stream::Health UcxStream::examine(Duration patience) {
  // Nothing is sent before UCX has connected, so until then a new endpoint loses nothing.
  if (counts_.sent == 0 && endpoint_ && endpoint_->has_failed() && fault_ == LinkFault::none)
    connect();
  // The peer is to miss a message that waits for that, as it would one that was lost.
  escort_.examine({std::max<std::uint64_t>(counts_.sent, is_needed_), counts_.received}, patience);
  return Health::sound;
}

void UcxStream::introduce() {
  escort_.introduce({worker_.address(), token_});
}

void UcxStream::connect() {
  const bool is_first_attempt = !endpoint_;
  endpoint_.emplace(worker_.handle(), peer_->worker_address, is_first_attempt);
  endpoint_->await_connection();
}

void UcxStream::accept(const Envelope& envelope, std::span<const std::byte> piece) {
  ++counts_.received;
  const bool is_sound = envelope.checksum == checksum_of(envelope) &&
                        envelope.read_bytes >= read_by_peer_bytes_ &&
                        envelope.read_bytes <= sent_bytes_;
  if (is_sound && inbox_.put(envelope.offset, piece)) {
    read_by_peer_bytes_ = envelope.read_bytes;
  } else {
    note_fault(LinkFault::damaged);
  }
}

void UcxStream::tend() {
  if (auto peer = escort_.listen()) peer_ = std::move(peer);
  note_fault(escort_.fault());
  if (peer_ && !endpoint_ && worker_.is_started() && fault_ == LinkFault::none) connect();
  pay_credit();
  if (counts_.sent > 0 && endpoint_->has_failed()) note_fault(LinkFault::reset);
}

std::size_t UcxStream::write(std::span<const std::span<std::byte>> parts) {
  const std::span<const std::byte> bytes = parts.front();
  if (piece_bytes_ == 0 && can_send()) {
    const std::size_t credit_bytes = read_by_peer_bytes_ + window_bytes_ - sent_bytes_;
    piece_bytes_ = std::min({bytes.size(), credit_bytes, worker_.max_piece_bytes()});
    if (piece_bytes_ > 0) send_message(bytes.first(piece_bytes_));
  }
  // UCX may read the piece from the frame's buffer until it is ready for the next.
  return can_send() ? std::exchange(piece_bytes_, 0) : 0;
}

std::size_t UcxStream::read(std::span<const std::span<std::byte>> parts) {
  std::size_t bytes = 0;
  for (const std::span<std::byte> room : parts) bytes += inbox_.read(room);
  pay_credit();
  return bytes;
}

bool UcxStream::can_send() {
  is_needed_ = true;
  return endpoint_ && endpoint_->is_ready();
}

void UcxStream::send_message(std::span<const std::byte> piece) {
  Envelope envelope{.token = peer_->token, .offset = sent_bytes_, .read_bytes = inbox_.announce()};
  envelope.checksum = checksum_of(envelope);
  sent_bytes_ += piece.size();
  ++counts_.sent;
  endpoint_->send(envelope, piece);
}

void UcxStream::pay_credit() {
  if (inbox_.owes_credit() && can_send()) send_message({});
}

void UcxStream::note_fault(LinkFault fault) {
  if (fault_ == LinkFault::none) fault_ = fault;
}

}  // namespace relay::ucx
