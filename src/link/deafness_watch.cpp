#include "link/deafness_watch.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// One may be lost by chance, and one may meet a cut too short to be noticed.
constexpr int fair_tries_to_fail = 3;
/// No run of cuts explains so many in a row. Without this limit, a host that is often late would
/// hide a deaf connection for ever.
constexpr int hopeless_tries = 32;

/// The agent has noticed a cut by then: it asks ten times in a timeout, or once a second.
Duration time_to_notice(Duration patience) {
  return std::max<Duration>(patience / 10, 3s);
}

}  // namespace

bool DeafnessWatch::look(const os::PeerSigns& signs, Duration patience, Time now) {
  const Time late_at = host_late_at_ != nullptr ? host_late_at_->load() : Time{};
  was_host_late_ = std::exchange(late_at_seen_, late_at) != late_at;
  const int tries_before = std::exchange(tries_seen_, signs.tries);

  if (waiting_since_ == never || now - signs.silence > waiting_since_) {
    waiting_since_ = signs.is_waiting ? now : never;
    // A packet that acknowledges nothing new shows that the peer is heard, but leaves the kernel's
    // count of retries as it was, and the next one far off.
    needs_fair_tries_ = tries_before > 0 && signs.tries >= tries_before;
    tried_at_ = never;
    fair_tries_ = 0;
  }
  if (waiting_since_ == never) return false;

  // One at a time, so that the quick retries within one unnoticed cut count once.
  if (was_host_late_) {
    needs_fair_tries_ = true;
    tried_at_ = never;
  } else if (tried_at_ == never) {
    if (signs.tries != tries_before) tried_at_ = now;
  } else if (now - tried_at_ >= time_to_notice(patience)) {
    tried_at_ = never;
    ++fair_tries_;
  }

  // The packet may have left just after the look before.
  if (!signs.is_deaf(patience) || now - waiting_since_ + look_interval < patience) return false;
  return !needs_fair_tries_ || fair_tries_ >= fair_tries_to_fail ||
         signs.unanswered >= hopeless_tries;
}

}  // namespace relay
