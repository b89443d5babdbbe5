// The seam between a porter and a transport: a first-in, first-out path in both directions between
// two processes. It is crossed once a block, never once an item, and no call blocks.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>

#include "os/clock.hpp"
#include "relay/base/rank.hpp"
#include "relay/base/window.hpp"

namespace relay {

/// Which of a conveyor's links: the one to `peer` on a hop, or in the endgame's tree.
struct LinkId {
  static constexpr int tree = -1;

  int hop = 0;
  Rank peer = 0;

  auto operator<=>(const LinkId&) const = default;
};

/// Of a block: wide, or narrow as porter/narrowing.hpp describes.
struct Form {
  /// What an escape takes beyond an item's one record.
  static constexpr std::size_t escape_extra_records = 2;

  bool is_narrow = false;
  /// The second word that a narrow block's records leave out.
  std::uint64_t constant = 0;

  bool operator==(const Form&) const = default;
  /// How many records a block has room for beyond those that it offers, so that an escape is
  /// never split.
  std::size_t spare_records() const { return is_narrow ? escape_extra_records : 0; }
  /// What the constant takes of a block that crosses the network.
  std::size_t constant_bytes() const { return is_narrow ? sizeof constant : 0; }
};

/// What a link carries during one epoch.
struct Cargo {
  std::uint64_t epoch = 0;
  std::size_t item_bytes = 0;
  /// An item and its tag.
  std::size_t record_bytes = 0;

  /// Whether blocks of this size may be narrow.
  bool can_narrow(std::size_t block_bytes) const {
    constexpr std::size_t smallest_block_bytes = 64;
    return item_bytes == sizeof(detail::WordPair) && block_bytes >= smallest_block_bytes;
  }
  /// The sizes in a block of that form.
  Cargo in(const Form& form) const {
    const std::size_t left_out = form.is_narrow ? detail::word_bytes : 0;
    return {epoch, item_bytes - left_out, record_bytes - left_out};
  }
};

/// Why a block is being sent.
enum class SendReason : std::uint8_t {
  full,     ///< More is coming, and the link may wait for it.
  overdue,  ///< More is coming, but all that was sent so far has waited enough.
  last,     ///< No more is known to be coming, so nobody further on should wait for it.
};

/// What a link is keeping from its peer's notice after a send, until more has joined it.
enum class Holding : std::uint8_t {
  nothing,
  begun,      ///< Only what was just sent.
  continued,  ///< Earlier blocks too.
};

enum class LinkFault : std::uint8_t {
  none,
  closed,      ///< The peer has let go of the link, and all that it sent has been read.
  reset,       ///< The connection broke, and the link can't get another.
  damaged,     ///< Bytes arrived that make no sense, and that can't be had again.
  mismatched,  ///< The peer began this epoch with another item size.
};

struct LinkTraffic {
  std::uint64_t frames_sent = 0;
  std::uint64_t wire_bytes = 0;
};

/// One end's part in the question whether a network holds anything up.
struct Transit {
  /// Bytes sent less bytes arrived, modulo 2^64. Over all ends, that is what is on the network.
  std::uint64_t balance = 0;
  /// It has something that may yet leave without a word from its peer.
  bool may_send = false;
};

/// Every span holds whole records of one form, and is followed by detail::window_slack_bytes that
/// may be touched. A link with a fault gives only empty spans.
class Link {
 public:
  Link() = default;
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  virtual ~Link() = default;

  /// All of the last epoch's records must have been released, at both ends. The peer may begin
  /// earlier or later: what it sends is held back until this end is in the same epoch.
  virtual void begin(const Cargo& cargo) = 0;

  /// Whether the room that this end fills is read only after it has left the cache.
  virtual bool outlasts_the_cache() const { return false; }
  /// Room to fill in place, or none for now. Until the send() that must follow, the link may hold
  /// back what was sent before.
  virtual std::span<std::byte> reserve() = 0;
  /// For the blocks that this end begins from now on. A link need not heed it.
  void prefer(const Form& form) { preferred_form_ = form; }
  /// Of the room last reserved.
  const Form& room_form() const { return room_form_; }
  /// How many of the items in that room are escapes. Say so before sending it.
  void note_escapes(std::size_t escapes) { escapes_ = escapes; }
  /// Sends the front of the room last reserved, or all of it and spare records, and gives up the
  /// rest. With no bytes, it needs no room, and only the reason counts.
  virtual Holding send(std::size_t bytes, SendReason reason) = 0;
  /// Carries on with earlier sends. Returns whether they have all left this process.
  virtual bool drain() { return true; }

  /// False if what has arrived can wait, in which case the peer will say when it can't. It may say
  /// so only once, for all the links of its hop.
  virtual bool is_pressing() { return true; }
  /// The oldest records not yet released, or none for now.
  virtual std::span<const std::byte> peek() = 0;
  /// Of the records last peeked.
  const Form& peeked_form() const { return peeked_form_; }
  /// Whether the peer had said, by the last peek(), that more is coming than has arrived.
  virtual bool has_more() const { return false; }
  /// Gives up the front of what was last peeked.
  virtual void release(std::size_t bytes) = 0;

  /// Whether it is to call for another connection if its own has broken. Say no while the peer may
  /// have let go in good order. If it has not, it can call.
  void set_needed(bool is_needed) { is_needed_ = is_needed; }
  /// Nobody waits for what it may bring, so it is not probed while it has nothing to send.
  void set_in_background(bool is_in_background) { is_in_background_ = is_in_background; }

  /// For a job that has halted. The agents must hear of all the links that have carried nothing for
  /// the timeout, or they might blame the wrong ends.
  virtual void report_if_dead(Time /*now*/) {}

  /// For a conveyor that will hardly be used again: its connection may go on to serve another link.
  /// This link takes that for a breakage, and its peer is told nothing.
  virtual void part_with_connection() {}

  /// May cost a system call.
  virtual Transit transit() { return {}; }

  /// For a reader who finds that the records make no sense, and will not read past that point.
  void note_damage() { fault_ = LinkFault::damaged; }
  LinkFault fault() const { return fault_; }
  const LinkTraffic& traffic() const { return traffic_; }

 protected:
  Form preferred_form_;
  Form room_form_;
  std::size_t escapes_ = 0;
  Form peeked_form_;
  LinkFault fault_ = LinkFault::none;
  bool is_needed_ = false;
  bool is_in_background_ = false;
  LinkTraffic traffic_;
};

}  // namespace relay
