#include "job/call_budget.hpp"

#include <algorithm>

namespace relay {
namespace {

constexpr int calls_per_timeout = 64;
constexpr Duration shortest_interval = 50ms;
constexpr Duration longest_interval = 500ms;
constexpr int calls_for_a_success = 2;

}  // namespace

CallBudget::CallBudget(CallBoard& board, Duration timeout)
    : board_(board),
      interval_(std::clamp(timeout / calls_per_timeout, shortest_interval, longest_interval)) {}

bool CallBudget::pay(Prospect prospect, Time waiting_since, Time now) {
  const Time limit = now + interval_ * (prospect == Prospect::good ? burst : burst / 2);
  return lines_.at(static_cast<std::size_t>(prospect)).serve(waiting_since, now, [&] {
    std::atomic<Time>& paid_until = board_.totals().paid_until;
    for (Time before = paid_until;;) {
      const Time after = std::max(before, now) + interval_;
      if (after > limit) return false;
      if (paid_until.compare_exchange_weak(before, after)) return true;
    }
  });
}

void CallBudget::reward() {
  std::atomic<Time>& paid_until = board_.totals().paid_until;
  Time before = paid_until;
  while (!paid_until.compare_exchange_weak(before, before - calls_for_a_success * interval_)) {
  }
}

}  // namespace relay
