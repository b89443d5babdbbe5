#include "scenario.hpp"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "delivery_checker.hpp"
#include "random.hpp"
#include "relay/base/window.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

void draw_shape(Scenario& scenario, Random& random, Scale scale) {
  const bool is_large = scale == Scale::mixed && random.one_in(16);
  const int most_hosts = scale == Scale::small ? 3 : is_large ? 14 : 6;
  const int widest = random.between(1, scale == Scale::small ? 2 : is_large ? 6 : 4);
  const bool is_ragged = random.one_in(2);
  scenario.host_count = random.between(1, most_hosts);
  for (int host = 0; host < scenario.host_count; ++host) {
    const int width = is_ragged ? random.between(1, widest) : widest;
    scenario.host_of_rank.insert(scenario.host_of_rank.end(), width, host);
  }
  if (random.one_in(4)) {
    for (Rank rank = 1; rank < scenario.size(); ++rank) {
      std::swap(scenario.host_of_rank[rank], scenario.host_of_rank[random.below(rank + 1)]);
    }
  }
  scenario.hops = random.between(1, 3);
}

void draw_large_shape(Scenario& scenario, int hosts) {
  constexpr int width = 16;
  scenario.host_count = hosts;
  for (Rank rank = 0; rank < scenario.host_count * width; ++rank) {
    scenario.host_of_rank.push_back(rank / width);
  }
  scenario.hops = 3;
}

void draw_wide_shape(Scenario& scenario, Random& random) {
  scenario.host_count = random.between(257, 290);
  for (int host = 0; host < scenario.host_count; ++host) scenario.host_of_rank.push_back(host);
  scenario.hops = 3;
}

/// Few processes, so that many items share each link.
void draw_flood_shape(Scenario& scenario, Random& random) {
  const int width = random.between(1, 2);
  scenario.host_count = random.between(2, 5);
  for (int host = 0; host < scenario.host_count; ++host) {
    scenario.host_of_rank.insert(scenario.host_of_rank.end(), width, host);
  }
  scenario.hops = random.between(1, 3);
}

void draw_program(Scenario& scenario, Random& random, Scale scale) {
  scenario.workload = random.pick({Workload::scatter, Workload::cascade, Workload::request_reply,
                                   Workload::one_stalled, Workload::stay_open});
  scenario.epochs = random.between(1, scale == Scale::small ? 2 : 4);
  scenario.most_items = scale == Scale::small ? 2 : random.pick({0, 2, 8, 30});
  if (scale == Scale::flood) scenario.most_items = random.pick({60, 200});
  scenario.has_hot_target = random.one_in(3);
  scenario.unpulls = random.one_in(2);
  scenario.regrouping_percent = random.pick({0, 70, 100, 100});
  scenario.spares = random.pick({0, 0, 0, 1, 2});
  scenario.restarts_the_crashed = random.one_in(4);
}

void draw_speeds(Scenario& scenario, Random& random) {
  scenario.records_per_buffer = random.pick({1, 1, 2, 7});
  scenario.buffers_per_link = random.between(1, 3);
  scenario.longest_transit = random.pick<Duration>({20us, 1ms, 20ms});
  scenario.longest_wake_up = random.pick<Duration>({5us, 200us, 5ms});
  scenario.longest_exit = random.pick<Duration>({100us, 10ms, 100ms});
}

void draw_timing(Fault& fault, Random& random, int size, bool follows_another) {
  const bool is_in_the_aftermath = follows_another && !random.one_in(3);
  fault.moment =
      is_in_the_aftermath
          ? random.pick({Moment::alarm, Moment::failed, Moment::regroup, Moment::new_generation})
          : random.pick({Moment::start, Moment::step, Moment::step, Moment::vote, Moment::done});
  if (random.one_in(3)) fault.victim = random.one_in(3) ? 0 : random.below(size);
  const int chances = (fault.victim ? 1 : size) * (fault.moment == Moment::step ? 20 : 1);
  fault.count = random.one_in(3) ? 1 : random.between(1, chances);
  if (random.one_in(2)) fault.delay = random.skewed_up_to(is_in_the_aftermath ? 700ms : 20ms);
}

Fault draw_fault(Random& random, int size, bool follows_another) {
  Fault fault;
  fault.kind = random.pick({Kind::crash, Kind::crash, Kind::crash, Kind::crash_node, Kind::freeze,
                            Kind::freeze, Kind::freeze_node, Kind::stall, Kind::partition,
                            Kind::partition, Kind::dead_link, Kind::reset_link, Kind::leave});
  draw_timing(fault, random, size, follows_another);
  if (fault.kind == Kind::partition || fault.kind == Kind::dead_link) {
    const Duration about_the_timeout = timeout - 1s + random.up_to(2500ms);
    fault.length = random.pick<std::optional<Duration>>(
        {random.up_to(timeout / 2), about_the_timeout, random.up_to(3 * timeout), std::nullopt});
  } else if (fault.kind >= Kind::freeze && fault.kind <= Kind::stall) {
    fault.length = random.pick<Duration>({random.up_to(1s), random.up_to(timeout), 10 * timeout});
  }
  return fault;
}

Scenario huge_scenario(std::uint64_t seed, Random& random, int hosts) {
  constexpr int width = 16;
  Scenario scenario{.seed = seed,
                    .host_count = hosts,
                    .hops = 3,
                    .epochs = 2,
                    .most_items = 4,
                    .records_per_buffer = 2,
                    .longest_transit = 200us,
                    .longest_wake_up = 5ms,
                    .longest_exit = 10ms};
  for (Rank rank = 0; rank < hosts * width; ++rank) scenario.host_of_rank.push_back(rank / width);
  scenario.faults.push_back({.moment = Moment::done, .victim = random.below(hosts * width)});
  return scenario;
}

Scenario split_scenario(std::uint64_t seed, Random& random, int hosts) {
  Scenario scenario = huge_scenario(seed, random, hosts);
  scenario.is_light = hosts > 256;
  scenario.faults.front().kind = Fault::Kind::partition;
  scenario.regrouping_percent = 100;
  return scenario;
}

Scenario ambush_scenario(std::uint64_t seed, Random& random) {
  constexpr int width = 4;
  Scenario scenario{.seed = seed, .host_count = random.between(16, 24), .hops = 3};
  for (int host = 0; host < scenario.host_count; ++host) {
    scenario.host_of_rank.insert(scenario.host_of_rank.end(), width, host);
  }
  draw_speeds(scenario, random);
  scenario.longest_exit = {};
  scenario.epochs = 4;
  scenario.most_items = 2;
  scenario.regrouping_percent = 100;
  scenario.faults.push_back({.kind = Kind::ambush,
                             .moment = Moment::done,
                             .count = 2,
                             .victim = random.below(scenario.size())});
  return scenario;
}

Scenario scenario_of_any_scale(std::uint64_t seed) {
  Random random{seed ^ scramble(1)};
  if (random.one_in(500)) return draw_scenario(seed, Scale::full);
  if (!random.one_in(10)) return draw_scenario(seed, Scale::mixed);
  Scenario scenario = draw_scenario(seed, Scale::large);
  scenario.is_light = !random.one_in(20);
  return scenario;
}

Fault draw_agents_fault(Random& random, const Scenario& scenario) {
  Fault fault;
  fault.kind = random.pick({Kind::kill_agent, Kind::kill_launcher, Kind::kill_launcher,
                            Kind::end_launcher, Kind::stop_agent, Kind::stop_agent,
                            Kind::stop_launcher, Kind::stop_launcher, Kind::freeze_machine,
                            Kind::power_loss, Kind::packet_loss, Kind::unmade_link, Kind::abort});
  draw_timing(fault, random, scenario.size(), !scenario.faults.empty());
  if (fault.kind <= Kind::stop_launcher && fault.kind != Kind::power_loss) {
    fault.is_widespread = random.one_in(4);
  }
  if (fault.kind == Kind::power_loss || fault.kind >= Kind::stop_agent) {
    fault.length = random.pick<Duration>(
        {random.up_to(1s), random.up_to(timeout), random.up_to(3 * timeout), 10 * timeout});
  }
  return fault;
}

/// Each ballot takes an agent a message or two, and its leader three for each peer.
void time_by_ballot(Fault& fault, Random& random, int hosts) {
  fault.moment = random.pick({Moment::ballot, Moment::ballot, Moment::message});
  fault.count = random.between(1, (fault.victim ? 7 : 11) * hosts);
  fault.delay = {};
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, Scale scale) {
  if (scale == Scale::any) return scenario_of_any_scale(seed);
  Random random{seed};
  if (scale == Scale::ambush) return ambush_scenario(seed, random);
  if (scale == Scale::huge) return huge_scenario(seed, random, 1024);
  if (scale == Scale::huge_split) return split_scenario(seed, random, 1024);
  if (scale == Scale::big_split) return split_scenario(seed, random, 256);
  Scenario scenario{.seed = seed};
  if (scale == Scale::large || scale == Scale::full) {
    draw_large_shape(scenario, scale == Scale::full ? 256 : random.between(17, 32));
    scenario.is_light = scale == Scale::full;
  } else if (scale == Scale::flood) {
    draw_flood_shape(scenario, random);
  } else if (scale == Scale::wide) {
    draw_wide_shape(scenario, random);
  } else {
    draw_shape(scenario, random, scale);
  }
  draw_program(scenario, random, scale);
  draw_speeds(scenario, random);
  const int faults = scale == Scale::small ? random.below(2) : random.pick({0, 1, 1, 2, 2, 3, 4});
  for (int number = 0; number < faults; ++number) {
    scenario.faults.push_back(draw_fault(random, scenario.size(), number > 0));
  }
  return scenario;
}

void add_gateways(Scenario& scenario) {
  Random random{scramble(~scenario.seed)};
  // The least holds one record of the largest item. Only large blocks meet a congestion window.
  constexpr std::size_t least_bytes = DeliveryChecker::max_item_bytes + sizeof(detail::Tag);
  const bool may_be_large = scenario.size() <= 16 && random.one_in(16);
  scenario.block_bytes =
      may_be_large ? 16 << 10 : random.pick<std::size_t>({least_bytes, least_bytes, 70, 300});
  scenario.has_least_gateways = random.one_in(4);
  scenario.has_packable_items = random.one_in(2);
  scenario.flushes = random.one_in(4);
}

void add_connection_faults(Scenario& scenario) {
  Random random{scenario.seed ^ scramble(40)};
  scenario.most_connection_faults = random.pick({0, 0, 0, 1, 4, 30});
  scenario.writes_per_connection_fault = random.pick({3, 10, 40, 200});
}

bool Scenario::can_links_resume() const {
  return std::ranges::count(faults, Fault::Kind::reset_link, &Fault::kind) == 0;
}

void add_sockets(Scenario& scenario) {
  Random random{scenario.seed ^ scramble(2)};
  scenario.messages_per_socket = random.pick({3, 1000, 1000, 1000});
  scenario.sends_past_losses = random.one_in(2);
  scenario.agents_sleep_too = random.one_in(2);
}

void add_agents(Scenario& scenario) {
  Random random{scenario.seed ^ scramble(3)};
  if (random.one_in(8)) scenario.nodes_per_host = random.between(2, 3);
  scenario.has_spare_host = scenario.spares > 0 && random.one_in(2);
  scenario.host_count += scenario.has_spare_host ? 1 : 0;
  scenario.launchers_return = random.one_in(4);
  scenario.allows_minority = random.one_in(8);
  if (random.one_in(8)) scenario.pause_limit = random.pick({timeout / 2, 2 * timeout});
  scenario.has_taken_ports = random.one_in(4);
  for (int more = random.pick({0, 0, 0, 1, 1, 2}); more > 0; --more) {
    scenario.faults.push_back(draw_agents_fault(random, scenario));
  }
  for (Fault& fault : std::span{scenario.faults}.subspan(scenario.faults.empty() ? 0 : 1)) {
    if (random.one_in(3)) time_by_ballot(fault, random, scenario.host_count);
  }
}

void add_departures(Scenario& scenario) {
  Random random{scenario.seed ^ scramble(7)};
  scenario.regrouping_percent = random.pick({70, 100, 100, 100});
  scenario.spare_nodes = random.pick({0, 1, 2, 2, 1000});
  if (random.one_in(2)) scenario.short_timeout = std::max<Duration>(timeout * 8 / 30, 2500ms);
  scenario.admits_early = random.one_in(2);
  scenario.adds_the_spares = random.one_in(2);
  for (int more = random.between(0, 2); more >= 0; --more) {
    Fault fault;
    fault.kind = random.pick({Kind::notice, Kind::notice, Kind::evict, Kind::starve});
    fault.is_widespread = fault.kind == Kind::notice && random.one_in(3);
    draw_timing(fault, random, scenario.size(), more > 0);
    scenario.faults.insert(scenario.faults.begin(), fault);
  }
}

void add_taken_ports(Scenario& scenario) {
  Random random{scramble(scenario.seed)};
  Fault fault;
  fault.kind = random.pick(
      {Kind::crash, Kind::crash_node, Kind::kill_launcher, Kind::power_loss, Kind::moved_address});
  draw_timing(fault, random, scenario.size(), !scenario.faults.empty());
  if (fault.kind == Kind::power_loss) fault.length = random.up_to(2 * timeout);
  scenario.faults.push_back(fault);
  scenario.has_taken_ports = true;
}

std::string describe(const Fault& fault) {
  constexpr std::array kinds{"crash",         "crash_node",     "freeze",       "freeze_node",
                             "stall",         "partition",      "dead_link",    "reset_link",
                             "leave",         "ambush",         "power_loss",   "moved_address",
                             "kill_agent",    "kill_launcher",  "end_launcher", "stop_agent",
                             "stop_launcher", "freeze_machine", "packet_loss",  "unmade_link",
                             "abort",         "notice",         "evict",        "starve",
                             "evict_command", "hand_over"};
  constexpr std::array moments{"start",   "step",   "vote",     "done",
                               "alarm",   "failed", "regroup",  "new_generation",
                               "message", "ballot", "agent_end"};
  std::string text =
      fmt::format("{} {:.6f} s after {} {}", kinds[static_cast<int>(fault.kind)],
                  to_seconds(fault.delay), moments[static_cast<int>(fault.moment)], fault.count);
  if (fault.victim) text += fmt::format(" of process {}", *fault.victim);
  if (fault.is_widespread) text += ", on most hosts";
  if (fault.length) text += fmt::format(", for {:.3f} s", to_seconds(*fault.length));
  return text;
}

bool Scenario::can_sign(int host) const {
  return signing == Signing::all ||
         (signing == Signing::mixed && !Random{seed * 1009 + host}.one_in(5));
}

bool Scenario::can_sign(int caller_host, int host) const {
  return can_sign(caller_host) && can_sign(host) &&
         (signing == Signing::all || !Random{(seed * 1009 + caller_host) * 1013 + host}.one_in(5));
}

std::string describe(const Scenario& scenario) {
  constexpr std::array workloads{"scatter", "cascade", "request_reply", "one_stalled", "stay_open"};
  std::string text =
      fmt::format("{} processes on {} hosts, {} hops, {} epochs of {}, {}% regroup, {} spares",
                  scenario.size(), scenario.host_count, scenario.hops, scenario.epochs,
                  scenario.is_light ? "nothing" : workloads[static_cast<int>(scenario.workload)],
                  scenario.regrouping_percent, scenario.spares);
  if (scenario.nodes_per_host > 1) text += ", emulated nodes";
  if (scenario.restarts_the_crashed) text += ", restarts";
  if (scenario.launchers_return) text += ", launchers return";
  if (scenario.allows_minority) text += ", allow_minority";
  if (scenario.spare_nodes > 0) text += fmt::format(", {} spare nodes", scenario.spare_nodes);
  if (scenario.short_timeout > 0s) text += ", a short timeout";
  if (scenario.pause_limit)
    text += fmt::format(", a pause limit of {} s", *scenario.pause_limit / 1s);
  for (const Fault& fault : scenario.faults) text += "; " + describe(fault);
  return text;
}

}  // namespace relay::sim
