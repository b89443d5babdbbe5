#include "job/waiter.hpp"

#include <algorithm>

namespace relay {
namespace {

struct Manner {
  /// A caller that stays away for longer than this between two calls has work of its own.
  Duration absence;
  /// With a core to itself, a process looks for work for this long before it sleeps.
  Duration spin;
};

constexpr Manner when_blocked{.absence = 100us, .spin = 200us};
constexpr Manner when_free_to_push{.absence = 10us, .spin = 1ms};

/// Naps start this short and grow with the wait, in case the caller waits for something unseen.
constexpr Duration shortest_nap = 1ms;

}  // namespace

Waiter::Waiter(Doorbell& doorbell, Attendance& attendance, bool is_host_crowded)
    : doorbell_(doorbell),
      attendance_(attendance),
      is_host_crowded_(is_host_crowded),
      bell_readiness_(poller_, doorbell.bell(), os::Readiness::Interest::reading) {}

void Waiter::poll() {
  // The event may be for a conveyor that has already had its look in this turn.
  if (poller_.wait(0s)) disarm();
}

bool Waiter::rest(Client& client, const Turn& turn) {
  const Manner manner = turn.is_blocked ? when_blocked : when_free_to_push;
  attendance_.last_call.store(turn.now, std::memory_order_relaxed);

  bool has_napped = false;
  if (has_moved(client)) {
    attendance_.last_progress.store(turn.now, std::memory_order_relaxed);
    stay_awake(turn.now);
  } else if (turn.now > last_return_ + manner.absence) {
    stay_awake(turn.now);
  } else if (turn.max_nap > 0s && (is_host_crowded_ || turn.now >= idle_since_ + manner.spin)) {
    if (!is_armed_ || !doorbell_.is_armed()) {
      doorbell_.arm();
      is_armed_ = true;
      ++arming_;
      armed_at_ = turn.now;
    } else if (client.arming_seen_ == arming_) {
      has_napped = nap(turn);
    }
    client.arming_seen_ = arming_;
  }
  last_return_ = Clock::now();
  return has_napped;
}

bool Waiter::has_moved(Client& client) {
  const std::uint64_t activity = client.activity();
  return std::exchange(client.activity_seen_, activity) != activity;
}

void Waiter::stay_awake(Time now) {
  idle_since_ = now;
  disarm();
}

void Waiter::disarm() {
  if (std::exchange(is_armed_, false)) doorbell_.disarm();
}

bool Waiter::nap(const Turn& turn) {
  Time until = turn.now + std::min(std::max(turn.now - idle_since_, shortest_nap), turn.max_nap);
  for (Client* const client : clients_) {
    if (has_moved(*client)) {
      stay_awake(turn.now);
      return false;
    }
    // One that was due before the arming, and still is, is not being advanced at all.
    if (client->deadline() >= armed_at_) until = std::min(until, client->deadline());
  }
  if (until <= turn.now) {
    disarm();
    return false;
  }
  poller_.wait(until - turn.now);
  disarm();
  return true;
}

}  // namespace relay
