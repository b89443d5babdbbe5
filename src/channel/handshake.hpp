// Each end of a connection proves that it holds the job's secret, and the acceptor that it is the
// one that was called. No I/O.
//
//   acceptor -> dialler   a challenge: the protocol's name and version, and a nonce
//   dialler -> acceptor   its own nonce, the callee, and a keyed hash of the transcript so far
//   acceptor -> dialler   a verdict, which is one of:
//                           another keyed hash of the transcript, if it is that callee
//                           one of the transcript and its own address, if it is somebody else
//                           one of the transcript and how they disagree about encryption
//                           zeros, for "wrong secret"
//                           ones, for "call again", which need not wait for the dialler's turn
//
// The dialler's nonce and the callee may go ahead of the challenge. On a signed connection, zeros
// may follow them until the challenge has come.
//
// The dialler proves itself first, so a stranger who connects learns nothing to guess against. The
// connection's keys are further keyed hashes of the transcript, one for each use and direction.
//
// This only decides who gets in. With an encryption key, TLS follows, under a key that is made of
// both the secret and that one. The request has a hash of the encryption key, so that ends which
// disagree can say so, and nobody on the path can make them.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "channel/callee.hpp"
#include "channel/frame.hpp"
#include "channel/message_mac.hpp"
#include "channel/secret.hpp"
#include "channel/wire.hpp"
#include "os/address.hpp"

namespace relay {

/// The digits are the version of everything on the wire.
inline constexpr std::string_view protocol_name = "RELAY029";

/// About encryption, as one end sees it.
enum class Disagreement : std::uint8_t { none, peer_has_no_key, only_peer_has_a_key, other_key };

/// For a message: it follows the peer's name, and says what to do.
std::string describe(Disagreement disagreement);

class Handshake {
 public:
  enum class State {
    in_progress,
    succeeded,
    failed,
    /// The acceptor holds the secret and is not the callee. A dialler believes that only of the
    /// address that it dialled: the same word passed on from anywhere else is a failure.
    misdirected,
    /// The acceptor has given up for a reason of its own. Anybody can say so, as anybody can stall.
    put_off,
  };

  static Handshake of_dialler(const Secret& secret, Callee callee, const os::Address& dialled);
  static Handshake of_acceptor(const Secret& secret, Callees answers_to, const os::Address& own);

  /// For an acceptor: it is a rendezvous too, whose callers know that secret in place of the other.
  void take_rendezvous_calls(const Secret& secret) { rendezvous_secret_ = secret; }

  /// For an acceptor that no stranger can call, since there is no end to it.
  void allow_padding() { allows_padding_ = true; }

  State state() const { return state_; }
  /// If so, it has failed, although the peer holds the secret.
  Disagreement disagreement() const { return disagreement_; }
  /// What to send now. Each call returns only what earlier ones have not.
  wire::Bytes take_output() { return std::exchange(output_, {}); }
  /// How many bytes the next call of receive() must be given.
  std::size_t expected_bytes() const;
  void receive(std::span<const std::byte> bytes);
  /// A dialler may send the part of its answer that does not depend on the challenge at any time.
  void make_request();
  /// After that, and until it has answered, it may send padding. Returns whether it did.
  bool pad();
  /// For an acceptor that has given no verdict.
  void put_off();

  /// Whether this is a dialler that has given its proof.
  bool has_answered() const { return has_answered_; }
  /// From then on, or once it has succeeded. Nothing without an encryption key.
  std::optional<Secret::Digest> tls_key() const;

  // Once it has succeeded.
  Callee callee() const;
  MessageMacs message_macs() const;
  FrameSequences frame_sequences() const;

 private:
  enum class Role { dialler, acceptor };
  using Nonce = std::array<std::byte, 16>;
  /// Zeros without an encryption key.
  using KeyCheck = std::array<std::byte, 7>;

  struct Challenge {
    std::array<char, 8> protocol{};
    Nonce nonce{};
  };
  struct Request {
    Nonce nonce{};
    Purpose purpose{};
    KeyCheck key_check{};
    std::uint64_t callee_id = 0;
  };
  struct Transcript {
    Challenge challenge;
    Request request;
  };

  Handshake(Role role, const Secret& secret, const os::Address& acceptors_address);

  void answer_challenge(std::span<const std::byte> challenge);
  void judge_answer(std::span<const std::byte> rest);
  void judge_verdict(std::span<const std::byte> verdict);
  KeyCheck own_key_check() const;
  Disagreement compare_keys() const;
  wire::Bytes transcript_and(Disagreement of_dialler) const;
  void emit(std::span<const std::byte> bytes);
  std::span<const std::byte> transcript() const;
  wire::Bytes transcript_and_address() const;

  Role role_;
  Secret secret_;
  std::optional<Secret> rendezvous_secret_;
  os::Address acceptors_address_;
  Callees answers_to_;
  State state_ = State::in_progress;
  Disagreement disagreement_ = Disagreement::none;
  bool has_requested_ = false;
  bool has_answered_ = false;
  bool allows_padding_ = false;
  /// What the acceptor has of the answer, without padding.
  wire::Bytes answer_;
  Transcript transcript_;
  wire::Bytes output_;
};

}  // namespace relay
