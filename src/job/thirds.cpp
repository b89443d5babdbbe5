#include "job/thirds.hpp"

#include <algorithm>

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

/// The finaliser of SplitMix64.
std::uint64_t scatter(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

void Thirds::enter(const SharedRoster& roster, Rank self) {
  roster_ = &roster;
  agents_ = roster.agents();
  self_ = self;
  last_thirds_.clear();
  std::erase_if(detoured_hosts_, [&](const auto& host) {
    return std::ranges::find(agents_, host.first, &AgentAddress::id) == agents_.end();
  });
  checks_.clear();
}

bool Thirds::is_third_for(Rank peer, const AgentAddress& agent) const {
  return agent.id != roster_->members.agent_of(self_) &&
         agent.id != roster_->members.agent_of(peer);
}

int Thirds::count_for(Rank peer) const {
  return static_cast<int>(std::ranges::count_if(
      agents_, [&](const AgentAddress& agent) { return is_third_for(peer, agent); }));
}

const AgentAddress& Thirds::candidate(Rank peer, int turn) const {
  std::vector<const AgentAddress*> thirds;
  for (const AgentAddress& agent : agents_) {
    if (is_third_for(peer, agent)) thirds.push_back(&agent);
  }
  const auto [low, high] = std::minmax(self_, peer);
  std::size_t first =
      scatter(static_cast<std::uint64_t>(low) << 32 | static_cast<std::uint64_t>(high)) %
      thirds.size();
  if (const AgentAddress* const last = last_third_to(peer))
    first = std::ranges::find(thirds, last) - thirds.begin();
  return *thirds[(first + turn) % thirds.size()];
}

const AgentAddress* Thirds::last_third_to(Rank peer) const {
  const auto last = last_thirds_.find(peer);
  return last != last_thirds_.end() ? last->second : nullptr;
}

Thirds::Ticket Thirds::take_ticket() const {
  return tickets_.use_count() <= most_calls_at_once ? tickets_ : nullptr;
}

std::unique_ptr<DetourCall> Thirds::call(const AgentAddress& third,
                                         const DetourRequest& request) const {
  return std::make_unique<DetourCall>(poller_, secret_, address_at(third.ip, third.port), third.id,
                                      request);
}

void Thirds::note_route(Rank peer, const AgentAddress* third, Time now) {
  if (third == nullptr) {
    if (!detoured_hosts_.empty()) detoured_hosts_.erase(roster_->members.agent_of(peer));
    return;
  }
  last_thirds_[peer] = third;
  note_detour(peer, now);
}

void Thirds::note_detour(Rank peer, Time now) {
  detoured_hosts_.try_emplace(roster_->members.agent_of(peer), now);
}

std::optional<Time> Thirds::detoured_since(Rank peer) const {
  if (detoured_hosts_.empty()) return std::nullopt;
  const auto host = detoured_hosts_.find(roster_->members.agent_of(peer));
  return host != detoured_hosts_.end() ? std::optional{host->second} : std::nullopt;
}

void Thirds::check(const AgentAddress& third, Time now) {
  Check& check = checks_[third.id];
  if (check.call || now < check.since + check_interval) return;
  check.since = now;
  try {
    check.call = call(third, {});
  } catch (const os::Exhausted&) {
    // The next may have more luck.
  }
}

bool Thirds::is_paused(const AgentAddress& third) const {
  const auto check = checks_.find(third.id);
  return check != checks_.end() && check->second.is_paused;
}

bool Thirds::is_any_paused() const {
  return std::ranges::any_of(checks_, [](const auto& entry) { return entry.second.is_paused; });
}

Time Thirds::ran_at(const AgentAddress& third) const {
  const auto check = checks_.find(third.id);
  return check != checks_.end() ? check->second.ran_at : Time{};
}

Time Thirds::step(Time now, Duration round_trip) {
  Time next_step = never;
  for (auto& [third, check] : checks_) {
    if (!check.call) continue;
    if (follow(check, now, round_trip)) check = {.since = now, .ran_at = check.ran_at};
    next_step = now + look_interval;
  }
  return next_step;
}

bool Thirds::follow(Check& check, Time now, Duration round_trip) {
  using enum DetourCall::State;
  const DetourCall::State state = check.call->step();
  if (state == connecting) return now >= check.since + time_to_connect + round_trip;
  if (state == declined) check.ran_at = check.since;
  if (state != ringing && state != asking) return true;
  if (!std::exchange(check.is_taken, true)) check.since = now;
  // One each for its challenge, its verdict and its answer.
  if (now < check.since + shortest_pause + 3 * round_trip) return false;
  // A host that has fallen out of reach since is no longer one to wait for.
  if (!std::exchange(check.is_paused, true)) check.call->socket().keep_alive(keepalive);
  return check.call->socket().peer_signs().is_deaf(shortest_pause + round_trip);
}

}  // namespace relay
