#include "job/tethers.hpp"

#include <algorithm>
#include <utility>

#include "job/disowning.hpp"
#include "os/sweep.hpp"

namespace relay {

Tethers::Tethers(Switchboard& switchboard, const Generation& generation, Membership& membership,
                 Channels inherited, Time now)
    : switchboard_(switchboard),
      generation_(generation),
      membership_(membership),
      channels_(std::move(inherited)),
      calls_due_(now + switchboard.timeouts.timeout) {
  for (const auto& [rank, channel] : channels_) {
    membership_.witness().note_tether(rank, channel ? Tether::open : Tether::closed);
  }
  for (Rank rank = 0; rank < generation.roster.size(); ++rank) {
    if (!channels_.contains(rank)) dial(rank);
  }
}

void Tethers::welcome(Rank rank, std::unique_ptr<Channel> channel) {
  channels_[rank] = std::move(channel);
  membership_.witness().note_tether(rank, Tether::open);
}

void Tethers::listen(Time now) {
  follow_calls(now);
  sweep(channels_, [&](auto& entry) {
    auto& [rank, channel] = entry;
    if (!channel || !read(rank, channel, now)) return false;
    membership_.witness().note_tether(rank, Tether::none);
    dial(rank);
    return true;
  });
}

void Tethers::disown_the_lost(Time now) {
  if (!membership_.is_alarmed()) return;
  std::erase_if(calls_, [&](const auto& entry) { return membership_.is_lost(entry.first); });
  sweep(channels_, [&](auto& entry) {
    auto& [rank, channel] = entry;
    if (!channel || !membership_.is_lost(rank)) return false;
    // It stays open for now, because a close that the network has held back would still count.
    const auto [expiry, is_new] = expiries_.emplace(rank, now + switchboard_.timeouts.timeout);
    if (is_new) disown(*channel);
    if (now < expiry->second) {
      switchboard_.wake_by(expiry->second);
      return false;
    }
    membership_.witness().note_tether(rank, Tether::none);
    return true;
  });
}

void Tethers::say_farewell(const Farewell& farewell, Time now) {
  const wire::Bytes parting = wire::encode(Parting{generation_.roster.id, farewell});
  for (auto& [rank, channel] : release()) {
    if (channel) channel->send(parting);
    switchboard_.hang_up(std::move(channel), now);
  }
}

Tethers::Channels Tethers::release() {
  sweep(channels_, [&](auto& entry) {
    auto& [rank, channel] = entry;
    // One that is itself excluded forgets whom it had named.
    if (!membership_.is_lost(rank) && !expiries_.contains(rank)) return false;
    if (channel) disown(*channel);
    return true;
  });
  return std::exchange(channels_, {});
}

void Tethers::dial(Rank rank) {
  if (!dials_tether(generation_.roster, generation_.self, rank)) return;
  calls_.try_emplace(rank, switchboard_, address_of(rank, generation_),
                     hello_to(rank, Purpose::tether, generation_), Line::Extras{});
  switchboard_.wake_by(Time{});
}

void Tethers::follow_calls(Time now) {
  sweep(calls_, [&](auto& entry) {
    auto& [rank, line] = entry;
    if (membership_.is_surely_absent(rank)) return true;
    while (!line.channel() && line.receive(now)) continue;
    if (!line.channel()) return false;
    welcome(rank, line.release());
    return true;
  });
  const auto is_refused = [](const auto& entry) { return entry.second.is_refused(); };
  are_established_ = now >= calls_due_ || std::ranges::all_of(calls_, is_refused);
  if (!are_established_) switchboard_.wake_by(calls_due_);
}

bool Tethers::read(Rank rank, std::unique_ptr<Channel>& channel, Time now) {
  const auto parting = channel->receive_as<Parting>();
  if (!parting && !shows_an_exit(*channel)) return channel->is_closed();
  if (parting && parting->roster_id == generation_.roster.id) {
    membership_.hear(rank, parting->farewell, now);
  }
  membership_.witness().note_tether(rank, Tether::closed);
  channel.reset();
  return false;
}

}  // namespace relay
