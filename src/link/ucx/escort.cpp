#include "link/ucx/escort.hpp"

#include <algorithm>
#include <utility>

#include "link/footprint.hpp"

namespace relay::ucx {
namespace {

/// However short the timeout: connecting takes each end several polls, which may be far apart.
constexpr Duration least_patience = 12s;

}  // namespace

Escort::Escort(std::unique_ptr<Channel> connection, std::function<void()> on_silence,
               os::Poller& poller)
    : connection_(std::move(connection)), on_silence_(std::move(on_silence)) {
  connection_->move_to(poller);
  connection_->socket().limit_buffers(escort_socket_bytes);
}

std::optional<Introduction> Escort::listen() {
  std::optional<Introduction> introduction;
  while (const auto message = connection_->receive()) {
    // No introduction is as short as the counts.
    if (const auto counts = wire::decode<MessageCounts>(*message)) {
      peers_counts_ = *counts;
      has_fresh_counts_ = true;
    } else if (!std::exchange(is_introduced_, true)) {
      introduction = wire::decode<Introduction>(*message);
      if (!introduction) fault_ = LinkFault::damaged;
    } else {
      fault_ = LinkFault::damaged;
    }
  }
  if (fault_ == LinkFault::none && connection_->is_closed()) {
    const bool is_orderly = connection_->state() == Channel::State::finished;
    fault_ = is_orderly ? LinkFault::closed : LinkFault::reset;
  }
  return introduction;
}

void Escort::examine(const MessageCounts& own, Duration patience) {
  const os::PeerSigns signs = connection_->socket().peer_signs();
  if (signs.is_deaf(patience / 2) && on_silence_) on_silence_();
  if (signs.is_deaf(patience)) fault_ = LinkFault::reset;
  // After a cut of the whole path, the fabric needs time to retry.
  if (stall_detector_.look(signs, Clock::now()) == Stream::Health::stalled) vain_looks_ = 0;
  look_for_stall(own, patience);
  // Both ends fall silent once each knows that all has arrived.
  const bool has_news = own.received != received_at_last_look_;
  if ((has_news || own.sent > peers_counts_.received) && connection_->is_flushed()) {
    connection_->send(wire::encode(own));
  }
  received_at_last_look_ = own.received;
}

/// Only seconds in which both ends are known to have polled UCX count, so no pause of either does.
void Escort::look_for_stall(const MessageCounts& own, Duration patience) {
  const bool is_peer_running = std::exchange(has_fresh_counts_, false);
  if (own.received != received_at_last_look_) {
    vain_looks_ = 0;
  } else if (is_peer_running && peers_counts_.sent > own.received) {
    ++vain_looks_;
  }
  const Duration limit = std::max(patience, least_patience);
  if (vain_looks_ * 1s >= limit / 2 && on_silence_) on_silence_();
  if (vain_looks_ * 1s >= limit) fault_ = LinkFault::reset;
}

}  // namespace relay::ucx
