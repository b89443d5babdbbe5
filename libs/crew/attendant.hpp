// Whoever keeps an eye on the job and on this process during long work that sends nothing.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

namespace relay::crew {

/// This one looks after nothing.
class Attendant {
 public:
  Attendant() = default;
  Attendant(const Attendant&) = delete;
  Attendant& operator=(const Attendant&) = delete;
  virtual ~Attendant() = default;

  /// Call it often; it is cheap. It throws to end the work.
  virtual void attend() {}
  /// For every turn of a tight loop. Now and then it does attend().
  void tick() {
    if (++ticks_ % ticks_per_look == 0) attend();
  }
  /// How much of the work is done. Also does attend().
  virtual void report(std::uint64_t /*done*/, std::uint64_t /*total*/) { attend(); }
  /// For a call that waits for a disk, and can't attend. It may change `progress` as it gets on.
  virtual void attend_during(const std::function<void()>& call,
                             const std::atomic<std::uint64_t>& /*progress*/ = {}) {
    call();
  }

 private:
  static constexpr std::uint32_t ticks_per_look = 4096;

  std::uint32_t ticks_ = 0;
};

}  // namespace relay::crew
