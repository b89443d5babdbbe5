#include "order/order_commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>
#include <thread>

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
/// A host that is to be evicted hands over first, unless it takes this long to answer,
constexpr Duration time_for_a_sign = 2s;
/// or one of its programs stays away from Relay for this long,
constexpr Duration longest_absence = 10s;
/// or it has not left after this.
constexpr Duration longest_hand_over = 60s;
constexpr Duration time_between_looks = 100ms;

constexpr const char* footer =
    "Run it on any host of the job, as the user who started the job, since it needs the job's\n"
    "secret. It does not need `relay run`.";

struct Request {
  std::vector<std::string> hosts;
  std::vector<Rank> launch_ranks;
  std::optional<int> process_id;
  double wait_s = 600;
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
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      if (signs[index] == Response::replied)
        silent.erase(view_.roster.members[ranks_[index]].agent);
    }
    if (!silent.empty())
      fail("drain", "no process on a host answers. If it is dead, use `relay evict`");

    const Time until = Clock::now() + patience;
    const Order order{.id = random_number(), .to_drain = {agents_.begin(), agents_.end()}};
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

  /// A host that is only removed takes a copy of the commits with it.
  void evict() const {
    find_messenger(agents_);
    const Agents working = find_working();
    remove(without(agents_, working));
    Agents rest = try_to_drain(working);
    rest.merge(await_farewells(without(working, rest), Clock::now() + longest_hand_over));
    remove(rest);
    fmt::print("evicted {}\n", name_ranks(view_.roster, ranks_));
  }

 private:
  using Agents = std::set<AgentId>;

  static Agents without(Agents agents, const Agents& others) {
    for (const AgentId agent : others) agents.erase(agent);
    return agents;
  }

  /// A process whose agent runs. Throws if that has an objection to the eviction.
  Rank find_messenger(const Agents& agents) const {
    const std::vector<std::vector<Rank>> candidates = messengers();
    if (candidates.empty()) fail("evict", "no host would be left");
    for (const std::vector<Rank>& host : candidates) {
      const std::vector<Response> signs = ask(host, trial_for(agents), time_to_answer);
      const auto awake = std::ranges::find(signs, Response::replied);
      if (awake != signs.end()) return host[awake - signs.begin()];
    }
    fail("evict", "the other hosts don't answer. See `relay status`");
  }

  static Order trial_for(const Agents& agents) {
    return {.id = random_number(), .to_evict = {agents.begin(), agents.end()}, .is_trial = true};
  }

  /// Only one agent gets the order itself, so none is left with a sleeper after a refusal.
  void remove(const Agents& agents) const {
    if (agents.empty()) return;
    const Order order{.id = random_number(), .to_evict = {agents.begin(), agents.end()}};
    const Duration patience = Order::life_of_an_eviction + time_to_answer;
    if (ask({find_messenger(agents)}, order, patience).front() != Response::replied)
      fail("evict", "no decision has come back. See `relay status` for whether it is still there");
  }

  /// The hosts whose agents answer, and reach every other host that does. Behind a dead path, the
  /// hand-over would wait for the timeout, which may name the other end.
  Agents those_in_touch(const Agents& agents) const {
    const auto is_any = [](const Reply& /*reply*/) { return true; };
    const auto is_clear = [](const Reply& reply) {
      const auto* const answer = std::get_if<OrderReply>(&reply);
      return answer != nullptr && answer->objection.empty();
    };
    const Agents running = those_that_run(agents);
    Agents clear = those_that_pass(running, trial_for(agents_), time_for_a_sign, is_clear);
    if (clear == running) return clear;

    // It may only have lost a packet, or the other may be dead.
    std::this_thread::sleep_for(time_for_a_sign);
    Agents all;
    for (const Member& member : view_.roster.members) all.insert(member.agent);
    Agents excused = agents_;
    excused.merge(
        without(all, those_that_pass(all, insight::AskReading{}, time_for_a_sign, is_any)));
    clear.merge(those_that_pass(running, trial_for(excused), time_for_a_sign, is_clear));
    return clear;
  }

  /// Those of the hosts that are in touch, and whose programs all come to call Relay.
  Agents find_working() const {
    Agents awaited = those_in_touch(agents_);
    Agents working;
    for (const Time start = Clock::now(); !awaited.empty(); awaited = those_not_stuck(awaited)) {
      std::this_thread::sleep_for(time_between_looks);
      const Duration waited = Clock::now() - start;
      working.merge(those_seen_within(waited, awaited));
      awaited = without(awaited, working);
    }
    return working;
  }

  /// Returns those that have not handed over and left.
  Agents try_to_drain(Agents agents) const {
    const Order order{.id = random_number(), .to_drain = {agents.begin(), agents.end()}};
    bool is_called_off = false;
    const auto has_left = [&](const Reply& reply) {
      const auto* const answer = std::get_if<OrderReply>(&reply);
      is_called_off |= answer == nullptr || !answer->objection.empty();
      return !is_called_off;
    };
    for (const Time until = Clock::now() + longest_hand_over; !agents.empty();) {
      agents = without(agents, those_that_pass(agents, order, time_to_answer, has_left));
      if (is_called_off || those_in_touch(those_not_stuck(agents)) != agents) break;
      if (agents.empty() || Clock::now() < until) continue;
      require_the_rest();
      break;
    }
    return agents;
  }

  /// If another host holds the hand-over up, an eviction would cost a copy and gain no time.
  void require_the_rest() const {
    const Survey job = survey(job_, {});
    Agents rest;
    bool are_all_there = true;
    for (Rank rank = 0; rank < job.roster.size(); ++rank) {
      if (agents_.contains(job.roster.members[rank].agent)) continue;
      rest.insert(job.roster.members[rank].agent);
      const Observation& seen = job.observations[rank];
      are_all_there &= seen.response == Response::replied &&
                       std::chrono::microseconds{seen.after.away} < longest_absence;
    }
    if (are_all_there && those_that_run(rest) == rest) return;
    fail("evict",
         "it has notice, and leaves once the others have come to hand over. See "
         "`relay status` for who is missing");
  }

  /// The hosts whose agents answer.
  Agents those_that_run(const Agents& agents) const {
    const auto is_any = [](const Reply& /*reply*/) { return true; };
    return those_that_pass(agents, trial_for(agents_), time_for_a_sign, is_any);
  }

  /// A host has a vote until the others have its agent's farewell. That then closes its port.
  /// Returns those that still take calls.
  Agents await_farewells(Agents agents, Time until) const {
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

  Agents those_not_stuck(const Agents& agents) const {
    return those_seen_within(longest_absence, agents);
  }

  Agents those_seen_within(Duration span, const Agents& agents) const {
    const auto was_seen = [&](const Reply& reply) {
      const auto* const reading = std::get_if<insight::Reading>(&reply);
      return reading != nullptr && std::chrono::microseconds{reading->away} < span;
    };
    return those_that_pass(agents, insight::AskReading{}, time_for_a_sign, was_seen);
  }

  /// The hosts all of whose processes give a good reply.
  Agents those_that_pass(Agents agents, const insight::Question& question, Duration patience,
                         const std::function<bool(const Reply&)>& is_good) const {
    const std::vector<Rank> ranks = ranks_of(agents);
    std::vector<bool> has_passed(ranks.size());
    const auto note = [&](std::size_t index, const Reply& reply) {
      has_passed[index] = is_good(reply);
      return true;
    };
    insight::canvass(job_.secret, addressees_of(ranks), question, patience, note);
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      if (!has_passed[index]) agents.erase(view_.roster.members[ranks[index]].agent);
    }
    return agents;
  }

  std::vector<Addressee> addressees_of(const std::vector<Rank>& ranks) const {
    std::vector<Addressee> addressees;
    addressees.reserve(ranks.size());
    for (const Rank rank : ranks) addressees.push_back(view_.addressee(rank));
    return addressees;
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

  /// Throws at the first objection.
  std::vector<Response> ask(const std::vector<Rank>& ranks, const insight::Question& question,
                            Duration patience) const {
    const auto check = [&](std::size_t /*index*/, const Reply& reply) {
      const auto* const answer = std::get_if<OrderReply>(&reply);
      const auto* const order = std::get_if<Order>(&question);
      if (answer != nullptr && order != nullptr && !answer->objection.empty())
        fail(order->is_drain() ? "drain" : "evict", answer->objection);
      // One answer to a trial is enough.
      return order == nullptr || !order->is_trial;
    };
    return insight::canvass(job_.secret, addressees_of(ranks), question, patience, check);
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
  add_command(app, "evict", "Tell a job that hosts are dead, so that it stops waiting", *request)
      ->callback([request] {
        const Target target{*request, "evict"};
        for (const std::string& host : request->hosts) target.require_one_address(host);
        target.evict();
      });
}

}  // namespace relay::tool
