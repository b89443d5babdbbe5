#include "job/switchboard.hpp"

#include <utility>

#include "os/sweep.hpp"

namespace relay {
namespace {

/// Enough for a few retransmissions. A peer that is cut off must not keep this process from
/// exiting.
constexpr Duration longest_hang_up = 2s;
constexpr Duration hang_up_poll = 5ms;

}  // namespace

void Switchboard::wait() {
  poller.wait_until(std::exchange(deadline_, never));
}

void Switchboard::hang_up(std::unique_ptr<Channel> channel, Time now) {
  if (!channel || channel->state() != Channel::State::open) return;
  closing_.push_back({std::move(channel), now + longest_hang_up});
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
    const bool is_delivered = channel.is_flushed() && channel.socket().is_acknowledged();
    return is_delivered || channel.is_closed() || now >= closing.limit;
  });
  if (!closing_.empty()) wake_by(now + hang_up_poll);
}

}  // namespace relay
