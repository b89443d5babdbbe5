#include "channel/handshake.hpp"

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace relay {
namespace {

using enum Secret::Use;

constexpr std::size_t diallers_proof_bytes = Secret::shortest_signature_bytes;

constexpr Secret::Digest call_again = [] {
  Secret::Digest ones{};
  ones.fill(std::byte{0xff});
  return ones;
}();

template <typename Message>
std::span<const std::byte> bytes_of(const Message& message) {
  static_assert(std::has_unique_object_representations_v<Message>, "it must have no padding");
  return std::as_bytes(std::span{&message, 1});
}

template <typename Message>
Message from_front_of(std::span<const std::byte> bytes) {
  Message message;
  std::memcpy(&message, bytes.data(), sizeof message);
  return message;
}

/// The same at both ends.
std::string text_of(const os::Address& address) {
  if (address.is_local()) return {reinterpret_cast<const char*>(address.data()), address.length()};
  return address.unmapped().to_string();
}

Disagreement from_the_other_end(Disagreement disagreement) {
  using enum Disagreement;
  if (disagreement == peer_has_no_key) return only_peer_has_a_key;
  return disagreement == only_peer_has_a_key ? peer_has_no_key : disagreement;
}

}  // namespace

std::string describe(Disagreement disagreement) {
  using enum Disagreement;
  const std::string how = disagreement == peer_has_no_key ? "does not encrypt, and this one does"
                          : disagreement == other_key     ? "has another encryption key"
                                                          : "encrypts, and this one has no key";
  return how + ". Give all of a job the same key, in --key-file or RELAY_KEY_FILE, or give none";
}

Handshake::Handshake(Role role, const Secret& secret, const os::Address& acceptors_address)
    : role_(role), secret_(secret), acceptors_address_(acceptors_address) {}

Handshake Handshake::of_dialler(const Secret& secret, Callee callee, const os::Address& dialled) {
  Handshake handshake{Role::dialler, secret, dialled};
  Request& request = handshake.transcript_.request;
  request = {.purpose = callee.purpose, .callee_id = callee.id};
  fill_randomly(request.nonce);
  request.key_check = handshake.own_key_check();
  return handshake;
}

Handshake Handshake::of_acceptor(const Secret& secret, Callees answers_to, const os::Address& own) {
  Handshake handshake{Role::acceptor, secret, own};
  handshake.answers_to_ = std::move(answers_to);
  Challenge& challenge = handshake.transcript_.challenge;
  std::ranges::copy(protocol_name, challenge.protocol.begin());
  fill_randomly(challenge.nonce);
  handshake.emit(bytes_of(challenge));
  return handshake;
}

std::size_t Handshake::expected_bytes() const {
  if (role_ == Role::acceptor) return sizeof(Request) + diallers_proof_bytes - answer_.size();
  return has_answered_ ? sizeof(Secret::Digest) : sizeof(Challenge);
}

void Handshake::receive(std::span<const std::byte> bytes) {
  if (role_ == Role::acceptor) {
    judge_answer(bytes);
  } else if (!has_answered_) {
    answer_challenge(bytes);
  } else {
    judge_verdict(bytes);
  }
}

void Handshake::make_request() {
  if (role_ == Role::dialler && !std::exchange(has_requested_, true))
    emit(bytes_of(transcript_.request));
}

bool Handshake::pad() {
  if (!has_requested_ || has_answered_) return false;
  output_.emplace_back();
  return true;
}

void Handshake::put_off() {
  state_ = State::put_off;
  emit(call_again);
}

Callee Handshake::callee() const {
  return {transcript_.request.purpose, transcript_.request.callee_id};
}

std::optional<Secret::Digest> Handshake::tls_key() const {
  if (!secret_.encryption_key()) return std::nullopt;
  return Secret::with_key(*secret_.encryption_key())
      .sign(Secret::Use::tls_key, secret_.sign(Secret::Use::tls_key, transcript()));
}

MessageMacs Handshake::message_macs() const {
  MessageMacs macs{.sending = MessageMac{secret_.sign(diallers_message_key, transcript())},
                   .receiving = MessageMac{secret_.sign(acceptors_message_key, transcript())}};
  if (role_ == Role::acceptor) std::swap(macs.sending, macs.receiving);
  return macs;
}

FrameSequences Handshake::frame_sequences() const {
  const auto keys =
      from_front_of<std::array<std::uint64_t, 4>>(secret_.sign(frame_keys, transcript()));
  FrameSequences sequences{.sending = FrameSequence{keys[0], keys[1]},
                           .receiving = FrameSequence{keys[2], keys[3]}};
  if (role_ == Role::acceptor) std::swap(sequences.sending, sequences.receiving);
  return sequences;
}

void Handshake::answer_challenge(std::span<const std::byte> challenge) {
  transcript_.challenge = from_front_of<Challenge>(challenge);
  if (!std::ranges::equal(transcript_.challenge.protocol, protocol_name)) {
    state_ = State::failed;
    return;
  }
  const Secret::Digest proof = secret_.sign(diallers_proof, transcript());
  make_request();
  emit(std::span{proof}.first(diallers_proof_bytes));
  has_answered_ = true;
}

void Handshake::judge_answer(std::span<const std::byte> rest) {
  wire::Bytes answer = std::exchange(answer_, {});
  answer.insert(answer.end(), rest.begin(), rest.end());
  transcript_.request = from_front_of<Request>(answer);
  if (rendezvous_secret_ && callee() == Callee{Purpose::rendezvous}) {
    secret_ = *rendezvous_secret_;
    answers_to_ = {callee()};
  }
  if (!secret_.has_signed(diallers_proof, transcript(),
                          std::span{answer}.subspan(sizeof(Request)))) {
    // A proof may begin with a zero too, so only its failure shows that one is padding.
    if (allows_padding_ && answer[sizeof(Request)] == std::byte{}) {
      answer.erase(answer.begin() + sizeof(Request));
      answer_ = std::move(answer);
      return;
    }
    state_ = State::failed;
    emit(Secret::Digest{});
  } else if (std::ranges::find(answers_to_, callee()) == answers_to_.end()) {
    state_ = State::misdirected;
    emit(secret_.sign(misdirection, transcript_and_address()));
  } else if (disagreement_ = compare_keys(); disagreement_ != Disagreement::none) {
    state_ = State::failed;
    emit(
        secret_.sign(Secret::Use::disagreement, transcript_and(from_the_other_end(disagreement_))));
  } else {
    state_ = State::succeeded;
    emit(secret_.sign(acceptors_proof, transcript()));
  }
}

void Handshake::judge_verdict(std::span<const std::byte> verdict) {
  if (secret_.has_signed(acceptors_proof, transcript(), verdict)) {
    state_ = State::succeeded;
  } else if (secret_.has_signed(misdirection, transcript_and_address(), verdict)) {
    state_ = State::misdirected;
  } else if (std::ranges::equal(verdict, call_again)) {
    state_ = State::put_off;
  } else {
    state_ = State::failed;
    using enum Disagreement;
    for (const Disagreement kind : {peer_has_no_key, only_peer_has_a_key, other_key}) {
      if (secret_.has_signed(Secret::Use::disagreement, transcript_and(kind), verdict))
        disagreement_ = kind;
    }
  }
}

Handshake::KeyCheck Handshake::own_key_check() const {
  if (!secret_.encryption_key()) return {};
  auto check = from_front_of<KeyCheck>(Secret::with_key(*secret_.encryption_key())
                                           .sign(encryption_key_check, transcript_.request.nonce));
  check[0] |= std::byte{1};
  return check;
}

Disagreement Handshake::compare_keys() const {
  const KeyCheck& of_dialler = transcript_.request.key_check;
  if (of_dialler == own_key_check()) return Disagreement::none;
  if (of_dialler == KeyCheck{}) return Disagreement::peer_has_no_key;
  return secret_.encryption_key() ? Disagreement::other_key : Disagreement::only_peer_has_a_key;
}

wire::Bytes Handshake::transcript_and(Disagreement of_dialler) const {
  wire::Bytes bytes(transcript().begin(), transcript().end());
  bytes.push_back(static_cast<std::byte>(of_dialler));
  return bytes;
}

void Handshake::emit(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

std::span<const std::byte> Handshake::transcript() const {
  return bytes_of(transcript_);
}

wire::Bytes Handshake::transcript_and_address() const {
  wire::Bytes bytes = wire::encode(text_of(acceptors_address_));
  bytes.insert(bytes.begin(), transcript().begin(), transcript().end());
  return bytes;
}

}  // namespace relay
