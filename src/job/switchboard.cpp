#include "job/switchboard.hpp"

#include <algorithm>
#include <utility>

#include "os/sweep.hpp"

namespace relay {
namespace {

/// Enough for a few retransmissions. A peer that is cut off must not keep this process from
/// exiting.
constexpr Duration longest_hang_up = 2s;
/// Looks grow further apart, because after a split there are dozens that will never be answered.
constexpr Duration shortest_hang_up_poll = 5ms;
constexpr int waits_per_hang_up_poll = 4;

}  // namespace

void Switchboard::enter(const SharedRoster& roster, Rank self) {
  round_trip_ = {};
  thirds.enter(roster, self);
  kept.enter(roster);
  std::erase_if(paths_, [&](const auto& path) { return thirds.find(path.first) == nullptr; });
  for (auto& [host, path] : paths_) path.enter_generation();
}

HostPath& Switchboard::path_to(AgentId host) {
  return paths_.try_emplace(host, thirds, board, budget, host, timeouts.timeout).first->second;
}

std::optional<Time> Switchboard::detoured_since(AgentId host) const {
  const auto path = paths_.find(host);
  return path != paths_.end() ? path->second.detoured_since() : std::nullopt;
}

void Switchboard::wait() {
  poller.wait_until(std::exchange(deadline_, never));
}

void Switchboard::note_round_trip(const os::Socket& socket) {
  if (socket.is_local()) return;
  // No more is promised, and one bad sample must not hold up every later call for long.
  const Duration longest = timeouts.timeout / 4;
  round_trip_ = std::max(round_trip_, std::min(socket.peer_signs().round_trip, longest));
}

void Switchboard::hang_up(std::unique_ptr<Channel> channel, Time now) {
  if (!channel || channel->state() != Channel::State::open) return;
  closing_.push_back({std::move(channel), now, now});
  wake_by(now);
}

void Switchboard::continue_hanging_up(Time now) {
  sweep(closing_, [&](Closing& closing) {
    Channel& channel = *closing.channel;
    // Closing with bytes unread would reset the connection, and the peer could not tell why.
    try {
      while (channel.receive()) continue;
    } catch (const os::Exhausted&) {
      // Nothing that it sent was wanted, and the channel is now closed.
    }
    if (channel.is_closed()) return true;
    if (now >= closing.next_poll) {
      const Time limit = closing.since + longest_hang_up;
      if (now >= limit || (channel.is_flushed() && channel.socket().is_acknowledged())) return true;
      const Duration gap = (now - closing.since) / waits_per_hang_up_poll;
      closing.next_poll = std::min(limit, now + std::max(gap, shortest_hang_up_poll));
    }
    wake_by(closing.next_poll);
    return false;
  });
}

}  // namespace relay
