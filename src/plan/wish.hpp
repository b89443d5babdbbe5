// For convey.h, whose memory bound is only a wish, and which doubles one that is refused.
#pragma once

namespace relay {

/// While it lives, the conveyors that this thread makes neither squeeze their buffers into the
/// bound, nor fail the job if small packets need more.
class BoundIsAWish {
 public:
  BoundIsAWish() { holds_ = true; }
  ~BoundIsAWish() { holds_ = false; }
  BoundIsAWish(const BoundIsAWish&) = delete;
  BoundIsAWish& operator=(const BoundIsAWish&) = delete;

  static bool holds() { return holds_; }

 private:
  static inline thread_local bool holds_ = false;
};

}  // namespace relay
