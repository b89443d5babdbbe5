#include "run/trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "fabric.hpp"

namespace chaos {
namespace {

using Kind = Fault::Kind;

/// Far beyond any timeout that a scenario sets, since the machine may be very busy.
constexpr Seconds hang_limit = 120;
constexpr Seconds poll_interval = 0.02;

std::string describe_state(const Stint& stint) {
  const char* const state = stint.failure                 ? "regrouping from"
                            : stint.has_finished_an_epoch ? "working in"
                                                          : "yet to finish an epoch of";
  return fmt::format("{} generation {}", state, stint.lineup->generation);
}

}  // namespace

Trial::Trial(const Setup& setup, const std::filesystem::path& directory)
    : cluster_(setup, directory), fault_log_(directory / fault_log_name) {
  if (setup.cores) keep_to_cores(*setup.cores);
}

Ranks Trial::members() {
  Ranks ranks;
  for (const ClientView* const client : cluster_.clients()) {
    if (client->is_member()) ranks.insert(client->record.launch_rank);
  }
  return ranks;
}

std::vector<const ClientView*> Trial::clients(const Ranks& ranks) {
  std::vector<const ClientView*> clients = cluster_.clients();
  std::erase_if(clients, [&](const ClientView* client) {
    return !ranks.contains(client->record.launch_rank) || !client->handle.is_alive();
  });
  return clients;
}

void Trial::launch() {
  for (int node = 0; node < cluster_.node_count(); ++node) cluster_.launch(node);
  is_launched_ = true;
}

void Trial::start() {
  launch();
  await("the job to form", [&] { return !members().empty(); });
  await_steady();
}

void Trial::finish() {
  await_steady();
  order_finish();
  for (int node = 0; node < cluster_.node_count(); ++node) {
    Child& launcher = cluster_.launcher(node);
    await(fmt::format("launcher {} to exit", node), [&] {
      release_idle_children();
      return launcher.exit_status().has_value();
    });
    expect(!has_carried_on(node) || launcher.wait() == 0,
           fmt::format("launcher {} to exit with 0, not {}", node, launcher.wait()));
  }
}

/// They must be there for as long as any client could be misled by them.
void Trial::release_idle_children() {
  const auto is_alive = [](const ClientView* client) { return client->handle.is_alive(); };
  if (cluster_.setup().forks_children && std::ranges::none_of(cluster_.clients(), is_alive))
    std::ofstream{release_file(cluster_.directory())};
}

void Trial::kill(const Ranks& ranks) {
  const auto victims = clients(ranks);
  signal(Kind::kill, ranks, SIGKILL);
  await_exit_of(victims);
}

void Trial::kill_launcher(int node) {
  const Ranks ranks = cluster_.ranks_on({node});
  const auto victims = clients(ranks);
  Fault fault = inflict({.kind = Kind::kill, .who = ranks}, [&] {
    cluster_.launcher(node).kill();
    cluster_.launcher(node).wait();
  });
  fault.kind = Kind::kill_agent;
  fault_log_ << to_line(fault) << std::endl;
  await_exit_of(victims);
}

void Trial::stop(const Ranks& ranks) {
  signal(Kind::stop, ranks, SIGSTOP);
}

void Trial::resume(const Ranks& ranks) {
  signal(Kind::resume, ranks, SIGCONT);
}

void Trial::stop_agents(const Nodes& nodes) {
  signal_agents(Kind::stop_agent, nodes, SIGSTOP);
}

void Trial::resume_agents(const Nodes& nodes) {
  signal_agents(Kind::resume_agent, nodes, SIGCONT);
}

void Trial::cut(const Nodes& some, const Nodes& others) {
  inflict({.kind = Kind::cut, .who = cluster_.ranks_on(some), .others = cluster_.ranks_on(others)},
          [&] { cluster_.network().drop(some, others, /*both_ways=*/true); });
}

void Trial::mute(const Nodes& senders, const Nodes& receivers) {
  inflict({.kind = Kind::mute,
           .who = cluster_.ranks_on(senders),
           .others = cluster_.ranks_on(receivers)},
          [&] { cluster_.network().drop(senders, receivers, /*both_ways=*/false); });
}

void Trial::reject(const Nodes& some, const Nodes& others, bool with_resets) {
  spoil_a_connection([&] {
    inflict(
        {.kind = Kind::cut, .who = cluster_.ranks_on(some), .others = cluster_.ranks_on(others)},
        [&] { cluster_.network().reject(some, others, with_resets); });
  });
}

bool Trial::can_links_resume() {
  return !is_over_ucx();
}

void Trial::spoil_a_connection(const std::function<void()>& action) {
  if (can_links_resume()) return action();
  inflict({.kind = Kind::breakage}, action);
}

void Trial::reset_one_connection() {
  spoil_a_connection([&] { cluster_.network().reset_one_connection(); });
}

void Trial::reset_one_connection_for_certain() {
  // A reset that is overtaken by an acknowledgement is out of sequence, and breaks nothing.
  constexpr Seconds between_resets = 1;
  Network& network = cluster_.network();
  const long before = network.connections_reset();
  reset_one_connection();
  Seconds forged_at = now();
  await("a forged reset to end a connection", [&] {
    if (network.connections_reset() > before) return true;
    if (now() > forged_at + between_resets) {
      network.heal();  // Or else two would be waiting for a packet, if the first has met none yet.
      if (network.connections_reset() == before) network.reset_one_connection();
      forged_at = now();
    }
    return false;
  });
}

void Trial::damage_one_packet() {
  spoil_a_connection([&] { cluster_.network().damage_one_packet(); });
}

void Trial::damage_one_packet_for_certain() {
  const long before = cluster_.network().connections_reset();
  damage_one_packet();
  if (!can_links_resume()) return;
  await("the damaged connection to be closed",
        [&] { return cluster_.network().connections_reset() > before; });
}

void Trial::heal() {
  inflict({.kind = Kind::heal}, [&] { cluster_.network().heal(); });
}

void Trial::order_crash(Rank rank, Moment moment, Seconds delay) {
  order(rank, fmt::format("crash {} {}", name_of(moment), delay));
}

void Trial::order_stop(Rank rank, Moment moment, Seconds delay) {
  order(rank, fmt::format("stop {} {}", name_of(moment), delay));
}

void Trial::order_to_leave(Rank rank) {
  order(rank, "leave");
}

void Trial::order_to_compute(Rank rank, Seconds duration) {
  order(rank, fmt::format("compute {}", duration));
}

void Trial::order_finish() {
  std::ofstream{finish_file(cluster_.directory())};
}

void Trial::await(const std::string& what, const std::function<bool()>& has_happened) {
  const Seconds limit = now() + hang_limit;
  while (!has_happened()) {
    if (now() > limit) {
      throw Disappointment(
          fmt::format("a hang: waited {} s for {}.{}", hang_limit, what, describe_members()));
    }
    sleep_for(poll_interval);
  }
}

void Trial::await_told(const Ranks& ranks) {
  const auto is_untold = [&](const ClientView* client) {
    if (!client->is_member()) return false;
    const Stint& stint = client->record.stints.back();
    return stint.lineup->generation <= generation_ && !stint.failure;
  };
  await(fmt::format("{} to be told of a failure", to_text(ranks)),
        [&] { return std::ranges::none_of(clients(ranks), is_untold); });
}

void Trial::await_gone(const Ranks& ranks) {
  std::vector<const ClientView*> leavers = steady_members_;
  std::erase_if(leavers, [&](const ClientView* client) {
    return !ranks.contains(client->record.launch_rank);
  });
  await_exit_of(leavers);
}

void Trial::await_stopped(const Ranks& ranks) {
  const auto is_stopped = [](const ClientView* client) { return client->handle.is_stopped(); };
  await(fmt::format("{} to stop", to_text(ranks)),
        [&] { return std::ranges::all_of(clients(ranks), is_stopped); });
}

Ranks Trial::await_steady() {
  await("the job to work again or end", [&] { return is_steady(); });
  Ranks ranks;
  for (const ClientView* const member : steady_members_) {
    ranks.insert(member->record.launch_rank);
    generation_ = member->record.stints.back().lineup->generation;
  }
  return ranks;
}

void Trial::expect(bool holds, const std::string& what) {
  if (!holds) throw Disappointment("expected " + what);
}

void Trial::expect_job_of(const Ranks& ranks) {
  const Ranks actual = await_steady();
  // One that ended just after its record was read has written its last words since.
  cluster_.clients();
  expect(actual == ranks, fmt::format("a job of {}, not of {}", to_text(ranks), to_text(actual)));
}

void Trial::expect_no_failure() {
  expect(!await_steady().empty() && generation_ == 0, "the job to go on without a failure");
}

void Trial::expect_refused(const std::vector<const ClientView*>& clients) {
  const auto is_refused = [](const ClientView* client) {
    return client->record.stints.back().refusal.has_value();
  };
  expect(std::ranges::all_of(clients, is_refused), "the minority to be refused a regroup");
}

void Trial::expect_message(Rank rank, const std::string& words) {
  std::string message;
  for (const ClientView* const client : clients({rank})) {
    for (const Stint& stint : client->record.stints) {
      if (stint.failure) message = stint.failure->message;
    }
  }
  expect(message.find(words) != std::string::npos,
         fmt::format("a message with \"{}\", not \"{}\"", words, message));
}

Fault Trial::inflict(Fault fault, const std::function<void()>& action) {
  fault.earliest = now();
  action();
  fault.latest = now();
  fault_log_ << to_line(fault) << std::endl;
  return fault;
}

void Trial::signal_agents(Kind kind, const Nodes& nodes, int number) {
  inflict({.kind = kind, .who = cluster_.ranks_on(nodes)}, [&] {
    for (const int node : nodes) cluster_.launcher(node).signal(number);
  });
}

void Trial::signal(Kind kind, const Ranks& ranks, int number) {
  const auto victims = clients(ranks);
  if (victims.empty()) return;
  inflict({.kind = kind, .who = ranks}, [&] {
    for (const ClientView* const victim : victims) victim->handle.signal(number);
  });
}

void Trial::await_exit_of(const std::vector<const ClientView*>& clients) {
  for (const ClientView* const client : clients) {
    await(fmt::format("rank {} to exit", client->record.launch_rank),
          [&] { return !client->handle.is_alive(); });
  }
}

void Trial::order(Rank rank, const std::string& text) {
  const std::filesystem::path path = order_file(cluster_.directory(), rank);
  std::ofstream{path} << text;
  if (!is_launched_) return;
  await(fmt::format("rank {} to read its order", rank),
        [&] { return !std::filesystem::exists(path) || !members().contains(rank); });
  std::filesystem::remove(path);
}

bool Trial::is_steady() {
  steady_members_ = cluster_.clients();
  std::erase_if(steady_members_, [](const ClientView* client) { return !client->is_member(); });
  return std::ranges::all_of(steady_members_, [&](const ClientView* member) {
    const Stint& stint = member->record.stints.back();
    return stint.has_finished_an_epoch && !stint.failure &&
           stint.lineup->launch_ranks.size() == steady_members_.size();
  });
}

/// A job that looks steady may have a failure on its way. The checker judges whom that casts out.
bool Trial::has_carried_on(int node) {
  return std::ranges::any_of(cluster_.clients(), [&](const ClientView* client) {
    return std::ranges::count(steady_members_, client) > 0 &&
           cluster_.node_of(client->record.launch_rank) == node &&
           !client->record.stints.back().refusal;
  });
}

std::string Trial::describe_members() {
  std::map<std::string, Ranks> ranks_by_state;
  for (const ClientView* const client : cluster_.clients()) {
    if (!client->is_member()) continue;
    ranks_by_state[describe_state(client->record.stints.back())].insert(client->record.launch_rank);
  }
  std::string text;
  for (const auto& [state, ranks] : ranks_by_state) {
    text += fmt::format(" {}: {}.", to_text(ranks), state);
  }
  return text;
}

}  // namespace chaos
