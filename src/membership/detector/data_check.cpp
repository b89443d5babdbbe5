#include "membership/detector/data_check.hpp"

namespace relay::detector {

void DataCheck::try_calls(Path& path, const std::function<bool()>& has_no_room, Time now) {
  const Duration allowance = path.trips.allowance();
  bool has_failed_again = false;
  for (Call* const call : {&path.dialer.call(), &path.signing.trial()}) {
    if (!call->is_ringing() || now < call->made_at + allowance) continue;
    call->tried_at = std::min(call->tried_at, now);
    if (call->connection->carries_data() || has_no_room()) {
      *this = {};
      return;
    }
    empty_since_ = std::min(empty_since_, now);
    // A cut may have caught one call, but then no later one would have been taken.
    has_failed_again |= call->tried_at >= empty_since_ + path.timing().timeout / 2 &&
                        now >= call->tried_at + allowance + 1s;
  }
  if (std::max(path.outbound.moved_at(), path.woken_at) >= empty_since_) {
    *this = {};
  } else if (has_failed_again && now >= empty_since_ + path.trips.limit()) {
    has_failed_ = true;
  }
}

}  // namespace relay::detector
