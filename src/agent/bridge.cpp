#include "agent/bridge.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <thread>
#include <utility>

#include "agent/detour_pipe.hpp"
#include "channel/detour.hpp"
#include "os/log.hpp"
#include "os/signals.hpp"
#include "os/sweep.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// A detour has two descriptors. So they take at most a quarter of them, and strangers a half.
constexpr long descriptors_for_each_detour = 8;

std::optional<os::Address> address_of_target(const Caller& caller, const Roster* roster) {
  const auto request = wire::decode<DetourRequest>(caller.introduction);
  if (!request || !request->target || roster == nullptr) return std::nullopt;
  const auto member = std::ranges::find(roster->members, *request->target, &Member::incarnation);
  if (member == roster->members.end()) return std::nullopt;
  return os::Address::parse(member->ip, member->port);
}

}  // namespace

class Bridge::Worker {
 public:
  Worker() {
    const os::BlockedSignals blocked;
    thread_ = std::thread{&Worker::run, this};
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    is_stopping_ = true;
    bell_.ring();
    thread_.join();
  }

  long count() const { return count_; }

  void add(std::unique_ptr<Channel> caller, const os::Address& target) {
    caller->leave_poller();
    {
      const std::scoped_lock lock{mutex_};
      orders_.push_back({std::move(caller), target});
      ++count_;
    }
    bell_.ring();
  }

 private:
  struct Order {
    std::unique_ptr<Channel> caller;
    os::Address target;
  };

  void run() {
    for (Time deadline = never; !is_stopping_;) {
      poller_.wait_until(deadline);
      const Time now = Clock::now();
      take_orders(now);
      deadline = never;
      sweep(pipes_, [&](DetourPipe& pipe) {
        const bool has_ended = !pipe.step(now);
        if (has_ended) --count_;
        deadline = std::min(deadline, pipe.deadline());
        return has_ended;
      });
    }
  }

  void take_orders(Time now) {
    std::vector<Order> orders;
    {
      const std::scoped_lock lock{mutex_};
      orders.swap(orders_);
    }
    for (Order& order : orders) {
      try {
        pipes_.emplace_back(poller_, std::move(order.caller), order.target, now);
      } catch (const std::exception&) {
        // For want of memory or descriptors. The caller sees its call end, and tries another host.
        --count_;
      }
    }
  }

  os::Poller poller_;
  os::Bell bell_;
  os::Readiness bell_readiness_{poller_, bell_.descriptor(), os::Readiness::Interest::reading};
  std::atomic<bool> is_stopping_ = false;
  /// Orders and pipes.
  std::atomic<long> count_ = 0;
  std::mutex mutex_;
  std::vector<Order> orders_;
  /// The thread's own.
  std::list<DetourPipe> pipes_;
  std::thread thread_;
};

Bridge::Bridge() = default;
Bridge::~Bridge() = default;

void Bridge::serve(Caller caller, const Roster* roster) {
  const std::optional<os::Address> target = address_of_target(caller, roster);
  if (target && has_room()) return worker_->add(std::move(caller.channel), *target);
  caller.channel->send(wire::encode(DetourAnswer{}));
}

bool Bridge::has_room() {
  try {
    if (!worker_) worker_ = std::make_unique<Worker>();
  } catch (const std::exception& error) {
    os::log(os::LogLevel::info, concat("declined a detour: ", error.what()));
    return false;
  }
  return worker_->count() < ::sysconf(_SC_OPEN_MAX) / descriptors_for_each_detour;
}

}  // namespace relay
