#include "run/network.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/mman.h>

#include <cstdlib>
#include <fstream>
#include <sstream>
#include <stdexcept>

#include "run/processes.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

/// The first packet of bulk data. No control message of a healthy job is as long.
constexpr const char* first_full_packet =
    "meta l4proto tcp meta length > 1000 limit rate 1/day burst 1 packets";

Descriptor enter_new_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) throw_system_error("make a network namespace");
  return {::open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "hold a network namespace"};
}

void join_namespace(const Descriptor& space) {
  if (::setns(space.number(), CLONE_NEWNET) != 0) throw_system_error("enter a network namespace");
}

void run_script(const std::vector<std::string>& command, const std::string& script) {
  const Descriptor input{::memfd_create("script", MFD_CLOEXEC), "hold a script"};
  if (::pwrite(input.number(), script.data(), script.size(), 0) != std::ssize(script)) {
    throw_system_error("write a script");
  }
  Child child{[&]() -> int {
    const char* const path = std::getenv("PATH");
    ::setenv("PATH", fmt::format("{}:/usr/sbin:/sbin", path ? path : "/usr/bin").c_str(), 1);
    ::dup2(input.number(), STDIN_FILENO);
    execute(command);
  }};
  if (child.wait() != 0) throw std::runtime_error(command.front() + " failed on:\n" + script);
}

void run_ip(const std::string& script) {
  run_script({"ip", "-batch", "-"}, script);
}

void run_nft(const std::string& script) {
  run_script({"nft", "-f", "/dev/stdin"}, script + '\n');
}

std::string rule(const std::string& text) {
  return "add rule ip chaos faults " + text + '\n';
}

std::string rule_between(const Nodes& senders, const Nodes& receivers, const char* action) {
  const auto addresses = [](const Nodes& nodes) {
    std::vector<std::string> list;
    for (const int node : nodes) list.push_back(Network::address_of(node));
    return fmt::format("{{ {} }}", fmt::join(list, ", "));
  };
  return rule(
      fmt::format("ip saddr {} ip daddr {} {}", addresses(senders), addresses(receivers), action));
}

/// In the namespace that the caller is in, which must be one of the job's.
void set_ipv4(const std::string& setting, int value) {
  if (!(std::ofstream{"/proc/sys/net/ipv4/" + setting} << value << std::flush)) {
    throw_system_error("set " + setting + " in a namespace of the job");
  }
}

/// In the namespace that the caller is in. The file has a line of names, then one of numbers.
long tcp_counter(const std::string& wanted) {
  std::ifstream file{"/proc/thread-self/net/snmp"};
  for (std::string names, numbers; std::getline(file, names) && std::getline(file, numbers);) {
    if (!names.starts_with("Tcp:")) continue;
    std::istringstream name_words{names};
    std::istringstream number_words{numbers};
    for (std::string name, number; name_words >> name && number_words >> number;) {
      if (name == wanted) return std::stol(number);
    }
  }
  throw std::runtime_error("could not read TCP's " + wanted + " in a namespace of the job");
}

std::string router_address_for(int node) {
  return fmt::format("10.{}.{}.1", node / 256, node % 256);
}

}  // namespace

std::optional<std::string> Network::obstacle() {
  Child trial{[] {
    Network{1}.heal();
    return EXIT_SUCCESS;
  }};
  if (trial.wait() == EXIT_SUCCESS) return std::nullopt;
  return "network faults need the right to make network namespaces (root), and the programs ip "
         "and nft";
}

Network::Network(int node_count) : router_(enter_new_namespace()) {
  for (int node = 0; node < node_count; ++node) namespaces_.push_back(enter_new_namespace());
  join_namespace(router_);

  std::string cables;
  for (int node = 0; node < node_count; ++node) {
    cables += fmt::format(
        "link add node{0} up type veth peer name eth0 netns /proc/{1}/fd/{2}\n"
        "address add {3}/24 dev node{0}\n",
        node, ::getpid(), namespaces_[node].number(), router_address_for(node));
  }
  run_ip(cables);
  for (int node = 0; node < node_count; ++node) {
    enter(node);
    run_ip(fmt::format(
        "link set lo up\nlink set eth0 up\naddress add {}/24 dev eth0\nroute add default via {}\n",
        address_of(node), router_address_for(node)));
  }

  join_namespace(router_);
  set_ipv4("ip_forward", 1);
  run_nft("table ip chaos { chain faults { type filter hook forward priority 0; }; }");
}

std::string Network::address_of(int node) {
  return fmt::format("10.{}.{}.2", node / 256, node % 256);
}

void Network::enter(int node) const {
  join_namespace(namespaces_[node]);
}

void Network::refuse_without_limit() {
  set_ipv4("icmp_ratemask", 0);
}

void Network::stop_loss_probes() {
  for (const Descriptor& node : namespaces_) {
    join_namespace(node);
    set_ipv4("tcp_early_retrans", 0);
  }
  join_namespace(router_);
}

long Network::connections_reset() {
  long count = 0;
  for (const Descriptor& node : namespaces_) {
    join_namespace(node);
    count += tcp_counter("EstabResets");
  }
  join_namespace(router_);
  return count;
}

void Network::drop(const Nodes& senders, const Nodes& receivers, bool both_ways) {
  run_nft(rule_between(senders, receivers, "drop") +
          (both_ways ? rule_between(receivers, senders, "drop") : ""));
}

void Network::reject(const Nodes& some, const Nodes& others, bool with_resets) {
  const char* const action = with_resets ? "meta l4proto tcp reject with tcp reset" : "reject";
  run_nft(rule_between(some, others, action) + rule_between(others, some, action));
}

void Network::drop_at_random(int percent) {
  run_nft(rule(fmt::format("numgen random mod 100 < {} drop", percent)));
}

void Network::reset_one_connection() {
  run_nft(rule(fmt::format("{} reject with tcp reset", first_full_packet)));
}

void Network::damage_one_packet() {
  run_nft(rule(fmt::format("{} @th,1600,32 set 0xdeadbeef", first_full_packet)));
}

void Network::heal() {
  run_nft("flush chain ip chaos faults");
}

}  // namespace chaos
