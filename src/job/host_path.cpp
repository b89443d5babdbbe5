#include "job/host_path.hpp"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

namespace relay {
namespace {

constexpr int later_thirds_per_timeout = 30;
constexpr Duration longest_gap_while_it_answers = 1s;
constexpr int most_doublings = 8;
constexpr int steps_for_each_lead = 4;
constexpr std::size_t leads_to_this_host = 2;
/// The agents are asked more often than this.
constexpr Duration life_of_an_answer = 3s;

/// The finaliser of SplitMix64.
std::uint64_t scatter(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

HostPath::HostPath(Thirds& thirds, CallBoard& board, CallBudget& budget, AgentId host,
                   Duration timeout)
    : thirds_(thirds),
      totals_(board.totals()),
      shared_(board.entry_of(host)),
      budget_(budget),
      host_(host),
      timeout_(timeout) {}

void HostPath::note_answer(AgentId third, Time asked_at, Time now) {
  // One late answer may have waited for a cut or a pause to end.
  if (asked_at_ && asked_at >= answered_at_)
    usual_delay_ = std::min(now - asked_at, answered_at_ - *asked_at_);
  asked_at_ = asked_at;
  answered_at_ = now;
  agents_third_ = third;
}

bool HostPath::answers(Time since, Time now) const {
  return asked_at_ >= since && now < answered_at_ + life_of_an_answer + 5 * usual_delay(now);
}

Duration HostPath::usual_delay(Time now) const {
  return now < answered_at_ + timeout_ ? std::min(usual_delay_, timeout_ / 2) : 0s;
}

CallBudget::Prospect HostPath::prospect(Time since, Time now) const {
  return answers(since, now) ? CallBudget::Prospect::good : CallBudget::Prospect::poor;
}

void HostPath::note_healed(Time now) {
  detoured_since_.reset();
  shared_.healed_at = now;
}

void HostPath::note_third(const AgentAddress& third, Time now) {
  note_detour(now);
  totals_.third = shared_.third = third.id;
  shared_.bridged_at = now;
  owed_.erase(third.id);
  steps_ = 0;
}

bool HostPath::needs_detours(Time now) const {
  const Time sought_at = std::max(shared_.bridged_at.load(), shared_.crowded_at.load());
  return detoured_since_ || (agents_third_ != 0 && answers(Time{}, now)) ||
         (sought_at > healed_at() && now < sought_at + timeout_);
}

bool HostPath::may_scout(Time waiting_since, Time now) {
  return scouts_.serve(waiting_since, now, [&] {
    if (now < shared_.scouted_at.load() + std::clamp<Duration>(timeout_ / 10, 1s, 5s) ||
        !budget_.pay(CallBudget::Prospect::poor, shared_.scouted_at, now))
      return false;
    shared_.scouted_at = now;
    return true;
  });
}

const AgentAddress* HostPath::third_named(AgentId third) const {
  return thirds_.can_bridge(third, host_) ? thirds_.find(third) : nullptr;
}

std::array<HostPath::Lead, 3> HostPath::leads(Time began, Time now) const {
  const Lead proven{third_named(shared_.third), shared_.bridged_at};
  if (!answers(began, now)) return {proven};
  return {proven, Lead{third_named(agents_third_)}, Lead{third_named(totals_.third)}};
}

Duration HostPath::gap(bool is_answering) const {
  if (!is_answering) {
    const Duration doubled = shortest_gap * (2 << std::min(steps_, most_doublings));
    return std::clamp(doubled, timeout_ / 16, timeout_ / 4);
  }
  const Duration later =
      std::clamp(timeout_ / later_thirds_per_timeout, shortest_gap, longest_gap_while_it_answers);
  // A slow path must have the time to show that it works, and every call makes it slower.
  const Duration delay = std::min(2 * (answered_at_ - asked_at_.value_or(Time{})), timeout_ / 4);
  return std::max(steps_ < first_thirds ? shortest_gap : later, delay);
}

const AgentAddress* HostPath::search(const Seeker& seeker, Time now) {
  if (now >= std::exchange(sought_at_, now) + timeout_) steps_ = 0;
  const bool is_answering = answers(seeker.began, now);
  if (!is_answering && !detoured_since_ && now < seeker.began + timeout_ / 16) return nullptr;
  const auto take_step = [&] {
    if (seeker.is_last_try) return now >= stepped_at_ + shortest_gap;
    return now >= shared_.searched_at.load() + gap(is_answering) &&
           budget_.pay(prospect(seeker.began, now), shared_.searched_at, now);
  };
  if (!seekers_.serve(seeker.waiting_since, now, take_step)) return nullptr;
  shared_.searched_at = stepped_at_ = now;
  ++steps_;
  return choose(seeker, now);
}

const AgentAddress* HostPath::choose(const Seeker& seeker, Time now) {
  const auto is_usable = [&](const AgentAddress* third) {
    return third != nullptr && !thirds_.is_paused(*third) && !seeker.excludes(*third);
  };
  for (const AgentId owed : owed_) {
    if (is_usable(third_named(owed))) return third_named(owed);
  }
  // It may be the only one that can bridge, and have failed only for a short cut.
  for (const Lead& lead : leads(seeker.began, now)) {
    if (steps_ % steps_for_each_lead == 0 && is_usable(lead.third)) return lead.third;
  }
  for (int passed = 0; passed < thirds_.count_for(host_); ++passed) {
    const AgentAddress& third = least_lately_tried();
    trials_[third.id].turn = ++turns_;
    if (thirds_.is_paused(third)) owe(third);
    if (is_usable(&third)) return &third;
  }
  return nullptr;
}

const AgentAddress& HostPath::least_lately_tried() const {
  const auto place = [&](const AgentAddress& agent) {
    const auto trial = trials_.find(agent.id);
    return std::tuple{!thirds_.can_bridge(agent.id, host_),
                      trial != trials_.end() ? trial->second.turn : 0, scatter(agent.id ^ salt_)};
  };
  return *std::ranges::min_element(thirds_.agents(), {}, place);
}

void HostPath::note_failure(const AgentAddress& third, Time now, bool was_reached) {
  trials_[third.id].failed_at = now;
  trials_[third.id].was_reached = was_reached;
  owed_.erase(third.id);
}

DeadLink HostPath::dead_link_to(Rank peer, Time now) const {
  DeadLink link{peer};
  for (const auto& [third, trial] : trials_) {
    if (trial.failed_at >= now - 2 * timeout_)
      ++(trial.was_reached ? link.near_thirds : link.far_thirds);
  }
  return link;
}

bool HostPath::is_exhausted(Time since, Time now) const {
  const auto has_failed = [&](const AgentAddress* third) {
    const auto trial = third != nullptr ? trials_.find(third->id) : trials_.end();
    return trial != trials_.end() && trial->second.failed_at >= since;
  };
  const std::array all_leads = leads(since, now);
  for (const Lead& lead : std::span{all_leads}.first(leads_to_this_host)) {
    if (lead.third != nullptr && !has_failed(lead.third)) return false;
  }
  const auto failures = std::ranges::count_if(
      trials_, [&](const auto& trial) { return has_failed(third_named(trial.first)); });
  return owed_.empty() && failures >= std::min(thirds_.count_for(host_), first_thirds);
}

bool HostPath::awaits_a_paused_third() const {
  return std::ranges::any_of(owed_,
                             [&](AgentId third) { return thirds_.is_paused(*third_named(third)); });
}

void HostPath::enter_generation() {
  std::erase_if(trials_, [&](const auto& trial) { return third_named(trial.first) == nullptr; });
  owed_.clear();
}

}  // namespace relay
