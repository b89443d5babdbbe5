#include "link/reception.hpp"

#include <unistd.h>

#include <algorithm>

#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration patience = 30s;
/// When the room is full, the oldest caller makes way once it has had this long.
constexpr Duration patience_in_a_crowd = 250ms;

/// A quarter of the descriptors, so that strangers never crowd out the job's own connections.
std::size_t room_for_strangers() {
  return static_cast<std::size_t>(std::clamp(::sysconf(_SC_OPEN_MAX) / 4, 4L, 2048L));
}

}  // namespace

Reception::Reception(os::Poller& poller, os::Socket listener, const Secret& secret,
                     Callees answers_to)
    : poller_(poller),
      listener_(std::move(listener)),
      readiness_(poller, listener_.descriptor(), os::Readiness::Interest::reading),
      secret_(secret),
      answers_to_(std::move(answers_to)),
      max_strangers_(room_for_strangers()) {}

std::vector<Caller> Reception::step(Time now) {
  std::vector<Caller> callers;
  sweep(strangers_, [&](Stranger& stranger) {
    if (auto introduction = stranger.channel->receive()) {
      callers.push_back({std::move(stranger.channel), std::move(*introduction)});
      return true;
    }
    if (stranger.channel->was_misdirected()) {
      os::log(os::LogLevel::info, "turned away a call that was meant for somebody else");
    } else if (stranger.channel->state() == Channel::State::denied) {
      os::log(os::LogLevel::info, "turned away a caller without the job's secret");
    }
    return stranger.channel->is_closed() || now >= stranger.arrival + patience;
  });
  next_admission_ = {};
  // Admitting may throw, and must not take these callers with it. The deadline is then at once.
  if (callers.empty()) admit(now);
  return callers;
}

Time Reception::deadline() const {
  const Time expiry = strangers_.empty() ? never : strangers_.front().arrival + patience;
  return readiness_.readable ? std::min(expiry, next_admission_) : expiry;
}

void Reception::admit(Time now) {
  std::size_t room = max_strangers_;
  while (readiness_.readable) {
    if (strangers_.size() >= room) {
      next_admission_ = strangers_.front().arrival + patience_in_a_crowd;
      if (now < next_admission_) return;
      strangers_.pop_front();
    }
    std::optional<os::Socket> socket;
    try {
      socket = listener_.accept();
    } catch (const os::Exhausted& shortage) {
      if (strangers_.empty() && !tolerates_shortage_) throw;
      if (strangers_.empty()) return wait_for_room(shortage, now);
      room = strangers_.size();
      continue;
    }
    readiness_.readable = socket.has_value();
    if (!socket) return;
    strangers_.push_back({Channel::accept(poller_, std::move(*socket), secret_, answers_to_), now});
  }
}

void Reception::wait_for_room(const os::Exhausted& shortage, Time now) {
  next_admission_ = now + patience_in_a_crowd;
  if (!std::exchange(has_warned_, true)) os::log(os::LogLevel::warn, shortage.what());
}

}  // namespace relay
