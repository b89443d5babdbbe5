#include "job/waiter.hpp"

#include <algorithm>

namespace relay {
namespace {

struct Manner {
  /// A caller that stays away for longer than this between two calls has work of its own.
  Duration absence;
  /// With a core to itself, a process looks for work for this long before it sleeps.
  Duration spin;
  /// Naps start this short and grow with the wait. The doorbell ends them when Relay has something
  /// to do, so this matters only to a caller that waits for something else.
  Duration shortest_nap;
};

constexpr Manner when_blocked{.absence = 100us, .spin = 200us, .shortest_nap = 100ms};
constexpr Manner when_free_to_push{.absence = 10us, .spin = 1ms, .shortest_nap = 1ms};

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
      shortest_nap_ = Duration::max();
    }
    shortest_nap_ = std::min(shortest_nap_, manner.shortest_nap);
    if (std::exchange(client.arming_seen_, arming_) == arming_) has_napped = nap(turn);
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
  Time until = turn.now + std::min(std::max(turn.now - idle_since_, shortest_nap_), turn.max_nap);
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
  // A nap is not an absence, however long the user allows it to be.
  attendance_.last_call.store(until, std::memory_order_relaxed);
  poller_.wait(until - turn.now);
  attendance_.last_call.store(Clock::now(), std::memory_order_relaxed);
  disarm();
  return true;
}

}  // namespace relay
