#include "link/handshake.hpp"

#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "relay/base/error.hpp"

namespace relay {
namespace {

/// The digits are the version of everything on the wire.
constexpr std::string_view protocol_name = "RELAY006";

constexpr char diallers_proof = 'D';
constexpr char acceptors_proof = 'A';
constexpr char frame_keys = 'K';
constexpr char narrowing = 'N';
constexpr char fingerprinting = 'F';

void start_sodium() {
  static const bool is_started = ::sodium_init() >= 0;
  if (!is_started) throw Error("could not start libsodium");
}

void fill_randomly(std::span<std::byte> bytes) {
  start_sodium();
  ::randombytes_buf(bytes.data(), bytes.size());
}

Secret::Digest hash(std::span<const std::byte> message, std::span<const std::byte> key) {
  Secret::Digest digest;
  ::crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), digest.size(),
                       reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                       reinterpret_cast<const unsigned char*>(key.data()), key.size());
  return digest;
}

std::string to_hex(std::span<const std::byte> bytes) {
  std::string text(2 * bytes.size() + 1, '\0');
  return ::sodium_bin2hex(text.data(), text.size(),
                          reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace

std::uint64_t random_number() {
  std::uint64_t number = 0;
  fill_randomly(std::as_writable_bytes(std::span{&number, 1}));
  return number;
}

std::string random_secret() {
  std::array<std::byte, 24> bits{};
  fill_randomly(bits);
  return to_hex(bits);
}

Secret::Secret(const std::string& text) {
  start_sodium();
  key_ = hash(std::as_bytes(std::span{text}), {});
}

Secret Secret::with_key(const Digest& key) {
  Secret secret;
  secret.key_ = key;
  return secret;
}

Secret Secret::narrowed(std::uint64_t context) const {
  Secret narrower;
  narrower.key_ = sign(narrowing, std::as_bytes(std::span{&context, 1}));
  return narrower;
}

Secret::Digest Secret::sign(char purpose, std::span<const std::byte> message) const {
  wire::Bytes labelled(message.begin(), message.end());
  labelled.push_back(static_cast<std::byte>(purpose));
  return hash(labelled, key_);
}

std::string Secret::fingerprint() const {
  const Digest digest = sign(fingerprinting, {});
  return to_hex(std::span{digest}.first<16>());
}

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
    state_ = is_signed(acceptors_proof, bytes) ? State::succeeded : State::failed;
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
  const bool is_genuine = is_signed(diallers_proof, answer.subspan(nonce_bytes));
  state_ = is_genuine ? State::succeeded : State::failed;
  emit(is_genuine ? secret_.sign(acceptors_proof, nonces_) : Secret::Digest{});
}

bool Handshake::is_signed(char purpose, std::span<const std::byte> signature) const {
  const Secret::Digest expected = secret_.sign(purpose, nonces_);
  return ::sodium_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

void Handshake::emit(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

std::span<std::byte> Handshake::nonce_of(Role role) {
  return std::span{nonces_}.subspan(role == Role::dialler ? 0 : nonce_bytes, nonce_bytes);
}

}  // namespace relay
