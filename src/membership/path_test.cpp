#include "membership/path_test.hpp"

#include <algorithm>

namespace relay {
namespace {

/// More than a jumbo frame holds.
constexpr std::size_t padding_bytes = 10 << 10;
/// For the first host's test, and for its report to reach the rest.
constexpr Duration head_start = 500ms;
constexpr Duration head_start_per_agent = 1ms;

/// In small packets it would prove nothing, and so it has no padding.
void send_packet(Colleagues& colleagues, int agent, bool is_echo, Time now) {
  const std::size_t bytes = colleagues.status_of(agent).has_small_packets ? 0 : padding_bytes;
  colleagues.send(agent, FullPacket{is_echo, std::string(bytes, ' ')}, now);
}

}  // namespace

void PathTest::hear(int from, const FullPacket& packet, Time now) {
  if (packet.padding.empty()) troubled_.insert(from);
  if (!packet.is_echo) {
    askers_.insert(from);
    send_packet(colleagues_, from, /*is_echo=*/true, now);
  } else if (asked_.contains(from) && answered_.insert(from) && !colleagues_.is_direct(from)) {
    troubled_.insert(from);
  }
}

void PathTest::repeat_to(int agent, Time now) {
  if (asked_.contains(agent)) send_packet(colleagues_, agent, /*is_echo=*/false, now);
  if (askers_.contains(agent)) send_packet(colleagues_, agent, /*is_echo=*/true, now);
}

AgentSet PathTest::those_that_stay() const {
  AgentSet leavers;
  for (const int agent : (known_.electorate.everyone() - known_.gone - known_.left).ranks()) {
    const Report& report = known_.report_of(agent);
    if (report.has_notice || report.news.ends_the_job()) leavers.insert(agent);
    if (askers_.contains(agent) && troubled_.contains(agent) &&
        known_.lost.includes(known_.electorate.ranks_of(agent)))
      leavers.insert(agent);
    for (const RemovalRequest& request : report.requests) leavers.merge(request.agents);
  }
  if (leavers.empty()) return {};
  AgentSet staying;
  for (const int agent : (known_.staying - known_.written_off() - known_.left - leavers).ranks()) {
    if (!known_.lost.includes(known_.electorate.ranks_of(agent))) staying.insert(agent);
  }
  return staying;
}

void PathTest::step(const AgentSet& deferred, Time now) {
  const AgentSet staying = those_that_stay() - deferred;
  is_open_ = awaits_own_result_ = false;
  if (staying.count() < 2) {
    if (opened_at_ != never) asked_ = answered_ = troubled_ = askers_ = {};
    opened_at_ = asked_at_ = never;
    known_.own.paths_tested = PathsTested::not_yet;
    return;
  }
  opened_at_ = std::min(opened_at_, now);
  const std::vector<int> agents = staying.ranks();
  const auto count = [&](PathsTested result) {
    return std::ranges::count_if(
        agents, [&](int agent) { return known_.report_of(agent).paths_tested == result; });
  };
  const auto is_due = [&] {
    const Duration delay =
        head_start + staying.count() * head_start_per_agent + 4 * colleagues_.latency_of(staying);
    return agents.front() == known_.self || asked_at_ != never ||
           (count(PathsTested::all_direct) == 0 && deadline_.has_come(opened_at_ + delay, now));
  };
  if (staying.contains(known_.self) && is_due()) {
    AgentSet others = staying;
    others.erase(known_.self);
    known_.own.paths_tested = test(others, now);
  }
  // Each new connection makes a bad path seem sound for a moment.
  for (const int agent : asked_.ranks()) {
    const bool is_small = colleagues_.status_of(agent).has_small_packets;
    if (is_small || colleagues_.is_detoured(agent)) known_.own.detoured.insert(agent);
  }
  if (count(PathsTested::all_direct) == 0 && count(PathsTested::not_yet) > 0) {
    AgentSet untested;
    for (const int agent : agents) {
      if (known_.report_of(agent).paths_tested == PathsTested::not_yet) untested.insert(agent);
    }
    // Those that are paused may need a bridge, but are none.
    is_open_ = untested == staying || staying.contains(known_.self) ||
               !colleagues_.are_paused(untested, opened_at_ + head_start, now);
  }
  awaits_own_result_ =
      is_open_ && staying.contains(known_.self) && known_.own.paths_tested == PathsTested::not_yet;
}

PathsTested PathTest::test(const AgentSet& others, Time now) {
  if (!asked_.includes(others)) {
    for (const int agent : (others - asked_).ranks())
      send_packet(colleagues_, agent, /*is_echo=*/false, now);
    asked_.merge(others);
    asked_at_ = now;
  }
  // The kernel of one that is paused has taken the packet, which is all that can be known.
  const AgentSet silent = others - answered_;
  const auto has_taken_it = [&](int agent) {
    const PeerStatus& status = colleagues_.status_of(agent);
    return status.is_told || status.is_jammed;
  };
  if (!silent.empty() && !(deadline_.has_come(asked_at_ + head_start / 2, now) &&
                           std::ranges::all_of(silent.ranks(), has_taken_it) &&
                           colleagues_.are_paused(silent, asked_at_, now)))
    return PathsTested::not_yet;
  const auto is_small = [&](int agent) { return colleagues_.status_of(agent).has_small_packets; };
  const bool are_direct =
      others - troubled_ == others && std::ranges::none_of(others.ranks(), is_small) &&
      std::ranges::all_of(silent.ranks(), [&](int agent) { return colleagues_.is_direct(agent); });
  return are_direct ? PathsTested::all_direct : PathsTested::some_in_trouble;
}

}  // namespace relay
