// A conveyor that has been destroyed leaves nothing behind that later ones would run short of, and
// a forked child's copy of one takes nothing with it.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

struct TcpSocket {
  std::string state;
  std::string inode;
};

/// All on this host, by the addresses of both ends.
std::map<std::string, TcpSocket> tcp_sockets() {
  constexpr int fields_between_state_and_inode = 5;
  std::map<std::string, TcpSocket> sockets;
  std::ifstream table{"/proc/net/tcp"};
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields{line};
    std::string skipped;
    std::string near_end;
    std::string far_end;
    TcpSocket socket;
    fields >> skipped >> near_end >> far_end >> socket.state;
    for (int field = 0; field < fields_between_state_and_inode; ++field) fields >> skipped;
    fields >> socket.inode;
    sockets[near_end + " to " + far_end] = socket;
  }
  return sockets;
}

std::set<std::string> own_connections() {
  std::set<std::string> files;
  for (const auto& descriptor : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    std::error_code has_been_closed;
    files.insert(std::filesystem::read_symlink(descriptor, has_been_closed));
  }
  std::set<std::string> connections;
  for (const auto& [ends, socket] : tcp_sockets()) {
    if (files.contains("socket:[" + socket.inode + "]")) connections.insert(ends);
  }
  return connections;
}

void wait_for_all(const relay::Job& job) {
  Milestone milestone{job};
  milestone.reach();
  while (!milestone.is_reached_by_all()) std::this_thread::sleep_for(1ms);
}

// The kernel would hold each for a minute, and a host has some 28,000.
TEST(Lifetime, DestroyedConveyorHoldsNoPort) {
  const std::string time_wait = "06";
  const relay::Job job = relay::Job::join();
  std::optional<AuditedConveyor> conveyor{std::in_place, job};
  Targets targets{job};
  conveyor->begin();
  conveyor->finish_epoch(targets, 100);
  const std::set<std::string> connections = own_connections();
  EXPECT_FALSE(connections.empty());

  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    if (rank == job.rank()) conveyor.reset();
    wait_for_all(job);
  }
  for (const auto& [ends, socket] : tcp_sockets()) {
    EXPECT_FALSE(connections.contains(ends) && socket.state == time_wait) << ends;
  }
  wait_for_all(job);
}

/// The ports at both ends of each. Unlike the host's table, this misses none while others change.
std::set<std::pair<int, int>> own_ports() {
  std::set<std::pair<int, int>> ports;
  for (const auto& descriptor : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int number = std::stoi(descriptor.path().filename());
    sockaddr_in near_end{};
    sockaddr_in far_end{};
    socklen_t length = sizeof(sockaddr_in);
    if (::getsockname(number, reinterpret_cast<sockaddr*>(&near_end), &length) == 0 &&
        near_end.sin_family == AF_INET &&
        ::getpeername(number, reinterpret_cast<sockaddr*>(&far_end), &length) == 0)
      ports.emplace(near_end.sin_port, far_end.sin_port);
  }
  return ports;
}

struct Stamp {
  int generation = 0;
  int number = 0;
};

/// Sends so many to each rank, and checks all that comes.
void exchange_stamps(const relay::Job& job, relay::Conveyor<Stamp>& conveyor, int each) {
  std::vector<int> pulled(job.size());
  const int total = each * job.size();
  int pushed = 0;
  conveyor.begin();
  while (still_working(conveyor, pushed == total)) {
    while (pushed < total &&
           conveyor.push(pushed % job.size(), {job.generation(), pushed / job.size()}))
      ++pushed;
    while (const auto arrival = conveyor.pull()) {
      ASSERT_EQ(arrival->item.generation, job.generation());
      ASSERT_EQ(arrival->item.number, pulled[arrival->from]++);
    }
  }
  EXPECT_EQ(pulled, std::vector(job.size(), each));
}

// Each process is alone on its node, and has a link to every other.
TEST(Lifetime, ConnectionsOutliveAFailedGenerationAndNothingOnThemDoes) {
  const relay::Job job = relay::Job::join();
  relay::Conveyor<Stamp> conveyor{job};
  exchange_stamps(job, conveyor, 1);
  const auto first_ports = own_ports();

  // Nobody pulls. The odd ranks do not even read, so their kernels are left with frames.
  conveyor.begin();
  for (relay::Rank target = 0; target < job.size(); ++target) {
    for (int number = 0; number < 100 && conveyor.push(target, {job.generation(), number});)
      ++number;
  }
  conveyor.flush();
  if (job.rank() == 2) std::raise(SIGKILL);
  while (job.rank() % 2 == 0 && conveyor.advance(false) == relay::Status::working) continue;

  // A regroup that is asked for before the death is known leads to an interim first.
  relay::Job next = job;
  while (next.size() == job.size()) next = next.regroup();
  // The old conveyor lasts until the new one stands, and then closes the connections of its tree.
  conveyor = relay::Conveyor<Stamp>{next};
  const auto is_from_before = [&](const auto& ports) { return first_ports.contains(ports); };
  EXPECT_EQ(std::ranges::count_if(own_ports(), is_from_before), next.size() - 1);
  exchange_stamps(next, conveyor, 10'000);
  // None has broken at its first frame. The last epoch keeps the peers here meanwhile.
  EXPECT_EQ(std::ranges::count_if(own_ports(), is_from_before), next.size() - 1);
  exchange_stamps(next, conveyor, 1);
}

/// As a child does that returns from main().
void run_in_a_child(auto destroy) {
  const pid_t child = ::fork();
  if (child == 0) {
    constexpr unsigned patience_s = 60;
    ::alarm(patience_s);
    destroy();
    ::_exit(0);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST(Lifetime, AForkedChildMayDestroyItsCopies) {
  std::optional<relay::Job> job = relay::Job::join();
  std::optional<AuditedConveyor> conveyor{std::in_place, *job};
  Targets targets{*job};
  const auto destroy = [&] {
    conveyor.reset();
    job.reset();
  };
  for (int epoch = 0; epoch < 2; ++epoch) {
    run_in_a_child(destroy);
    conveyor->begin();
    run_in_a_child(destroy);
    conveyor->finish_epoch(targets, 1000);
  }
}

/// Ends the child with code 1 unless the call is refused.
void require_refusal(auto call) {
  try {
    call();
  } catch (const relay::MisuseError& error) {
    if (std::string_view{error.what()}.find("fork") != std::string_view::npos) return;
  }
  ::_exit(1);
}

TEST(Lifetime, AForkedChildIsRefusedByAConveyor) {
  const relay::Job job = relay::Job::join();
  relay::Conveyor<int> conveyor{job};
  const relay::Rank target = (job.rank() + 1) % job.size();
  conveyor.begin();
  while (!conveyor.push(target, 1)) still_working(conveyor, false);
  run_in_a_child([&] {
    require_refusal([&] { return conveyor.push(target, 100); });
    require_refusal([&] { return conveyor.pull(); });
    require_refusal([&] { return conveyor.pull_batch(); });
    require_refusal([&] { conveyor.flush(); });
    require_refusal([&] { return conveyor.advance(true); });
    require_refusal([&] { const relay::Conveyor<int> another{job}; });
  });
  while (!conveyor.push(target, 2)) still_working(conveyor, false);
  std::vector<int> pulled;
  while (still_working(conveyor, true)) {
    while (const auto arrival = conveyor.pull()) pulled.push_back(arrival->item);
  }
  EXPECT_EQ(pulled, (std::vector{1, 2}));
}

TEST(Lifetime, AForkedChildIsRefusedByContainers) {
  using Counts = relay::Array<std::uint64_t>;
  const relay::Job job = relay::Job::join();
  relay::Updates updates{job};
  Counts counts{updates, static_cast<std::uint64_t>(job.size())};
  const std::uint64_t key = (job.rank() + 1) % job.size();
  const auto add = [&] { counts.add(key, 100); };
  relay::Mailbox<int> forking{updates, [&](int /*item*/, relay::Rank /*from*/) {
                                run_in_a_child([&] { require_refusal(add); });
                              }};
  std::optional<decltype(relay::ThreadHandle{counts})> handle{std::in_place, counts};
  counts.add(key, 1);
  handle->add(key, 1);
  run_in_a_child([&] {
    require_refusal(add);
    require_refusal([&] { handle->flush(); });
    handle.reset();
    require_refusal([&] { return updates.finish(); });
  });
  handle.reset();
  forking.send(job.rank(), 0);
  ASSERT_EQ(updates.finish(), relay::Status::done);
  EXPECT_EQ(counts.local().values()[0], 2);
}

// A guard may do the first on its way out, and a combiner that holds updates does the second.
TEST(Lifetime, AForkedChildNeitherLeavesNorAbortsTheJob) {
  relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  Targets targets{job};
  run_in_a_child([&] { job.leave(); });
  run_in_a_child([&] { job.abort("the child gives up"); });
  conveyor.begin();
  conveyor.finish_epoch(targets, 1000);
}

}  // namespace
}  // namespace cluster
