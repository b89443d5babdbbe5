#include "gateway/reconnector.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// A connection that is answered at this age works, even if the peer's program is busy.
constexpr Duration age_of_a_proven_connection = 2s;
/// On a detour it is the third that answers, and resets the connection if it gets no further.
constexpr Duration age_of_a_proven_detour = 10s;
/// Time enough to stall and be replaced. Any more was a pause or a cut, which others judge.
constexpr Duration longest_failure = 5s;
/// On a lossy path a few fail in a row by chance, and can take up a short timeout.
constexpr int fewest_failures = 4;

}  // namespace

void Reconnector::note_health(Stream::Health health, Time now) {
  is_stalled_ = health == Stream::Health::stalled;
  if (health == Stream::Health::sound && transport_.breakage() == LinkFault::none &&
      now >= proven_at_) {
    forget_failures();
  }
}

bool Reconnector::step(bool is_needed, Time now) {
  if (auto connection = source_->take()) {
    count_failure(now);
    transport_.switch_to(std::move(connection->stream), connection->sequences);
    connected_at_ = now;
    proven_at_ = now + (connection->is_detour ? age_of_a_proven_detour : age_of_a_proven_connection);
    has_asked_ = is_stalled_ = false;
    return true;
  }
  const bool is_broken = transport_.breakage() != LinkFault::none;
  if (is_broken) transport_.hang_up();

  // A peer that lets go in good order breaks the connection, but never stalls it.
  const bool should_ask = is_broken ? is_needed : is_stalled_;
  if (std::exchange(has_asked_, should_ask) == should_ask) return false;
  if (should_ask) {
    source_->ask();
  } else {
    source_->call_off();
  }
  return false;
}

void Reconnector::count_failure(Time now) {
  const RunningTotal confirmed = transport_.confirmed_total();
  const bool has_gained = std::exchange(confirmed_total_, confirmed) != confirmed ||
                          (transport_.has_peer_resumed() && transport_.blocks_held() == 0);
  if (has_gained) return forget_failures();
  // The first may have been sound for most of its life.
  if (failures_++ > 0) failing_for_ += std::min(now - connected_at_, longest_failure);
  if (failures_ >= fewest_failures && failing_for_ >= timeout_) source_->give_up();
}

void Reconnector::forget_failures() {
  failures_ = 0;
  failing_for_ = {};
}

}  // namespace relay
