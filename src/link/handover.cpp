#include "link/handover.hpp"

#include <algorithm>
#include <cstring>

#include "channel/frame.hpp"

namespace relay {
namespace {

constexpr std::size_t drained_at_once_bytes = 16 << 10;

template <typename Value>
std::span<std::byte> bytes_of(Value& value) {
  return std::as_writable_bytes(std::span{&value, 1});
}

}  // namespace

Handover::State Handover::step() {
  const bool is_dialler = role_ == Role::dialler;
  if (state_ == State::idle) {
    if (drain() && !is_dialler) look_for_offer();
  } else if (state_ == State::offered && is_dialler) {
    write();
    look_for_answer();
  } else if (state_ == State::offered) {
    if (drain()) state_ = State::broken;
  } else if (state_ == State::accepting) {
    write();
    if (unwritten_.empty()) state_ = State::agreed;
  }
  if (state_ != State::agreed && stream_.fault() != LinkFault::none) state_ = State::broken;
  return state_;
}

void Handover::make(const Offer& offer) {
  // An old link that still reads takes the offer for a damaged frame, and hangs up at once.
  static_assert(sizeof(Message) >= frame_header_bytes);
  // From here on it reads only a few bytes at a time.
  drain();
  message_.offer = offer;
  message_.signature = key_.sign(Secret::Use::diallers_proof, bytes_of(message_.offer));
  answer_ = key_.sign(Secret::Use::acceptors_proof, bytes_of(message_.offer));
  unwritten_ = bytes_of(message_);
  state_ = State::offered;
}

void Handover::accept() {
  answer_ = key_.sign(Secret::Use::acceptors_proof, bytes_of(message_.offer));
  unwritten_ = answer_;
  state_ = State::accepting;
}

bool Handover::drain() {
  bool has_read = false;
  while (stream_.is_readable() && stream_.fault() == LinkFault::none) {
    std::array<std::byte, sizeof(Message) + drained_at_once_bytes> buffer;
    const std::span<std::byte> room = std::span{buffer}.subspan(sizeof(Message));
    const std::size_t bytes = stream_.read({&room, 1});
    if (bytes == 0) break;
    std::memcpy(buffer.data(), &message_, sizeof message_);
    std::memcpy(&message_, buffer.data() + bytes, sizeof message_);
    has_read = true;
  }
  return has_read;
}

void Handover::look_for_offer() {
  if (key_.has_signed(Secret::Use::diallers_proof, bytes_of(message_.offer), message_.signature))
    state_ = State::offered;
}

void Handover::look_for_answer() {
  while (stream_.is_readable() && stream_.fault() == LinkFault::none) {
    Secret::Digest latest = answer_;
    const std::span<std::byte> room = std::span{latest}.subspan(matched_bytes_);
    const std::size_t bytes = stream_.read({&room, 1});
    if (bytes == 0) return;
    std::span<const std::byte> match = std::span{latest}.first(matched_bytes_ + bytes);
    while (!std::equal(match.begin(), match.end(), answer_.begin())) match = match.subspan(1);
    matched_bytes_ = match.size();
    if (matched_bytes_ < answer_.size()) continue;
    state_ = State::agreed;
    return;
  }
}

void Handover::write() {
  while (!unwritten_.empty() && stream_.fault() == LinkFault::none) {
    const std::size_t bytes = stream_.write({&unwritten_, 1});
    if (bytes == 0) return;
    unwritten_ = unwritten_.subspan(bytes);
  }
}

}  // namespace relay
