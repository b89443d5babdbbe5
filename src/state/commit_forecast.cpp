#include "state/commit_forecast.hpp"

#include <chrono>

namespace relay::state {
namespace {

constexpr std::chrono::seconds default_notice_wait{15};
/// It stands for no limit, and does not overflow.
constexpr std::chrono::hours endless_wait{24 * 365};

}  // namespace

Duration CommitForecast::notice_wait() const {
  return bounded(store_.options.notice_wait.value_or(default_notice_wait));
}

void CommitForecast::begin_phase() {
  phase_began_ = Clock::now();
  expect_at_end_of_phase();
}

void CommitForecast::end_phase() {
  store_.last_phase_time = Clock::now() - phase_began_;
  expect_soon();
}

void CommitForecast::expect_at_end_of_phase() {
  if (!store_.last_phase_time) return expect_soon();
  const Time due = phase_began_ + *store_.last_phase_time;
  // By then the program has probably turned to something else.
  const Time overdue = due + *store_.last_phase_time + notice_wait() / 10;
  job_.expect_commit(notice_wait(), due, overdue);
}

void CommitForecast::expect_soon() {
  job_.expect_commit(notice_wait(), Time{}, never);
}

void CommitForecast::expect_none() {
  job_.expect_commit(Duration{}, Time{}, never);
}

void CommitForecast::hold_leavers() {
  job_.expect_commit(endless_wait, Time{}, never);
}

}  // namespace relay::state
