#include "run/cluster.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdlib>
#include <numeric>
#include <random>

namespace chaos {
namespace {

namespace fs = std::filesystem;

constexpr int rendezvous_port = 17007;
/// A run is ended by order. This is in case its driver is stuck.
constexpr Seconds longest_life = 1800;
constexpr Seconds startup_timeout = 60;

/// One that no other run on this machine has at the same time.
std::string own_loopback_address() {
  const pid_t pid = ::getpid();
  return fmt::format("127.{}.{}.{}", 64 + (pid >> 16), pid >> 8 & 0xff, pid & 0xff);
}

}  // namespace

Cluster::Cluster(Setup setup, fs::path directory)
    : setup_(std::move(setup)), directory_(std::move(directory)), launchers_(setup_.nodes.size()) {
  if (setup_.needs_network) network_.emplace(node_count());
  rendezvous_ = fmt::format("{}:{}", network_ ? Network::address_of(0) : own_loopback_address(),
                            rendezvous_port);
  std::random_device random;
  secret_ = fmt::format("{:x}{:x}{:x}{:x}", random(), random(), random(), random());
}

void Cluster::launch(int node) {
  const Descriptor output{
      ::open(output_file().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
      "create " + output_file().string()};
  const Descriptor no_input{::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"};
  launchers_[node] = std::make_unique<Child>([&]() -> int {
    ::dup2(no_input.number(), STDIN_FILENO);
    ::dup2(output.number(), STDOUT_FILENO);
    ::dup2(output.number(), STDERR_FILENO);
    if (network_) network_->enter(node);
    ::setenv("RELAY_SECRET", secret_.c_str(), 1);
    ::setenv("RELAY_JOIN_DIR", (directory_ / "join").c_str(), 1);
    if (setup_.hops) ::setenv("RELAY_HOPS", fmt::to_string(*setup_.hops).c_str(), 1);
    execute(command_for(node));
  });
}

std::vector<std::string> Cluster::command_for(int node) const {
  const fs::path self = fs::read_symlink("/proc/self/exe");
  std::vector<std::string> command{self.parent_path() / "relay", "run"};
  const auto add = [&](const char* flag, const auto& value) {
    command.insert(command.end(), {flag, fmt::to_string(value)});
  };
  add("-n", setup_.nodes[node]);
  add("--nodes", node_count());
  add("--node-rank", node);
  add("--rendezvous", rendezvous_);
  add("--name", "chaos");
  // A first start would otherwise wait for word of a running job.
  if (node != 0 || launchers_[node]) command.emplace_back("--rejoin");
  add("--timeout", setup_.timeout);
  add("--startup-timeout", startup_timeout);
  if (setup_.pause_limit) add("--pause-limit", *setup_.pause_limit);
  if (node == 0) add("--spares", setup_.spares);
  if (setup_.restarts) command.emplace_back("--restart");

  command.insert(command.end(), {self, "client", directory_});
  add("--seconds", longest_life);
  add("--epochs", name_of(setup_.workload.mix));
  add("--push-seconds", setup_.workload.push_time);
  if (setup_.forks_children) command.emplace_back("--fork");
  if (setup_.state) {
    add("--phase-updates", setup_.phase_updates);
    add("--copies", setup_.state->copies);
    if (setup_.state->has_directory) add("--checkpoint", (directory_ / "checkpoint").string());
    if (setup_.state->may_start_afresh) command.emplace_back("--may-start-afresh");
  }
  return command;
}

std::vector<const ClientView*> Cluster::clients() {
  for (const fs::path& path : find_records(directory_)) {
    const std::uintmax_t bytes = fs::file_size(path);
    auto client = clients_.find(path);
    if (client != clients_.end() && client->second.bytes_read == bytes) continue;
    std::optional<Record> record = read_events(path);
    if (!record) continue;
    if (client == clients_.end()) {
      client = clients_.emplace(path, ClientView{.handle = ProcessHandle{record->pid}}).first;
    }
    client->second.record = std::move(*record);
    client->second.bytes_read = bytes;
  }
  std::vector<const ClientView*> views;
  for (const auto& [path, client] : clients_) views.push_back(&client);
  return views;
}

Nodes Cluster::nodes() const {
  Nodes all;
  for (int node = 0; node < node_count(); ++node) all.insert(node);
  return all;
}

Ranks Cluster::ranks_on(const Nodes& nodes) const {
  const int count = std::reduce(setup_.nodes.begin(), setup_.nodes.end(), setup_.spares);
  Ranks ranks;
  for (Rank rank = 0; rank < count; ++rank) {
    if (nodes.contains(node_of(rank))) ranks.insert(rank);
  }
  return ranks;
}

int Cluster::node_of(Rank launch_rank) const {
  for (int node = 0; node < node_count(); ++node) {
    launch_rank -= setup_.nodes[node];
    if (launch_rank < 0) return node;
  }
  return 0;
}

}  // namespace chaos
