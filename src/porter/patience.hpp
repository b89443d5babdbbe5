// The one timer of the data path, which is the bound of P8. It applies only while more items are
// known to be coming. Once none are, a part-filled window leaves at once.
#pragma once

#include <algorithm>
#include <cstddef>

#include "os/clock.hpp"

namespace relay {

class Patience {
 public:
  /// `crowding` processes share this one's core. Each early window then costs a wake-up with cold
  /// caches, and that time is taken from the busy.
  explicit Patience(int crowding = 1)
      : per_window_(crowding == 1 ? Duration{400us} : crowding * 4ms),
        longest_(std::clamp<Duration>(crowding * 64ms, 100ms, 1s)),
        for_a_batch_(crowding == 1 ? longest_ : 4 * longest_) {}

  /// How long a window may wait, if so many of its porter's are waiting. So early windows take a
  /// fixed share of the time, and one that waits alone is soon gone.
  Duration for_one_of(std::size_t windows) const {
    return std::min(per_window_ * static_cast<Duration::rep>(windows), longest_);
  }
  Duration longest() const { return longest_; }
  /// How long a full block may wait for others to join it.
  Duration for_a_batch() const { return for_a_batch_; }

 private:
  Duration per_window_;
  Duration longest_;
  Duration for_a_batch_;
};

}  // namespace relay
