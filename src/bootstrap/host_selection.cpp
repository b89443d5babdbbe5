#include "bootstrap/host_selection.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "membership/blame.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

/// The pairs among those that are not `out` which no third of them reaches both ends of.
DeadLinks unbridged_links(std::span<const Candidate> hosts, const AgentSet& out) {
  DeadLinks dead;
  for (int host = 0; host < std::ssize(hosts); ++host) {
    // Which end has spoken says nothing of whose fault it is.
    if (!out.contains(host))
      add_links(dead, host, hosts[host].unreached.value_or(AgentSet{}) - out);
  }
  DeadLinks unbridged;
  for (const auto& [host, ends] : dead) {
    const AgentSet useless = out | ends;
    for (const int end : ends.ranks()) {
      if ((useless | dead.at(end)).count() == std::ssize(hosts)) unbridged[host].insert(end);
    }
  }
  return unbridged;
}

/// A start is a first generation with dead links, in which each host has one vote.
AgentSet ends_of(const DeadLinks& links, std::size_t host_count, const AgentSet& out) {
  std::vector<Member> members(host_count);
  std::vector<Report> reports(host_count);
  for (std::size_t host = 0; host < host_count; ++host)
    members[host].node_key = members[host].agent = host;
  for (const auto& [host, ends] : links) reports[host].unreachable = ends;
  const Electorate electorate{Roster::first(0, std::move(members))};
  // The rendezvous has heard from them all.
  for (Report& report : reports) report.vouched = electorate.everyone();
  return name_agents(ReportTable{reports}, electorate, 0, out) - out;
}

}  // namespace

int min_nodes_from_environment() {
  const std::optional<int> count = os::count_from_environment("RELAY_MIN_NODES");
  if (count == 0) throw MisuseError("--min-nodes or RELAY_MIN_NODES must be over half the nodes");
  return count.value_or(0);
}

LeftOut choose_left_out(std::span<const Candidate> hosts, bool is_up) {
  LeftOut left_out;
  AgentSet out;
  for (int host = 0; host < std::ssize(hosts); ++host) {
    const Candidate& candidate = hosts[host];
    if (candidate.trouble) {
      left_out[host] = *candidate.trouble;
    } else if (is_up && !candidate.has_joined) {
      left_out[host] = Trouble::late_to_join;
    } else if (!candidate.unreached) {
      left_out[host] = Trouble::silent;
    }
    if (left_out.contains(host)) out.insert(host);
  }
  // One that goes may have been the only third of another pair.
  for (DeadLinks links; !(links = unbridged_links(hosts, out)).empty();) {
    for (const int host : ends_of(links, hosts.size(), out).ranks()) {
      left_out[host] = Trouble::dead_links;
      out.insert(host);
    }
  }
  return left_out;
}

const char* to_string(Trouble trouble) {
  switch (trouble) {
    case Trouble::absent:
      return "did not come in time";
    case Trouble::gone:
      return "went away before the job formed";
    case Trouble::lost_a_process:
      return "had a process that ended before the job formed";
    case Trouble::late_to_join:
      return "had a process that did not call Job::join() in time";
    case Trouble::other_build:
      return "had another build of the program or of a library";
    case Trouble::silent:
      return "fell silent, or did not finish calling the others";
    case Trouble::dead_links:
      break;
  }
  return "could not reach all the others";
}

std::string describe(const LeftOut& left_out, std::span<const Candidate> hosts) {
  std::map<Trouble, std::string> names;
  for (const auto& [host, trouble] : left_out) {
    std::string& list = names[trouble];
    list += concat(list.empty() ? "" : ", ", hosts[host].name);
  }
  std::string text;
  for (const auto& [trouble, list] : names)
    text += concat(text.empty() ? "" : "; ", list, ' ', to_string(trouble));
  return text;
}

std::string list_all(const std::string& noun, std::span<const int> numbers) {
  // list_numbers() never cuts so few short.
  constexpr std::size_t at_once = 32;
  std::string text = list_named(noun, numbers.first(std::min(at_once, numbers.size())));
  for (std::size_t done = at_once; done < numbers.size(); done += at_once)
    text += ", " + list_numbers(numbers.subspan(done, std::min(at_once, numbers.size() - done)));
  return text;
}

std::string advise(const LeftOut& left_out) {
  const auto has = [&](Trouble trouble) {
    return std::ranges::count(left_out, trouble, &LeftOut::value_type::second) > 0;
  };
  std::string advice;
  if (has(Trouble::dead_links))
    advice += " Check RELAY_INTERFACE, and that firewalls allow RELAY_PORT_RANGE.";
  if (has(Trouble::absent) || has(Trouble::late_to_join) || has(Trouble::silent))
    advice += " If a host is only slow, raise --startup-timeout or RELAY_STARTUP_TIMEOUT_S.";
  return advice;
}

bool LastCall::is_over(int ready, Time now) {
  // While the rendezvous itself was paused, nobody could come.
  waited_ += std::min(now - std::exchange(looked_at_, now), 2 * interval);
  if (ready > most_ready_) waited_ = {};
  most_ready_ = std::max(most_ready_, ready);
  return waited_ >= patience_;
}

}  // namespace relay::bootstrap
