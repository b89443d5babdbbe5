// How a connection whose link has ended comes to serve another link between the same two processes.
// No I/O of its own.
//
//   dialler -> acceptor   an offer, which names the new link and is signed
//   acceptor -> dialler   another signature of that offer
//
// Each may come behind any part of what the old link had sent, and all of that is dropped. The
// dialler sends nothing more until it is answered, so an offer is always the last that has come.
// The new link's frames may follow the answer at once, so the dialler never reads past it.
//
// tests/model/handover.pml has the model.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "channel/secret.hpp"
#include "link/stream.hpp"

namespace relay {

class Handover {
 public:
  enum class Role : std::uint8_t { dialler, acceptor };
  enum class State : std::uint8_t {
    idle,
    offered,    ///< The dialler waits for the answer, or the acceptor for accept().
    accepting,  ///< The acceptor's stream has yet to take all of the answer.
    agreed,     ///< All that the stream brings from now on is the new link's.
    broken,
  };

  struct Offer {
    std::uint64_t roster_id = 0;
    /// The fingerprint of the dialler's plan for the conveyor.
    std::uint64_t plan = 0;
    std::uint64_t conveyor = 0;
    std::int64_t hop = 0;

    bool operator==(const Offer&) const = default;
  };

  /// Both ends must have the same `key`, and it must belong to the link that has ended.
  Handover(Stream& stream, const Secret& key, Role role)
      : stream_(stream), key_(key), role_(role) {}
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;

  /// Call whenever the stream may have stirred, and after each of the next two.
  State step();
  /// For a dialler that is idle.
  void make(const Offer& offer);
  /// For an acceptor that has an offer.
  void accept();

  Role role() const { return role_; }
  State state() const { return state_; }
  const Offer& offer() const { return message_.offer; }

 private:
  struct Message {
    Offer offer;
    Secret::Digest signature{};
  };

  /// Reads all that has come, and keeps only its end in `message_`. Returns whether there was any.
  bool drain();
  void look_for_offer();
  void look_for_answer();
  void write();

  Stream& stream_;
  Secret key_;
  Role role_;
  State state_ = State::idle;
  Message message_;
  Secret::Digest answer_{};
  std::span<std::byte> unwritten_;
  /// So much of the answer's front is the last that the dialler has read.
  std::size_t matched_bytes_ = 0;
};

}  // namespace relay
