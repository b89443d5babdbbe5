// The connection that this agent dialled, and how much of what it wrote the peer's kernel has.
#pragma once

#include <vector>

#include "membership/detector/call.hpp"

namespace relay::detector {

class Outbound {
 public:
  /// Null if there is none.
  Connection* connection() const { return connection_.get(); }
  bool is_up() const { return connection_ != nullptr; }
  bool has_been_up() const { return opened_at_ != Time{}; }
  bool has_small_packets() const { return false_starts_ > 0 && false_starts_ % 2 == 0; }
  Time opened_at() const { return opened_at_; }
  bool is_all_acknowledged() const { return writes_.empty(); }
  /// Something may be written without waiting behind anything else.
  bool is_clear() const { return is_up() && is_all_acknowledged(); }
  /// Nothing waits to be acknowledged, flushed or sent again.
  bool is_settled() const { return writes_.empty() && !is_full_ && !has_missed_messages_; }
  /// The peer's kernel has all that was sent, but for pings.
  bool is_told() const { return is_up() && writes_to_tell_ == 0 && !has_missed_messages_; }
  /// The first write that is not acknowledged, but for this agent's pauses. Never, if all are.
  Time unacknowledged_since() const { return unacknowledged_since_; }
  /// When the last write that is acknowledged was made, and when that was seen.
  Time received_at() const { return received_at_; }
  Time moved_at() const { return moved_at_; }
  /// When the connection was last known to carry what is written.
  Time sound_at() const { return std::max(answered_before_writes_, received_at_); }
  /// The last write probably took retries, and only another will end the kernel's back-off.
  bool is_backed_off() const { return is_backed_off_; }

  /// In place of any that stands. What was written to that one may have been lost.
  void open(std::unique_ptr<Connection> connection, Time now);
  void drop() { connection_.reset(); }
  /// The peer's last answer was at `answered_at`.
  void write(const wire::Bytes& message, Time answered_at, Time now);
  /// The last write was no ping.
  void mark_as_news() { writes_to_tell_ = writes_.size(); }
  /// If not, that is remembered for has_room_again(). No more than one step's messages pile up in
  /// front of a paused peer.
  bool admits_message();
  /// Whether messages were missed, and can be sent now. Call once a step.
  bool has_room_again();
  /// If more has been acknowledged, returns what unacknowledged_since() was until now.
  std::optional<Time> collect_acknowledgements(Time now);
  void set_backed_off(bool is_backed_off) { is_backed_off_ = is_backed_off; }
  /// This agent may have been stopped just before a write of its last step. Call once a step.
  void discount(Duration pause, Time now);

 private:
  void choose_packet_size();

  std::unique_ptr<Connection> connection_;
  Time opened_at_{};
  /// How many connections in a row have opened, and not carried their first messages.
  unsigned false_starts_ = 0;
  /// The times of those that are not known to be acknowledged.
  std::vector<Time> writes_;
  /// How many of them it takes for the peer to have all but the pings.
  std::size_t writes_to_tell_ = 0;
  Time unacknowledged_since_ = never;
  Time received_at_{};
  Time moved_at_{};
  Time answered_before_writes_{};
  bool may_be_unsent_ = false;
  bool is_backed_off_ = false;
  bool is_full_ = false;
  bool has_missed_messages_ = false;
};

}  // namespace relay::detector
