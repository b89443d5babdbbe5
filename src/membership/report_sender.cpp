#include "membership/report_sender.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

constexpr int deputies = 2;
/// A leader that is at work may have to end one round before it starts the one that is awaited.
constexpr int rounds_for_a_receipt = 3;

}  // namespace

void ReportSender::publish(Time now) {
  holders_ = {};
  if (report_.cause && !alarm_version_) alarm_version_ = report_.version;
  if (is_broadcasting_) return share_with(colleagues_.everyone(), now);
  if (asked_.empty()) return submit(1, now);
  for (const int agent : asked_.ranks()) repeat_to(agent, now);
}

void ReportSender::turn_to_broadcast(Time now) {
  if (std::exchange(is_broadcasting_, true)) return;
  // Each agent's own answer is wanted now, and its acknowledgement of the report is one.
  holders_ = asked_ = answered_ = {};
  share_with(colleagues_.everyone(), now);
}

void ReportSender::share_with(const AgentSet& agents, Time now) {
  if (report_.version == 0) return;
  colleagues_.send(agents - holders_, report_, now);
  holders_.merge(agents);
}

void ReportSender::broadcast(PeerMessage::Body message, Time now) {
  // Nobody is to vote before it has heard of the alarm, and has reported in its turn.
  share_with(colleagues_.everyone(), now);
  colleagues_.send(colleagues_.everyone(), std::move(message), now);
}

void ReportSender::repeat_to(int agent, Time now) {
  if (report_.version == 0) return;
  holders_.insert(agent);
  if (!asked_.contains(agent)) return colleagues_.send(agent, report_, now);
  if (agent == colleagues_.self()) return forwarder_.take(agent);
  colleagues_.send(agent, Submission{report_}, now);
}

void ReportSender::note_leader(int agent, Time now) {
  if (!known_leader_ || agent > *known_leader_ || !can_lead(*known_leader_)) known_leader_ = agent;
  if (asked_.contains(agent)) heard_at_ = now;
}

void ReportSender::hear(int from, const Receipt& receipt, Time now) {
  if (is_broadcasting_) return;
  const AgentSet reached = colleagues_.everyone() - receipt.missed;
  if (alarm_version_ && receipt.version >= *alarm_version_) answered_.merge(reached);
  if (asked_.contains(from)) asked_at_ = heard_at_ = now;
  if (receipt.version == report_.version) {
    holders_.merge(reached);
    asked_ = {};
    next_count_ = 0;
    // One that was passed over may have been paused, and has shown that it is no longer.
    passed_over_.erase(from);
    carrier_ = from;
  }
  missed_.merge(receipt.missed);
}

void ReportSender::step(Time now) {
  if (is_broadcasting_) return;
  share_with(std::exchange(missed_, {}), now);
  if (asked_.empty()) {
    // What a kernel has taken and its agent has not read is lost if that connection is reset, and
    // only a leader that is still there sends it again.
    if (carrier_ && !can_lead(*carrier_)) {
      carrier_.reset();
      submit(1, now);
    }
    return;
  }
  const bool can_any_lead =
      std::ranges::any_of(asked_.ranks(), [&](int agent) { return can_lead(agent); });
  if (!can_any_lead) return submit(1, now);
  if (now < deadline()) return;
  passed_over_.merge(asked_);
  next_count_ = std::clamp(2 * next_count_, deputies, std::max(deputies, colleagues_.count()));
  submit(next_count_, now);
}

Time ReportSender::deadline() const {
  if (asked_.empty()) return never;
  return std::min(heard_at_ + patience(), asked_at_ + rounds_for_a_receipt * patience());
}

Duration ReportSender::longest_detour() const {
  return is_broadcasting_ ? 0s : 2 * patience();
}

bool ReportSender::can_lead(int agent) const {
  if (agent == colleagues_.self()) return true;
  const PeerStatus& status = colleagues_.status_of(agent);
  return !status.is_gone && !status.has_closed && !status.is_late && !status.is_held_up &&
         !passed_over_.contains(agent);
}

std::optional<int> ReportSender::choose_leader() const {
  const auto is_free = [&](int agent) { return can_lead(agent) && !asked_.contains(agent); };
  if (known_leader_ && is_free(*known_leader_)) return known_leader_;
  for (int agent = 0; agent < colleagues_.count(); ++agent) {
    if (is_free(agent)) return agent;
  }
  return std::nullopt;
}

void ReportSender::submit(int how_many, Time now) {
  asked_ = {};
  asked_at_ = heard_at_ = now;
  for (int number = 0; number < how_many; ++number) {
    const std::optional<int> leader = choose_leader();
    if (!leader) break;
    asked_.insert(*leader);
    repeat_to(*leader, now);
  }
}

/// A leader that is at work sends something in each round.
Duration ReportSender::patience() const {
  return 2 * ReportForwarder::longest_round(colleagues_.count()) +
         4 * colleagues_.latency_of(asked_);
}

}  // namespace relay
