#include "order/order_commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>

#include "job/messages.hpp"
#include "roster/verdict.hpp"
#include "status/survey.hpp"

namespace relay::tool {
namespace {

using insight::Addressee;
using insight::Reply;
using insight::Response;

constexpr Duration time_to_answer = 5s;
/// For the order of an eviction, this many hosts are tried.
constexpr std::size_t most_messengers = 8;

constexpr const char* footer =
    "Run it on any host of the job, as the user who started the job, since it needs the job's\n"
    "secret. It does not need `relay run`.";

struct Request {
  std::vector<std::string> hosts;
  std::vector<Rank> launch_ranks;
  std::optional<int> process_id;
  double wait_s = 600;
  bool is_forced = false;
};

/// A job, and the hosts in it that a request is about.
class Target {
 public:
  explicit Target(const Request& request, const char* command)
      : job_(only_job(request, command)), view_(view_of(job_, time_to_answer)) {
    for (const std::string& host : request.hosts) {
      choose("host " + host,
             [&](const Member& member) { return member.host == host || member.ip == host; });
    }
    for (const Rank rank : request.launch_ranks) {
      choose(fmt::format("launch rank {}", rank),
             [&](const Member& member) { return member.launch_rank == rank; });
    }
    ranks_ = ranks_of(agents_);
  }

  void drain(Duration patience) const {
    const std::vector<Response> signs = ask(ranks_, insight::AskReading{}, time_to_answer);
    std::set<AgentId> silent = agents_;
    std::vector<Rank> awake;
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      if (signs[index] == Response::replied &&
          silent.erase(view_.roster.members[ranks_[index]].agent) > 0)
        awake.push_back(ranks_[index]);
    }
    if (!silent.empty())
      fail("drain",
           "no process on a host answers from here. If the host runs, give the command there. If "
           "it is dead, use `relay evict`");

    const Order order{.id = random_number(), .to_drain = {agents_.begin(), agents_.end()}};
    // No host gets notice if any has an objection.
    ask(awake, Order{.id = random_number(), .to_drain = order.to_drain, .is_trial = true},
        time_to_answer);
    const Time until = Clock::now() + patience;
    const std::vector<Response> ends = ask(ranks_, order, patience);
    if (std::ranges::count(ends, Response::gone) > 0)
      fail("drain", "a process there ended before it had handed over, which is a loss like any");
    if (std::ranges::count(ends, Response::replied) < std::ssize(ends) ||
        !await_farewells(agents_, until).empty())
      fail("drain", "it has notice, but has not left within --wait. See `relay status`");
    fmt::print("{} handed over and left\n", name_ranks(view_.roster, ranks_));
  }

  /// Containers may share a host name, and one that is dead says nothing of the others.
  void require_one_address(const std::string& host) const {
    std::set<AgentId> seen;
    std::set<std::string> addresses;
    for (const Member& member : view_.roster.members) {
      if (member.host == host && seen.insert(member.agent).second) addresses.insert(member.ip);
    }
    if (addresses.size() < 2) return;
    fail("evict", fmt::format("launchers at several addresses have the name {}: {}. Give the "
                              "address of each that is dead",
                              host, fmt::join(addresses, ", ")));
  }

  /// Only one agent gets the order itself, so none is left with a sleeper after a refusal.
  void evict(bool is_forced) const {
    const Order order{.id = random_number(),
                      .to_evict = {agents_.begin(), agents_.end()},
                      .is_forced = is_forced};
    const Order trial{.id = random_number(), .to_evict = order.to_evict, .is_trial = true};
    const std::vector<std::vector<Rank>> candidates = messengers();
    if (candidates.empty()) fail("evict", "no host would be left");
    for (const std::vector<Rank>& host : candidates) {
      const std::vector<Response> signs = ask(host, trial, time_to_answer);
      const auto awake = std::ranges::find(signs, Response::replied);
      if (awake == signs.end()) continue;
      const Rank rank = host[awake - signs.begin()];
      const Duration patience = Order::life_of_an_eviction + time_to_answer;
      if (ask({rank}, order, patience).front() != Response::replied)
        fail("evict",
             "no decision has come back. See `relay status` for whether it is still there");
      fmt::print("evicted {}\n", name_ranks(view_.roster, ranks_));
      return;
    }
    fail("evict", "the other hosts don't answer. See `relay status`");
  }

 private:
  /// A host has a vote until the others have its agent's farewell. That then closes its port.
  /// Returns those that still take calls.
  std::set<AgentId> await_farewells(std::set<AgentId> agents, Time until) const {
    const auto go_on = [](std::size_t /*index*/, const Reply& /*reply*/) { return true; };
    do {
      std::vector<Addressee> ports;
      for (const AgentAddress& agent : view_.roster.agents) {
        const auto address = os::Address::parse(agent.ip, agent.port);
        if (address && agents.contains(agent.id))
          ports.push_back({agent.id, *address, Purpose::mesh});
      }
      const std::vector<Response> responses =
          insight::canvass(job_.secret, ports, insight::AskReading{}, time_to_answer, go_on);
      agents.clear();
      for (std::size_t index = 0; index < ports.size(); ++index) {
        if (responses[index] == Response::silent) agents.insert(ports[index].incarnation);
      }
    } while (!agents.empty() && Clock::now() < until);
    return agents;
  }

  static LocalJob only_job(const Request& request, const char* command) {
    if (request.hosts.empty() && request.launch_ranks.empty())
      throw MisuseError(fmt::format("say which host to {}: give its name, or --rank", command));
    std::vector<LocalJob> jobs = find_local_jobs(request.process_id, command);
    if (jobs.size() > 1)
      throw Error("that process is in several jobs. Give the --pid of one that is not");
    return std::move(jobs.front());
  }

  void choose(const std::string& name, const std::function<bool(const Member&)>& is_meant) {
    if (std::ranges::none_of(view_.roster.members, is_meant)) {
      throw Error(fmt::format("the job of {} has no {}. Its hosts have names such as {}",
                              job_.program, name, view_.roster.members.front().host));
    }
    for (const Member& member : view_.roster.members) {
      if (is_meant(member)) agents_.insert(member.agent);
    }
  }

  /// The ranks of each host that stays. Newcomers come last, since they may not know the commits.
  std::vector<std::vector<Rank>> messengers() const {
    std::vector<std::vector<Rank>> hosts;
    std::set<AgentId> passed = agents_;
    for (const bool is_new : {false, true}) {
      for (Rank rank = 0; rank < view_.roster.size() && hosts.size() < most_messengers; ++rank) {
        if ((view_.roster.previous_ranks[rank] == Roster::newcomer) != is_new) continue;
        const AgentId agent = view_.roster.members[rank].agent;
        if (passed.insert(agent).second) hosts.push_back(ranks_of({agent}));
      }
    }
    return hosts;
  }

  std::vector<Rank> ranks_of(const std::set<AgentId>& agents) const {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < view_.roster.size(); ++rank) {
      if (agents.contains(view_.roster.members[rank].agent)) ranks.push_back(rank);
    }
    return ranks;
  }

  /// By their random ids, since neighbours share their dead paths. Those that are to go come last.
  std::vector<Addressee> thirds() const {
    std::vector<Addressee> agents;
    for (const AgentAddress& agent : view_.roster.agents) {
      const auto address = os::Address::parse(agent.ip, agent.port);
      if (address && agent.id != view_.node_mate.agent)
        agents.push_back({agent.id, *address, Purpose::detour});
    }
    std::ranges::sort(agents, {}, [&](const Addressee& agent) {
      return std::pair{agents_.contains(agent.incarnation), agent.incarnation};
    });
    return agents;
  }

  /// Throws at the first objection.
  std::vector<Response> ask(const std::vector<Rank>& ranks, const insight::Question& question,
                            Duration patience) const {
    std::vector<Addressee> addressees;
    addressees.reserve(ranks.size());
    for (const Rank rank : ranks) addressees.push_back(view_.addressee(rank));
    const auto check = [&](std::size_t /*index*/, const Reply& reply) {
      const auto* const answer = std::get_if<OrderReply>(&reply);
      const auto* const order = std::get_if<Order>(&question);
      if (answer != nullptr && order != nullptr && !answer->objection.empty())
        fail(order->is_eviction() ? "evict" : "drain", answer->objection);
      // One answer to an eviction's trial is enough.
      return order == nullptr || !order->is_trial || !order->is_eviction();
    };
    return insight::canvass(job_.secret, addressees, question, patience, check, thirds());
  }

  [[noreturn]] void fail(const char* verb, const std::string& why) const {
    throw Error(fmt::format("could not {} {}: {}", verb, name_ranks(view_.roster, ranks_), why));
  }

  LocalJob job_;
  JobView view_;
  std::set<AgentId> agents_;
  std::vector<Rank> ranks_;
};

CLI::App* add_command(CLI::App& app, const char* name, const char* help, Request& request) {
  CLI::App* const command = app.add_subcommand(name, help);
  command->footer(footer);
  command->add_option("HOST", request.hosts, "Hosts, by their names in the job or their addresses");
  command->add_option("--rank", request.launch_ranks, "Or the launcher that has this RELAY_RANK")
      ->option_text("RANK");
  command
      ->add_option("--pid", request.process_id,
                   "One of the job's processes, or its launcher, if you have several jobs here")
      ->option_text("PID");
  return command;
}

}  // namespace

void add_order_commands(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* const drain =
      add_command(app, "drain", "Have hosts hand over their state, and leave a job", *request);
  drain->add_option("--wait", request->wait_s, "How long to wait until they have left (600)")
      ->option_text("SECONDS")
      ->check(CLI::Range(1.0, 86400.0).description(""));
  drain->callback([request] {
    os::raise_descriptor_limit();
    const std::chrono::duration<double> wait{request->wait_s};
    Target{*request, "drain"}.drain(std::chrono::duration_cast<Duration>(wait));
  });
  CLI::App* const evict = add_command(
      app, "evict", "Tell a job that hosts are dead, so that it stops waiting", *request);
  evict->add_flag("--force", request->is_forced,
                  "Even a host that answers, such as one whose program is stuck");
  evict->callback([request] {
    const Target target{*request, "evict"};
    for (const std::string& host : request->hosts) target.require_one_address(host);
    target.evict(request->is_forced);
  });
}

}  // namespace relay::tool
