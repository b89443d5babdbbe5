// Under a pause limit, turns the updates of a process that takes no turn into signs of life.
#pragma once

#include <atomic>

#include "roster/ledger.hpp"

namespace relay {

class WorkWatch {
 public:
  /// For `flag`, see detail::WorkFlag.
  WorkWatch(Attendance& attendance, std::atomic<bool>& flag)
      : attendance_(attendance), flag_(flag) {}

  /// Returns when to call it again.
  Time look(Rank self, Time now);

 private:
  static constexpr Duration first_warning = 10s;

  Attendance& attendance_;
  std::atomic<bool>& flag_;
  Time next_look_{};
  Time last_given_{};
  Time last_turn_{};
  Duration next_warning_ = first_warning;
};

}  // namespace relay
