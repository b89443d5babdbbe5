// How many calls a host may make that are likely to be in vain. All its processes share one budget.
//
// A fault gets a burst of calls, and then two a second at the default timeout. A call that gets
// through earns two more, so the pace falls while trouble lasts and doubles as it ends.
// See journal/2470-one-budget-and-one-search.md.
#pragma once

#include <concepts>

#include "agent/call_board.hpp"

namespace relay {

/// Gives something scarce to the asker that has waited longest. Those who wait keep asking.
class WaitingLine {
 public:
  /// `take` returns whether there was any, and is called only for the first in line.
  bool serve(Time waiting_since, Time now, std::predicate auto take) {
    if (waiting_since > first_since_ && now < first_asked_at_ + longest_silence) return false;
    const bool is_served = take();
    first_since_ = is_served ? never : waiting_since;
    first_asked_at_ = now;
    return is_served;
  }

 private:
  static constexpr Duration longest_silence = 500ms;

  Time first_since_ = never;
  Time first_asked_at_{};
};

class CallBudget {
 public:
  static constexpr int burst = 32;

  /// Half of the burst is kept for hosts that are known to answer, so that calls into a split don't
  /// hold up those that can mend something.
  enum class Prospect { poor, good };

  CallBudget(CallBoard& board, Duration timeout);

  /// Returns whether one call may be made.
  bool pay(Prospect prospect, Time waiting_since, Time now);
  /// A call that was paid for has got through.
  void reward();

 private:
  CallBoard& board_;
  /// In which the host earns one call.
  Duration interval_;
  /// By prospect.
  std::array<WaitingLine, 2> lines_;
};

}  // namespace relay
