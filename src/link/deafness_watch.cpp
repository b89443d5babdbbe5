#include "link/deafness_watch.hpp"

#include <utility>

namespace relay {
namespace {

/// The answer to the last may still be on its way, and one may meet a cut too short to be noticed.
constexpr int tries_after_a_cut = 3;
/// No run of cuts explains so many in a row. Without this limit, a host that is often late would
/// hide a deaf connection for ever.
constexpr int hopeless_tries = 32;

}  // namespace

bool DeafnessWatch::look(const os::PeerSigns& signs, Duration patience, Time now) {
  const Time late_at = host_late_at_ != nullptr ? host_late_at_->load() : Time{};
  was_host_late_ = std::exchange(late_at_seen_, late_at) != late_at;
  const bool has_tried_again = std::exchange(tries_seen_, signs.tries) != signs.tries;

  if (waiting_since_ == never || now - signs.silence > waiting_since_) {
    waiting_since_ = signs.is_waiting ? now : never;
    tries_owed_ = 0;
  }
  if (waiting_since_ == never) return false;
  if (was_host_late_) {
    tries_owed_ = tries_after_a_cut;
  } else if (has_tried_again && tries_owed_ > 0) {
    --tries_owed_;
  }

  // The packet may have left just after the look before.
  if (!signs.is_deaf(patience) || now - waiting_since_ + look_interval < patience) return false;
  return (tries_owed_ == 0 && now - late_at >= patience) || signs.unanswered >= hopeless_tries;
}

}  // namespace relay
