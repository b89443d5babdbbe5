#include "os/poller.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>

namespace relay::os {
namespace {

constexpr int events_at_once = 256;

/// epoll_pwait2 came with Linux 5.11, and some sandboxes forbid it.
int wait_finely(int epoll, std::span<epoll_event> events, Duration limit) {
#ifdef SYS_epoll_pwait2
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const timespec timeout{seconds.count(), std::chrono::nanoseconds{limit - seconds}.count()};
  return static_cast<int>(
      ::syscall(SYS_epoll_pwait2, epoll, events.data(), events.size(), &timeout, nullptr, 0));
#else
  errno = ENOSYS;
  return -1;
#endif
}

int wait_coarsely(int epoll, std::span<epoll_event> events, Duration limit) {
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(limit).count();
  return ::epoll_wait(epoll, events.data(), static_cast<int>(events.size()),
                      static_cast<int>(milliseconds));
}

}  // namespace

Poller::Poller() : epoll_(Descriptor::checked(::epoll_create1(EPOLL_CLOEXEC), "create a poller")) {
  epoll_.withhold_from_children();
}

bool Poller::wait(Duration limit) {
  const int first_count = take_events(limit);
  // The kernel puts a descriptor that becomes ready again behind the others. So this many events
  // include all that were ready at first, and a stranger who keeps making more can't hold us here.
  int left = watched_count_.load(std::memory_order_relaxed) - first_count;
  for (int count = first_count; count == events_at_once && left > 0; left -= count) {
    count = take_events(0s);
  }
  return first_count > 0;
}

int Poller::take_events(Duration limit) {
  limit = std::clamp<Duration>(limit, 0s, 1h);
  std::array<epoll_event, events_at_once> events;
  int count = -1;
  if (has_fine_timeouts_) {
    count = wait_finely(epoll_.number(), events, limit);
    has_fine_timeouts_ = count >= 0 || errno == EINTR;
  }
  if (!has_fine_timeouts_) count = wait_coarsely(epoll_.number(), events, limit);
  if (count < 0 && errno != EINTR) throw_system_error("wait for descriptors");
  if (count < 0) ++interruptions_;

  for (const epoll_event& event : std::span{events}.first(std::max(count, 0))) {
    auto& readiness = *static_cast<Readiness*>(event.data.ptr);
    const bool ended = (event.events & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) != 0;
    readiness.hung_up |= ended;
    readiness.readable |= ended || (event.events & EPOLLIN) != 0;
    readiness.writable |= ended || (event.events & EPOLLOUT) != 0;
    if (readiness.any != nullptr) *readiness.any = true;
  }
  return std::max(count, 0);
}

bool Poller::wait_until(Time deadline) {
  const Time now = Clock::now();
  return wait(deadline > now ? deadline - now : 0s);
}

Readiness::Readiness(Poller& poller, const Descriptor& descriptor, Interest interest)
    : poller_(poller), watched_(descriptor.number()) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (interest == Interest::reading_and_writing) event.events |= EPOLLOUT;
  if (::epoll_ctl(poller_.epoll_.number(), EPOLL_CTL_ADD, watched_, &event) != 0) {
    throw_error_of_memory("watch a descriptor");
  }
  poller_.watched_count_.fetch_add(1, std::memory_order_relaxed);
}

Readiness::~Readiness() {
  ::epoll_ctl(poller_.epoll_.number(), EPOLL_CTL_DEL, watched_, nullptr);
  poller_.watched_count_.fetch_sub(1, std::memory_order_relaxed);
}

Bell::Bell()
    : event_(Descriptor::checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create a doorbell")) {}

void Bell::ring() const {
  ::eventfd_write(event_.number(), 1);
}

}  // namespace relay::os
