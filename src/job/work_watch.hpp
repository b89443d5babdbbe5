// Under a pause limit, the one judge of whether a process that takes no turn shows life. It does if
// the program has made an update, if a function of the program's has returned to Relay, or if a
// thread is in Relay's own code. Such a thread must have used the processor within five limits,
// since its disk may never answer. A stopped process shows none, because nobody looks.
#pragma once

#include <atomic>

#include "relay/base/detail/own_work.hpp"
#include "roster/ledger.hpp"

namespace relay {

class WorkWatch {
 public:
  /// For `flag`, see detail::WorkFlag.
  WorkWatch(Attendance& attendance, std::atomic<bool>& flag)
      : attendance_(attendance), flag_(flag) {}

  /// Returns when to call it again.
  Time look(Rank self, Duration pause_limit, Time now);

 private:
  enum class Work : std::uint8_t { none, programs, own };

  static constexpr Duration first_warning = 10s;

  Work work_since_last_look(Duration pause_limit, Time now);

  Attendance& attendance_;
  std::atomic<bool>& flag_;
  detail::OwnWork::Sample last_sample_;
  Time ran_at_{};
  Time next_look_{};
  Time last_given_{};
  Time last_turn_{};
  Duration next_warning_ = first_warning;
};

}  // namespace relay
