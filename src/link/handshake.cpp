#include "link/handshake.hpp"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace relay {
namespace {

using enum Secret::Use;

/// The digits are the version of everything on the wire.
constexpr std::string_view protocol_name = "RELAY008";

}  // namespace

Handshake::Handshake(Role role, const Secret& secret) : role_(role), secret_(secret) {
  fill_randomly(nonce_of(role));
  if (role == Role::acceptor) {
    emit(std::as_bytes(std::span{protocol_name}));
    emit(nonce_of(role));
  }
}

std::size_t Handshake::expected_bytes() const {
  if (role_ == Role::acceptor) return nonce_bytes + sizeof(Secret::Digest);
  return has_answered_ ? sizeof(Secret::Digest) : protocol_name.size() + nonce_bytes;
}

void Handshake::receive(std::span<const std::byte> bytes) {
  if (role_ == Role::acceptor) {
    judge_answer(bytes);
  } else if (!has_answered_) {
    answer_challenge(bytes);
  } else {
    state_ = secret_.has_signed(acceptors_proof, nonces_, bytes) ? State::succeeded : State::failed;
  }
}

FrameSequences Handshake::frame_sequences() const {
  const Secret::Digest digest = secret_.sign(frame_keys, nonces_);
  std::array<std::uint64_t, 2> keys{};
  std::memcpy(keys.data(), digest.data(), sizeof keys);
  if (role_ == Role::acceptor) std::swap(keys[0], keys[1]);
  return {.sending = FrameSequence{keys[0]}, .receiving = FrameSequence{keys[1]}};
}

void Handshake::answer_challenge(std::span<const std::byte> challenge) {
  if (std::memcmp(challenge.data(), protocol_name.data(), protocol_name.size()) != 0) {
    state_ = State::failed;
    return;
  }
  std::ranges::copy(challenge.last(nonce_bytes), nonce_of(Role::acceptor).begin());
  emit(nonce_of(Role::dialler));
  emit(secret_.sign(diallers_proof, nonces_));
  has_answered_ = true;
}

void Handshake::judge_answer(std::span<const std::byte> answer) {
  std::ranges::copy(answer.first(nonce_bytes), nonce_of(Role::dialler).begin());
  const bool is_genuine = secret_.has_signed(diallers_proof, nonces_, answer.subspan(nonce_bytes));
  state_ = is_genuine ? State::succeeded : State::failed;
  emit(is_genuine ? secret_.sign(acceptors_proof, nonces_) : Secret::Digest{});
}

void Handshake::emit(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

std::span<std::byte> Handshake::nonce_of(Role role) {
  return std::span{nonces_}.subspan(role == Role::dialler ? 0 : nonce_bytes, nonce_bytes);
}

}  // namespace relay
