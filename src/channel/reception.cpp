#include "channel/reception.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration patience = 30s;
constexpr Duration longest_step = 100ms;
/// A full room may be the job's own rush, which gets this long to clear. After that, each caller
/// gets as long only while the kernel's queue has room, since a full one looks like a dead link.
constexpr Duration patience_in_a_crowd = 250ms;
/// The poller does not tell how full that queue is.
constexpr Duration look_at_the_queue = 2ms;
/// So a crowd that comes and goes can't keep the door shut for long.
constexpr Duration memory_of_a_crowd = 10s;
constexpr std::size_t most_admissions_in_a_step = 256;

std::atomic<long>& receptions_of_this_process() {
  static std::atomic<long> count = 0;
  return count;
}

}  // namespace

Reception::Reception(os::Poller& poller, os::Socket listener, const Secret& secret,
                     Callees answers_to)
    : poller_(poller),
      listener_(std::move(listener)),
      readiness_(poller, listener_.descriptor(), os::Readiness::Interest::reading),
      secret_(secret),
      answers_to_(std::move(answers_to)),
      descriptor_limit_(::sysconf(_SC_OPEN_MAX)) {
  ++receptions_of_this_process();
}

Reception::~Reception() {
  listener_.stop_listening();
  --receptions_of_this_process();
}

/// All together get half of the descriptors, and none over a quarter, so that strangers never crowd
/// out the job's own connections.
std::size_t Reception::room_for_strangers() const {
  const long sharers = std::max(2L, receptions_of_this_process().load());
  return static_cast<std::size_t>(std::clamp(descriptor_limit_ / 2 / sharers, 4L, 2048L));
}

std::vector<Caller> Reception::step(Time now) {
  std::vector<Caller> callers;
  sweep(strangers_, [&](Stranger& stranger) {
    const bool has_gone = hear(stranger, callers, now);
    if (has_gone) forget_source(stranger);
    return has_gone;
  });
  next_admission_ = {};
  // Admitting may throw, and must not take these callers with it. The deadline is then at once.
  if (callers.empty()) admit(now);
  return callers;
}

bool Reception::hear(Stranger& stranger, std::vector<Caller>& callers, Time now) {
  // So late a look means that this process was paused, which is no fault of the caller's link.
  if (now >= stranger.arrival + patience + longest_step) stranger.channel->put_off();
  if (auto introduction = stranger.channel->receive()) {
    callers.push_back({std::move(stranger.channel), std::move(*introduction)});
    return true;
  }
  if (stranger.channel->was_misdirected()) {
    os::log(os::LogLevel::info, "turned away a call that was meant for somebody else");
  } else if (stranger.channel->disagreement() != Disagreement::none) {
    if (!std::exchange(has_warned_of_key_, true)) {
      os::log(os::LogLevel::warn, "turned away a caller that ",
              describe(stranger.channel->disagreement()));
    }
  } else if (stranger.channel->state() == Channel::State::denied) {
    os::log(os::LogLevel::info, "turned away a caller without the job's secret");
  }
  return stranger.channel->is_closed() || now >= stranger.arrival + patience;
}

Time Reception::deadline() const {
  const Time expiry = strangers_.empty() ? never : strangers_.front().arrival + patience;
  return readiness_.readable ? std::min(expiry, next_admission_) : expiry;
}

void Reception::admit(Time now) {
  std::size_t room = room_for_strangers();
  // Few enough that a caller is heard before it must make way, and that the owner gets its turn.
  const std::size_t most = std::min(room / 2, most_admissions_in_a_step);
  for (std::size_t count = 0; count < most && readiness_.readable; ++count) {
    while (strangers_.size() >= room) {
      if (!make_way(now)) return;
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
    if (watcher_) watcher_(*socket);
    auto channel = Channel::accept(poller_, std::move(*socket), secret_, answers_to_);
    if (rendezvous_secret_) channel->take_rendezvous_calls(*rendezvous_secret_);
    if (allows_padding_) channel->allow_padding();
    add_stranger(std::move(channel), now);
  }
}

void Reception::add_stranger(std::unique_ptr<Channel> channel, Time now) {
  const auto source = sources_.try_emplace(channel->socket().peer_source()).first;
  strangers_.push_back({std::move(channel), now, source});
  ++source->second;
}

bool Reception::make_way(Time now) {
  if (now >= std::exchange(crowd_seen_, now) + memory_of_a_crowd) crowd_began_ = now;
  const Time end_of_rush = crowd_began_ + patience_in_a_crowd;
  auto leaver = next_to_leave(strangers_.begin());
  if (now < end_of_rush || leaver == strangers_.end()) {
    next_admission_ = now < end_of_rush ? end_of_rush : now + patience_in_a_crowd;
    return false;
  }
  if (!listener_.is_local() && now < leaver->arrival + patience_in_a_crowd) {
    if (listener_.has_room_for_calls()) {
      next_admission_ = now + look_at_the_queue;
      return false;
    }
    // If the oldest always went, a caller with a long round trip would go at every try.
    const auto place = static_cast<std::ptrdiff_t>(random_number() % strangers_.size());
    const auto drawn = next_to_leave(std::next(strangers_.begin(), place));
    if (drawn->arrival != now) leaver = drawn;
  }
  // One that came in this very step has had no chance to speak.
  if (leaver->arrival == now) return false;
  leaver->channel->put_off();
  forget_source(*leaver);
  strangers_.erase(leaver);
  return true;
}

Reception::Strangers::iterator Reception::next_to_leave(Strangers::iterator from) {
  const std::size_t share = strangers_.size() / sources_.size();
  const auto is_unproven = [](const Stranger& stranger) {
    return stranger.channel->is_closed() || !stranger.channel->is_proven();
  };
  // So that one source displaces only its own.
  const auto has_its_share = [&](const Stranger& stranger) {
    return stranger.source->second >= share && is_unproven(stranger);
  };
  auto found = std::find_if(from, strangers_.end(), has_its_share);
  if (found == strangers_.end()) found = std::ranges::find_if(strangers_, has_its_share);
  return found != strangers_.end() ? found : std::ranges::find_if(strangers_, is_unproven);
}

void Reception::forget_source(const Stranger& stranger) {
  if (--stranger.source->second == 0) sources_.erase(stranger.source);
}

void Reception::wait_for_room(const os::Exhausted& shortage, Time now) {
  next_admission_ = now + patience_in_a_crowd;
  if (!std::exchange(has_warned_, true)) os::log(os::LogLevel::warn, shortage.what());
}

}  // namespace relay
