// For a conveyor that will use only a few of its links, such as that of the collectives.
#pragma once
#include <cstdlib>

namespace relay {

/// While it lives, the conveyors that this thread makes map their neighbours' pages only as they
/// touch them. The pages are allocated all the same. See journal/360-half-the-empty-job.md.
class LightTraffic {
 public:
  LightTraffic() { is_expected_ = !std::getenv("TRIAL_FULL"); }
  ~LightTraffic() { is_expected_ = false; }
  LightTraffic(const LightTraffic&) = delete;
  LightTraffic& operator=(const LightTraffic&) = delete;

  static bool is_expected() { return is_expected_; }

 private:
  static inline thread_local bool is_expected_ = false;
};

}  // namespace relay
