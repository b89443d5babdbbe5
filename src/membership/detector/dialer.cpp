#include "membership/detector/dialer.hpp"

#include <utility>

namespace relay::detector {

void Dialer::dial(std::unique_ptr<Connection> connection, const RoundTrips& trips, Time now) {
  next_call_ = now + trips.allowance();
  call_ = {std::move(connection), now};
  if (call_.connection) call_.connection->keep_alive(trips.timing().keepalive);
}

void Dialer::adopt(Call call) {
  call_ = std::move(call);
  earlier_ = {};
}

bool Dialer::collect_answers(RoundTrips& trips, Time woken_at, Time now) {
  if (call_.made_at < now) tried_at_ = call_.made_at;
  bool has_failed = false;
  for (Call* const call : {&call_, &earlier_}) {
    if (!call->connection) continue;
    const bool was_connecting = call->is_connecting();
    call->connection->receive();
    if (is_closed(*call->connection)) {
      if (was_connecting) refused_at_ = std::max(refused_at_, call->made_at);
      call->connection.reset();
      has_failed = true;
    } else if (was_connecting && !call->is_connecting()) {
      call->taken_at = now;
      if (call->made_at >= woken_at) trips.note(now - call->made_at);
    }
  }
  // The first to be answered is the one.
  const bool is_answered = call_.connection && !call_.is_connecting();
  if (is_answered || now >= earlier_.made_at + trips.timing().timeout / 2) earlier_ = {};
  if (earlier_.connection && !earlier_.is_connecting()) call_ = std::exchange(earlier_, {});
  return has_failed;
}

/// The kernel's own retries grow too far apart.
void Dialer::give_up_if_unanswered(Duration patience, Time now) {
  if (!call_.is_connecting() || now < call_.made_at + patience) return;
  if (!earlier_.connection) earlier_ = {std::move(call_.connection), call_.made_at};
  hang_up();
}

/// A call that a paused peer's kernel has taken is kept for as long as that kernel answers, or they
/// would fill its queue.
void Dialer::give_up_if_dropped(const RoundTrips& trips, std::optional<Time> answer, bool is_signed,
                                Time now) {
  const Duration timeout = trips.timing().timeout;
  // A signed call that is kept may be dropped in silence too, and the next must still be in time.
  const bool is_only_sign = is_signed && trips.latency() == 0s;
  const Duration patience =
      std::min(trips.patience(), is_only_sign ? timeout * 3 / 4 : Duration::max());
  const Time answered_at = answer.value_or(call_.made_at + 2 * std::min(trips.last(), timeout / 3));
  if (now >= std::max(call_.made_at, answered_at) + patience) hang_up();
}

}  // namespace relay::detector
