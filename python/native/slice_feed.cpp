#include "slice_feed.hpp"

#include <chrono>
#include <utility>

#include "session.hpp"

namespace relay::python {

void SliceFeed::ask_for(std::uint64_t slice) {
  const Lock lock{mutex_};
  wanted_slice_ = slice;
  changed_.notify_all();
}

SliceFeed::Batch SliceFeed::take(Updates& updates) {
  constexpr std::chrono::microseconds turn_interval{200};
  Lock lock{mutex_};
  while (!changed_.wait_for(lock, turn_interval, [this] { return batch_ || why_given_up_; })) {
    lock.unlock();
    updates.progress();
    lock.lock();
  }
  if (!batch_) throw Error(why_given_up_.value());
  changed_.notify_all();
  return std::exchange(batch_, std::nullopt).value();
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
  return lock;
}

std::optional<std::uint64_t> SliceFeed::next_slice() {
  const Lock lock = wait_until([this] { return wanted_slice_ && !why_given_up_; });
  if (error_) std::rethrow_exception(error_);
  return has_ended_ ? std::nullopt : std::exchange(wanted_slice_, std::nullopt);
}

void SliceFeed::give(Batch batch) {
  const Lock lock = wait_until([this] { return !batch_; });
  batch_ = std::move(batch);
  changed_.notify_all();
}

void SliceFeed::give_up(const std::string& why) {
  const Lock lock{mutex_};
  why_given_up_ = why;
  changed_.notify_all();
}

}  // namespace relay::python
