#include "membership/detector/outbound.hpp"

#include <algorithm>
#include <utility>

#include "membership/detector/timing.hpp"

namespace relay::detector {

void Outbound::open(std::unique_ptr<Connection> connection, Time now) {
  connection_ = std::move(connection);
  connection_->keep_alive(0s);
  choose_packet_size();
  opened_at_ = now;
  writes_.clear();
  unacknowledged_since_ = never;
  has_missed_messages_ = true;
}

/// A path may pass each handshake and no message, and a peer that can be called is never named. So
/// the news must get through as the handshake did. Congestion is the likelier cause, and there more
/// packets do harm, so only every other connection tries that.
void Outbound::choose_packet_size() {
  const bool was_false_start = !writes_.empty() && writes_.front() <= opened_at_;
  false_starts_ = was_false_start ? false_starts_ + 1 : 0;
  if (has_small_packets()) connection_->use_small_packets();
}

void Outbound::write(const wire::Bytes& message, Time answered_at, Time now) {
  connection_->send(message);
  is_backed_off_ = false;
  if (writes_.empty()) answered_before_writes_ = answered_at;
  writes_.push_back(now);
  may_be_unsent_ |= unacknowledged_since_ == never;
  unacknowledged_since_ = std::min(unacknowledged_since_, now);
}

bool Outbound::admits_message() {
  if (!connection_) return false;
  has_missed_messages_ |= is_full_;
  return !has_missed_messages_;
}

bool Outbound::has_room_again() {
  is_full_ = !connection_ || !connection_->is_flushed();
  return !is_full_ && std::exchange(has_missed_messages_, false);
}

/// On a slow network something is always on its way, so each message counts by itself.
std::optional<Time> Outbound::collect_acknowledgements(Time now) {
  if (!connection_ || writes_.empty()) return std::nullopt;
  const std::size_t waiting = connection_->count_unacknowledged();
  if (waiting >= writes_.size()) return std::nullopt;
  const auto rest = writes_.end() - static_cast<std::ptrdiff_t>(waiting);
  received_at_ = *(rest - 1);
  moved_at_ = now;
  writes_to_tell_ -= std::min(writes_to_tell_, writes_.size() - waiting);
  writes_.erase(writes_.begin(), rest);
  const Time next = waiting == 0 ? never : std::max(unacknowledged_since_, writes_.front());
  return std::exchange(unacknowledged_since_, next);
}

void Outbound::discount(Duration pause, Time now) {
  const bool counts = std::exchange(may_be_unsent_, false) || pause < own_pause;
  if (counts && unacknowledged_since_ <= now - pause) unacknowledged_since_ += pause;
}

}  // namespace relay::detector
