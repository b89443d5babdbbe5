// One job of clients on this machine: its launchers, and what its processes have recorded so far.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "record/record.hpp"
#include "run/network.hpp"
#include "run/processes.hpp"
#include "run/setup.hpp"

namespace chaos {

struct ClientView {
  /// Without its epochs.
  Record record;
  ProcessHandle handle;
  std::uintmax_t bytes_read = 0;

  /// It has joined, and has neither left nor died.
  bool is_member() const {
    return !record.stints.empty() && record.left_at == never && handle.is_alive();
  }
};

class Cluster {
 public:
  Cluster(Setup setup, std::filesystem::path directory);

  /// Also for a node whose launcher has ended.
  void launch(int node);
  Child& launcher(int node) { return *launchers_[node]; }
  Network& network() { return network_.value(); }

  /// Every process that has started, as of now.
  std::vector<const ClientView*> clients();

  const Setup& setup() const { return setup_; }
  int node_count() const { return static_cast<int>(setup_.nodes.size()); }
  Nodes nodes() const;
  /// Launch ranks, with spares.
  Ranks ranks_on(const Nodes& nodes) const;
  int node_of(Rank launch_rank) const;

  const std::filesystem::path& directory() const { return directory_; }
  /// What all the launchers and clients print.
  std::filesystem::path output_file() const { return directory_ / "output.txt"; }

 private:
  std::vector<std::string> command_for(int node) const;

  Setup setup_;
  std::filesystem::path directory_;
  std::optional<Network> network_;
  std::string rendezvous_;
  std::string secret_;
  std::vector<std::unique_ptr<Child>> launchers_;
  std::map<std::filesystem::path, ClientView> clients_;
};

}  // namespace chaos
