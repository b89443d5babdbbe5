#include "agent/bridge.hpp"

#include <algorithm>
#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "agent/detour_pipe.hpp"
#include "channel/detour.hpp"
#include "os/address.hpp"
#include "os/log.hpp"
#include "os/signals.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr long descriptors_of_a_detour = 2;

struct Order {
  std::unique_ptr<Channel> caller;
  os::Address target;
  std::pair<AgentId, AgentId> hosts;
  long capacity = 0;
};

const Member* target_of(const DetourRequest& request, const Roster* roster) {
  if (!request.target || roster == nullptr) return nullptr;
  const auto member = std::ranges::find(roster->members, *request.target, &Member::incarnation);
  return member != roster->members.end() ? &*member : nullptr;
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

  void add(Order order) {
    order.caller->leave_poller();
    {
      const std::scoped_lock lock{mutex_};
      orders_.push_back(std::move(order));
    }
    bell_.ring();
  }

  Paths paths_served(Time since) {
    Paths paths;
    const std::scoped_lock lock{mutex_};
    for (const auto& [hosts, use] : uses_) {
      if (use.detours == 0 && use.ended_at < since) continue;
      paths.insert(hosts);
      paths.emplace(hosts.second, hosts.first);
    }
    return paths;
  }

 private:
  struct Detour {
    Detour(os::Poller& poller, Order order, bool is_full, Time now)
        : hosts(order.hosts), pipe(poller, std::move(order.caller), order.target, is_full, now) {}

    std::pair<AgentId, AgentId> hosts;
    DetourPipe pipe;
    bool is_counted = false;
  };

  struct Use {
    long detours = 0;
    Time ended_at{};
  };

  void run() {
    for (Time deadline = never; !is_stopping_;) {
      poller_.wait_until(deadline);
      const Time now = Clock::now();
      take_orders(now);
      deadline = never;
      sweep(detours_, [&](Detour& detour) {
        const bool has_ended = !detour.pipe.step(now);
        count(detour, !has_ended && detour.pipe.is_bridged(), now);
        deadline = std::min(deadline, detour.pipe.deadline());
        return has_ended;
      });
    }
  }

  void count(Detour& detour, bool is_in_use, Time now) {
    if (std::exchange(detour.is_counted, is_in_use) == is_in_use) return;
    const std::scoped_lock lock{mutex_};
    Use& use = uses_[detour.hosts];
    use.detours += is_in_use ? 1 : -1;
    use.ended_at = now;
  }

  void take_orders(Time now) {
    std::vector<Order> orders;
    {
      const std::scoped_lock lock{mutex_};
      orders.swap(orders_);
    }
    for (Order& order : orders) {
      try {
        const bool is_full = std::ssize(detours_) >= order.capacity;
        if (!is_full || make_way(now)) {
          detours_.emplace_back(poller_, std::move(order), is_full, now);
        } else {
          order.caller->move_to(poller_);
          order.caller->send(wire::encode(DetourAnswer{.is_full = true}));
        }
      } catch (const std::exception&) {
        // For want of memory or descriptors. The caller sees its call end, and tries another host.
      }
    }
  }

  /// Returns false if every detour has yet to have its turn.
  bool make_way(Time now) {
    if (!std::exchange(has_warned_, true)) {
      os::log(os::LogLevel::warn, os::host_name(), " has descriptors for only ", detours_.size(),
              " detours, so they take turns, which slows the job. Mend the dead paths that `relay "
              "status` lists, or raise the limit on open descriptors (ulimit -Hn)");
    }
    const auto idle_since = [&](const Detour& detour) {
      return detour.pipe.has_had_its_turn(now) ? detour.pipe.moved_at() : never;
    };
    const auto idlest = std::ranges::min_element(detours_, {}, idle_since);
    if (idlest == detours_.end() || idle_since(*idlest) == never) return false;
    count(*idlest, /*is_in_use=*/false, now);
    detours_.erase(idlest);
    return true;
  }

  os::Poller poller_;
  os::Bell bell_;
  os::Readiness bell_readiness_{poller_, bell_.descriptor(), os::Readiness::Interest::reading};
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::vector<Order> orders_;
  std::map<std::pair<AgentId, AgentId>, Use> uses_;
  // The thread's own.
  std::list<Detour> detours_;
  bool has_warned_ = false;
  std::thread thread_;
};

/// Strangers may take half, and must find that the rest is enough for the agent's own work.
long Bridge::capacity_for(long limit, long own_descriptors) {
  return std::max(limit / 4, limit / 2 - own_descriptors) / descriptors_of_a_detour;
}

Bridge::Bridge() = default;
Bridge::~Bridge() = default;

void Bridge::serve(Caller caller, const Roster* roster) {
  const auto request = wire::decode<DetourRequest>(caller.introduction);
  const Member* const target = request ? target_of(*request, roster) : nullptr;
  const auto address =
      target != nullptr ? os::Address::parse(target->ip, target->port) : std::nullopt;
  if (!request || !address || !start_worker())
    return caller.channel->send(wire::encode(DetourAnswer{}));
  worker_->add({std::move(caller.channel), *address, {request->from, target->agent}, capacity_});
}

Bridge::Paths Bridge::paths_served(Time since) const {
  return worker_ ? worker_->paths_served(since) : Paths{};
}

bool Bridge::start_worker() try {
  if (!worker_) worker_ = std::make_unique<Worker>();
  return true;
} catch (const std::exception& error) {
  if (!std::exchange(has_warned_, true))
    os::log(os::LogLevel::warn, os::host_name(), " can't carry a detour: ", error.what());
  return false;
}

}  // namespace relay
