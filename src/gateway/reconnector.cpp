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
    // No connection gains anything while the peer computes, so its failure says nothing of the
    // path.
    if (!connection->is_peer_away) count_failure(now);
    transport_.switch_to(std::move(connection->stream), connection->sequences);
    connected_at_ = now;
    proven_at_ =
        now + (connection->is_detour ? age_of_a_proven_detour : age_of_a_proven_connection);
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

bool Reconnector::has_gained() const {
  return confirmed_total_ != transport_.confirmed_total() ||
         (transport_.has_peer_resumed() && transport_.blocks_held() == 0);
}

Duration Reconnector::counted_age(Time now) const {
  return std::min(now - connected_at_, longest_failure);
}

void Reconnector::count_failure(Time now) {
  const bool is_forgiven = has_gained();
  confirmed_total_ = transport_.confirmed_total();
  if (is_forgiven) return forget_failures();
  // The first may have been sound for most of its life.
  if (failures_++ == 0) return;
  failing_for_ += counted_age(now);
  longest_life_ = std::max(longest_life_, counted_age(now));
  // A report halts the job. Links that died with this one must have had their timeout by then.
  if (failures_ >= fewest_failures && failing_for_ >= timeout_ + longest_life_) source_->give_up();
}

void Reconnector::report_if_dead(Time now) {
  if (failures_ > 1 && !has_gained() && failing_for_ + counted_age(now) >= timeout_) {
    source_->give_up();
  }
}

void Reconnector::part_with_connection() {
  if (!has_source()) return;
  // A stream must be offered the rest of what it has taken in part, and nothing else.
  const bool is_worth_keeping = !is_in_trouble() && !is_stalled_ && !transport_.is_writing();
  // Any other is closed, so that the peer does not make an offer on it that nobody reads.
  std::unique_ptr<Stream> stream = transport_.take_stream();
  if (is_worth_keeping) source_->give_back(std::move(stream));
}

void Reconnector::forget_failures() {
  failures_ = 0;
  failing_for_ = longest_life_ = {};
}

}  // namespace relay
