#include "job/deadlock_watch.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "job/question.hpp"
#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

using Microseconds = std::chrono::microseconds;

constexpr Duration interval = 1s;
constexpr Duration eager_interval = 100ms;
constexpr Duration eagerness = 5s;
/// In this time, processes that run have seen all that is not on the network.
constexpr Duration shortest_deadlock = 3s;
constexpr Duration time_before_a_warning = 10s;
constexpr std::size_t most_calls_at_once = 8;

bool is_at_allowance(const Wait& wait) {
  return std::ranges::any_of(wait.stances, &Stance::is_at_allowance);
}

}  // namespace

DeadlockWatch::DeadlockWatch(Switchboard& switchboard, Generation& generation,
                             const LinkBroker& link_broker, const Attendance& attendance)
    : switchboard_(switchboard),
      generation_(generation),
      link_broker_(link_broker),
      attendance_(attendance) {}

WaitReport DeadlockWatch::answer(const AskWait& ask, Time now) {
  if (ask.is_relieved)
    generation_.wait_board.give_relief(ask.may_double ? Relief::doubling : Relief::a_step);
  return report(now);
}

WaitReport DeadlockWatch::report(Time now) const {
  std::optional<WaitBoard::Notice> notice = generation_.wait_board.read();
  const Time last_call = attendance_.last_call.load(std::memory_order_relaxed);
  if (!notice || generation_.ledger.is_halted() || last_call < now - longest_absence) return {};
  if (notice->wait.is_making) notice->wait.awaited_peers = link_broker_.awaited_peers();
  const auto age_of = [&](Time time) -> std::uint64_t {
    return (now - std::min(time, now)) / Microseconds{1};
  };
  return {std::move(notice->wait), age_of(notice->since), age_of(notice->until)};
}

void DeadlockWatch::step(Time now) {
  if (generation_.self != 0) return;
  if (generation_.ledger.is_halted()) return calls_.clear();
  if (waits_.empty() && !start(now)) return;
  try {
    hear_answers(now);
    if (!is_over_ && calls_.empty() && asked_ == generation_.roster.size() - 1) conclude(now);
    make_calls(now);
  } catch (const os::Exhausted&) {
    is_over_ = true;
    to_relieve_.clear();
    calls_.clear();
  }
  if (!calls_.empty()) return;

  waits_ = std::vector<Wait>{};
  next_start_ = std::max(next_start_, now + (now < eager_until_ ? eager_interval : interval));
}

void DeadlockWatch::conclude(Time now) {
  is_over_ = true;
  std::rotate(waits_.begin() + 1, waits_.end() - first_, waits_.end());
  if (is_for_log_ && until_ >= since_ + shortest_deadlock) {
    if (const std::optional<std::string> who = describe_waits(waits_)) {
      os::log(os::LogLevel::warn, "nothing has moved for ", (now - since_) / 1s, " s: ", *who);
    }
  }
  if (!std::ranges::all_of(waits_, &Wait::is_held_up)) return;
  may_double_ = std::ranges::all_of(waits_, &Wait::is_blocked);
  if (std::ranges::any_of(waits_, is_at_allowance)) {
    eager_until_ = now + eagerness;
    if (is_at_allowance(waits_[0])) answer({.is_relieved = true, .may_double = may_double_}, now);
    for (Rank rank = 1; rank < std::ssize(waits_); ++rank) {
      if (is_at_allowance(waits_[rank])) to_relieve_.push_back(rank);
    }
    return;
  }
  // If all wait and it is no deadlock, they may wait for the network, which has enough to do.
  if (now >= eager_until_) next_start_ = now + shortest_deadlock;
  if (until_ < since_ + shortest_deadlock) return;
  std::optional<Cause> cause = find_deadlock(waits_, generation_.shape.node_count() > 1);
  if (!cause) cause = find_finish_in_an_epoch(waits_);
  if (cause) generation_.ledger.raise_alarm(std::move(*cause));
}

bool DeadlockWatch::start(Time now) {
  WaitReport own = now < next_start_ ? WaitReport{} : report(now);
  if (!own.wait) return false;
  const Duration standstill = Microseconds{own.since_microseconds_ago};
  if (standstill < time_before_a_warning) next_warning_ = {};
  is_for_log_ = standstill >= time_before_a_warning && now >= next_warning_;
  if (is_for_log_) next_warning_ = now + standstill;
  const bool is_long = standstill >= interval;
  if (!is_long && now >= eager_until_ && !is_at_allowance(*own.wait)) return false;
  // Most roll calls end at the first answer, and never touch the rest of this memory.
  waits_.reserve(generation_.roster.size());
  waits_.resize(1);
  asked_ = 0;
  since_ = {};
  until_ = never;
  is_over_ = !record(0, std::move(own), now, now);
  return true;
}

void DeadlockWatch::hear_answers(Time now) {
  sweep(calls_, [&](Call& call) {
    std::optional<Message> answer = call.question->step(now);
    if (!call.question->is_over()) return false;
    WaitReport* const report = answer ? std::get_if<WaitReport>(&*answer) : nullptr;
    if (!is_over_ &&
        !(report != nullptr && record(call.rank, std::move(*report), call.dialled, Clock::now()))) {
      is_over_ = true;
      first_ = call.rank - 1;
    }
    return true;
  });
}

void DeadlockWatch::make_calls(Time now) {
  const int others = generation_.roster.size() - 1;
  const bool has_first_answered = asked_ > std::ssize(calls_);
  const std::size_t most_calls = has_first_answered ? most_calls_at_once : 1;
  while (!is_over_ && asked_ < others && calls_.size() < most_calls) {
    call(1 + (first_ + asked_++) % others, {generation_.roster.id}, now);
  }
  for (; !to_relieve_.empty() && calls_.size() < most_calls_at_once; to_relieve_.pop_back())
    call(to_relieve_.back(), {generation_.roster.id, /*is_relieved=*/true, may_double_}, now);
}

void DeadlockWatch::call(Rank rank, const AskWait& ask, Time now) {
  calls_.push_back(
      {rank, now, std::make_unique<Question>(switchboard_, generation_, rank, ask, now)});
}

bool DeadlockWatch::record(Rank rank, WaitReport report, Time asked, Time heard) {
  if (!report.wait || !(is_for_log_ || report.wait->is_held_up())) return false;
  const auto age = [](std::uint64_t microseconds) {
    constexpr std::uint64_t most = Microseconds{24h * 365}.count();
    return Microseconds{std::min(microseconds, most)};
  };
  const int others = generation_.roster.size() - 1;
  const std::size_t place = rank == 0 ? 0 : 1 + (rank - 1 - first_ + others) % others;
  if (place >= waits_.size()) waits_.resize(place + 1);
  waits_[place] = std::move(*report.wait);
  since_ = std::max(since_, heard - age(report.since_microseconds_ago));
  until_ = std::min(until_, asked - age(report.until_microseconds_ago));
  return true;
}

}  // namespace relay
