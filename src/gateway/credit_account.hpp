// One link's books: the credit that each end has, and what each has asked for. Only running totals
// and present states travel, so the books survive the loss of any frame.
#pragma once

#include <algorithm>

#include "channel/frame.hpp"
#include "gateway/quota.hpp"

namespace relay {

class CreditAccount {
 public:
  explicit CreditAccount(int first_credit)
      : credit_(first_credit), granted_{.blocks = first_credit}, peers_credit_(first_credit) {}

  // Sending.

  int credit() const { return credit_; }
  void spend(int blocks) { credit_ -= blocks; }
  /// For blocks that were sent, and never arrived.
  void refund(int blocks) { credit_ += blocks; }
  /// What the peer wants back, if nothing is waiting to leave.
  int recalled_credit(int standing) const {
    return heard_.recalls_credit ? std::max(credit_ - standing, 0) : 0;
  }
  /// As the last frame had it.
  int told_backlog() const { return static_cast<int>(told_.backlog); }
  bool told_has_more() const { return told_.has_more != 0; }

  // Receiving.

  /// The peer's credit, and the blocks that have arrived and are not yet released.
  Claim& granted() { return granted_; }
  const Claim& granted() const { return granted_; }
  int peers_credit() const { return peers_credit_; }
  /// How many blocks the peer is waiting to be granted.
  int blocks_asked_for() const { return peers_backlog_ + arriving_ - peers_credit_; }
  /// What the peer lacks of so many blocks, counting those that have yet to be released.
  int owed(int blocks) const { return std::max(blocks - granted_.blocks, 0); }
  void grant(int blocks);
  /// The last grant should not wait for a frame that leaves anyway.
  void hurry_grant() { is_grant_urgent_ = true; }
  /// Whether the peer is about to run out of what it has been told, and the rest is worth a frame.
  bool is_peer_running_out(int turn) const;
  /// Whether it has more to send than it has been told that it may.
  bool is_peer_waiting() const { return blocks_asked_for() + untold_ > 0; }
  /// Until the peer has given some back, or used some.
  void recall();
  bool is_grant_urgent() const { return is_grant_urgent_; }

  // Frames.

  /// The news for one that is leaving, which it takes as told.
  LinkNews tell(int backlog, bool has_more, int standing);
  /// With the header of one that brings so many blocks. If they never come whole, the next header
  /// sets that right. False if no sound peer would have sent it.
  [[nodiscard]] bool hear(const LinkNews& news, int blocks);
  /// Those blocks are whole.
  void note_arrival(Time now);
  void note_release();

 private:
  LinkNews told_;
  LinkNews heard_;

  int credit_;

  Claim granted_;
  /// With that of the blocks that are arriving.
  int peers_credit_;
  /// Of that, what no frame has carried yet.
  int untold_ = 0;
  int arriving_ = 0;
  int unreleased_ = 0;
  int peers_backlog_ = 0;
  bool is_grant_urgent_ = false;
};

}  // namespace relay
