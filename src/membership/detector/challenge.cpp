#include "membership/detector/challenge.hpp"

#include "membership/detector/own_message.hpp"

namespace relay::detector {
namespace {

bool is_stuck_for_the_timeout(const Path& path, Time now) {
  return now >= path.outbound.sound_at() + path.trips.limit();
}

}  // namespace

/// TCP's next try on the outbound connection would do, if there is room and it comes in time. To
/// write to the inbound one is the last resort: left unread, it turns the peer's close into a
/// reset. And it must follow an answer at once, since in a cut it would stop the probes.
void Challenge::make_if_due(const Path& path, Time now) {
  Connection* const inbound = path.inbound.connection();
  if (is_under_way(path) || inbound == nullptr || inbound->count_unacknowledged() > 0) return;
  if (!is_stuck_for_the_timeout(path, now) && !path.outbound.connection()->has_no_room()) return;
  if (inbound->last_answer(now) < now - fast_round_trip) return;
  made_at_ = now;
  is_reset_ = false;
  inbound->send(own_message(Ping{}));
}

void Challenge::note_end(bool is_orderly, const RoundTrips& trips, Time now) {
  is_reset_ = !is_orderly && now < made_at_ + trips.time_to_reply();
}

bool Challenge::is_passed(const Path& path, Time now) const {
  return is_under_way(path) && now >= made_at_ + time_to_answer && path.inbound.is_up() &&
         path.inbound.connection()->count_unacknowledged() == 0;
}

/// One that woke and replaced that connection would have taken up the call, too.
bool Challenge::is_failed(const Path& path, Time now) const {
  const Call& call = path.dialer.call();
  return is_under_way(path) && is_reset_ && now >= made_at_ + path.trips.time_to_reply() &&
         is_stuck_for_the_timeout(path, now) && call.is_ringing() && call.made_at < made_at_;
}

bool Challenge::is_under_way(const Path& path) const {
  return made_at_ > std::max({path.inbound.heard_at(), path.inbound.accepted_at(),
                              path.outbound.moved_at(), path.outbound.opened_at()});
}

}  // namespace relay::detector
