#include "slice_feed.hpp"

#include <chrono>
#include <thread>
#include <utility>

namespace relay::python {

void SliceFeed::make(std::uint64_t slice, Updates& updates,
                     const std::function<void(const Batch&)>& send) {
  ask_for(slice);
  for (Batch batch = take(updates); !batch.ends_slice; batch = take(updates)) send(batch);
}

void SliceFeed::ask_for(std::uint64_t slice) {
  const Lock lock{mutex_};
  request_.slice = slice;
  may_values_differ_ = true;
  changed_.notify_all();
}

SliceFeed::Batch SliceFeed::take(Updates& updates) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::microseconds turn_interval{200};
  // Serving counts as a sign of the program's life, so it must not outlast that by much.
  const Clock::time_point end_of_service = Clock::now() + std::chrono::seconds{1};
  const auto is_serving = [&] { return Clock::now() < end_of_service; };
  const auto has_news = [&] { return batch_ || why_given_up_ || updates.failure(); };
  Lock lock{mutex_};
  const auto await_news = [&] {
    const Session::Loan loan{session_};
    return changed_.wait_for(lock, is_serving() ? turn_interval : signal_interval, has_news);
  };
  while (!await_news()) {
    lock.unlock();
    if (is_serving() || updates.job().failure()) updates.begin_and_serve();
    lock.lock();
  }
  throw_if_given_up(lock, updates);
  if (updates.failure()) return {.ends_slice = true};
  changed_.notify_all();
  return std::exchange(batch_, std::nullopt).value();
}

void SliceFeed::throw_if_given_up(Lock& lock, const Updates& updates) {
  const std::optional<GivingUp> why = why_given_up_;
  if (!why) return;
  lock.unlock();
  if (why->is_own_trouble) {
    while (!session_.is_wanted()) std::this_thread::sleep_for(signal_interval / 10);
    session_.spare_the_others(updates.job());
  }
  throw Error(why->message);
}

std::optional<SliceFeed::Values> SliceFeed::fetch_values(const Updates& updates) {
  Lock lock{mutex_};
  // After a failure Python may still be in its slice, and nothing more is committed.
  if (!std::exchange(may_values_differ_, false) || updates.failure()) return std::nullopt;
  request_.wants_values = true;
  changed_.notify_all();
  {
    // A signal handler may run first, in the thread that is to answer.
    const Session::Loan loan{session_};
    changed_.wait(lock, [&] { return values_ || why_given_up_; });
  }
  throw_if_given_up(lock, updates);
  return std::exchange(values_, std::nullopt);
}

void SliceFeed::replace_values(std::string text) {
  const Lock lock{mutex_};
  request_.new_values = std::move(text);
  may_values_differ_ = false;
}

void SliceFeed::end(std::exception_ptr error) {
  const Lock lock{mutex_};
  has_ended_ = true;
  error_ = std::move(error);
  changed_.notify_all();
}

SliceFeed::Lock SliceFeed::wait_until(const std::function<bool()>& is_ready) {
  Lock lock{mutex_};
  while (!changed_.wait_for(lock, signal_interval, [&] { return has_ended_ || is_ready(); })) {
    lock.unlock();
    check_signals();
    lock.lock();
  }
  if (error_) std::rethrow_exception(error_);
  return lock;
}

SliceFeed::Request SliceFeed::next_request() {
  const Lock lock =
      wait_until([this] { return (request_.slice || request_.wants_values) && !why_given_up_; });
  Request request = std::exchange(request_, {});
  return has_ended_ ? Request{.new_values = std::move(request.new_values)} : request;
}

void SliceFeed::give_values(Values values) {
  const Lock lock{mutex_};
  values_ = std::move(values);
  changed_.notify_all();
}

void SliceFeed::give(Batch batch) {
  const Lock lock = wait_until([this] { return !batch_; });
  batch_ = std::move(batch);
  changed_.notify_all();
}

void SliceFeed::give_up(const GivingUp& why) {
  const Lock lock{mutex_};
  why_given_up_ = why;
  changed_.notify_all();
}

}  // namespace relay::python
