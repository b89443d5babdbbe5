#include "link/ucx/escort.hpp"

#include <algorithm>
#include <utility>

#include "link/footprint.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::ucx {
namespace {

/// However short the timeout: connecting takes each end several polls, which may be far apart.
constexpr Duration least_patience = 12s;

}  // namespace

Escort::Escort(Channel::Remains connection, os::Poller& poller, const Introduction& own)
    : connection_(std::move(connection), poller, escort_buffers, /*may_pack=*/false) {
  connection_.begin({.epoch = 1, .item_bytes = 1, .record_bytes = 1});
  if (!say(wire::encode(own))) {
    throw Error(concat("could not send a UCX address of ", own.worker_address.size(),
                       " bytes. Name fewer devices in UCX_NET_DEVICES"));
  }
}

std::optional<Introduction> Escort::listen() {
  connection_.drain();
  std::optional<Introduction> introduction;
  for (auto message = connection_.peek(); !message.empty(); message = connection_.peek()) {
    if (!std::exchange(is_introduced_, true)) {
      introduction = wire::decode<Introduction>(message);
      if (!introduction) fault_ = LinkFault::damaged;
    } else if (const auto counts = wire::decode<MessageCounts>(message)) {
      peers_counts_ = *counts;
      has_fresh_counts_ = true;
    } else {
      fault_ = LinkFault::damaged;
    }
    connection_.release(message.size());
  }
  return introduction;
}

void Escort::examine(const MessageCounts& own, Duration patience) {
  connection_.examine(patience);
  look_for_stall(own, patience);
  // Both ends fall silent once each knows that all has arrived.
  const bool has_news = own.received != received_at_last_look_;
  if (has_news || own.sent > peers_counts_.received) say(wire::encode(own));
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
  if (vain_looks_ * 1s >= std::max(patience, least_patience)) fault_ = LinkFault::reset;
}

bool Escort::say(const wire::Bytes& message) {
  const std::span<std::byte> room = connection_.reserve();
  if (room.size() < message.size()) return false;
  std::ranges::copy(message, room.begin());
  connection_.send(message.size());
  return true;
}

}  // namespace relay::ucx
