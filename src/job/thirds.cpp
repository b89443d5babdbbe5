#include "job/thirds.hpp"

#include <algorithm>
#include <numeric>

#include "job/messages.hpp"

namespace relay {
namespace {

constexpr long most_calls_at_once = 32;
constexpr Duration check_interval = 500ms;
/// An agent that runs answers sooner. A mistake costs only a change of third.
constexpr Duration shortest_pause = 1s;
constexpr Duration time_to_connect = 2s;
constexpr Duration look_interval = 250ms;
constexpr std::chrono::seconds keepalive = 1s;
constexpr Duration gap_between_watches = 100ms;

}  // namespace

void Thirds::enter(const SharedRoster& roster, Rank self) {
  agents_ = roster.agents();
  own_ = roster.members.agent_of(self);
  by_id_.resize(agents_.size());
  std::iota(by_id_.begin(), by_id_.end(), 0);
  std::ranges::sort(by_id_, {}, [&](std::uint32_t place) { return agents_[place].id; });
  checks_.clear();
}

const AgentAddress* Thirds::find(AgentId agent) const {
  const auto found = std::ranges::lower_bound(
      by_id_, agent, {}, [&](std::uint32_t place) { return agents_[place].id; });
  return found != by_id_.end() && agents_[*found].id == agent ? &agents_[*found] : nullptr;
}

int Thirds::count_for(AgentId host) const {
  const int ends =
      (find(own_) != nullptr ? 1 : 0) + (host != own_ && find(host) != nullptr ? 1 : 0);
  return static_cast<int>(agents_.size()) - ends;
}

Thirds::Ticket Thirds::take_ticket() const {
  return tickets_.use_count() <= most_calls_at_once ? tickets_ : nullptr;
}

std::unique_ptr<DetourCall> Thirds::call(const AgentAddress& third,
                                         std::optional<std::uint64_t> target) const {
  return std::make_unique<DetourCall>(poller_, secret_, address_at(third.ip, third.port), third.id,
                                      DetourRequest{target, own_});
}

Time Thirds::check_due(const AgentAddress& third) {
  const Check& check = checks_[third.id];
  return check.call ? never : std::max(check.since, ran_at(third)) + check_interval;
}

void Thirds::check(const AgentAddress& third, Time now) {
  if (now < check_due(third)) return;
  Check& check = checks_[third.id];
  check.since = now;
  try {
    check.call = call(third, std::nullopt);
  } catch (const os::Exhausted&) {
    // The next may have more luck.
  }
}

void Thirds::watch(const AgentAddress& third, Time now) {
  std::atomic<Time>& watched_at = board_.totals().watched_at;
  const Time due = check_due(third);
  const auto is_free = [&] { return now >= watched_at.load() + gap_between_watches; };
  if (now < due || !watchers_.serve(due, now, is_free)) return;
  watched_at = now;
  check(third, now);
}

bool Thirds::is_paused(const AgentAddress& third) const {
  const auto check = checks_.find(third.id);
  return check != checks_.end() && check->second.is_paused;
}

bool Thirds::is_any_paused() const {
  return std::ranges::any_of(checks_, [](const auto& entry) { return entry.second.is_paused; });
}

Time Thirds::step(Time now, Duration round_trip) {
  Time next_step = never;
  for (auto& [third, check] : checks_) {
    if (!check.call) continue;
    if (follow(third, check, now, round_trip)) check = {.since = now};
    next_step = now + look_interval;
  }
  return next_step;
}

bool Thirds::follow(AgentId third, Check& check, Time now, Duration round_trip) {
  using enum DetourCall::State;
  const DetourCall::State state = check.call->step();
  if (state == connecting) return now >= check.since + time_to_connect + round_trip;
  if (state == declined) board_.entry_of(third).ran_at = check.since;
  if (state != ringing && state != asking) return true;
  if (!std::exchange(check.is_taken, true)) check.since = now;
  // One each for its challenge, its verdict and its answer.
  if (now < check.since + shortest_pause + 3 * round_trip) return false;
  // A host that has fallen out of reach since is no longer one to wait for.
  if (!std::exchange(check.is_paused, true)) check.call->socket().keep_alive(keepalive);
  return check.call->socket().peer_signs().is_deaf(shortest_pause + round_trip);
}

}  // namespace relay
