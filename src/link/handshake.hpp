// Each end of a connection proves that it holds the job's secret. No I/O.
//
//   acceptor -> dialler   a challenge: the protocol's name and version, and a nonce
//   dialler -> acceptor   its own nonce, and a keyed hash of both
//   acceptor -> dialler   another keyed hash of both, or zeros for "wrong secret"
//
// The dialler proves itself first, so a stranger who connects learns nothing to guess against.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <utility>

#include "link/frame.hpp"
#include "link/secret.hpp"
#include "link/wire.hpp"

namespace relay {

class Handshake {
 public:
  enum class Role { dialler, acceptor };
  enum class State { in_progress, succeeded, failed };

  Handshake(Role role, const Secret& secret);

  State state() const { return state_; }
  /// What to send now. Each call returns only what earlier ones have not.
  wire::Bytes take_output() { return std::exchange(output_, {}); }
  /// How many bytes the next call of receive() must be given.
  std::size_t expected_bytes() const;
  void receive(std::span<const std::byte> bytes);

  /// Once it has succeeded.
  FrameSequences frame_sequences() const;

 private:
  static constexpr std::size_t nonce_bytes = 16;

  void answer_challenge(std::span<const std::byte> challenge);
  void judge_answer(std::span<const std::byte> answer);
  void emit(std::span<const std::byte> bytes);
  std::span<std::byte> nonce_of(Role role);

  Role role_;
  Secret secret_;
  State state_ = State::in_progress;
  bool has_answered_ = false;
  std::array<std::byte, 2 * nonce_bytes> nonces_{};
  wire::Bytes output_;
};

}  // namespace relay
