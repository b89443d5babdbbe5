// Which ranks each node of a job has. Every launcher keeps a copy, so that any one of them can
// tell a rendezvous that has started again.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "bootstrap/loaded_files.hpp"
#include "relay/base/rank.hpp"

namespace relay::bootstrap {

/// Bounds every count that is received, so that no sum of them overflows.
inline constexpr int max_processes = 1 << 20;

struct Placement {
  std::uint64_t run_id = 0;
  int job_size = 0;
  int agent_count = 1;
  Rank first_rank = 0;
  Rank first_spare_rank = 0;
  /// The ranks below this go missing with the rendezvous.
  int ranks_on_node_zero = 0;
  /// The processes of the job that share this node's cores, and how many come before its own.
  int core_sharers = 0;
  int earlier_core_sharers = 0;
  /// Where other hosts reached the rendezvous. Empty if all came by loopback.
  std::string server_ip;
  /// The job formed with an earlier launcher in this place, so these processes must apply.
  bool is_late = false;
  /// What the launchers on this host take if all sign: one for each process or spare, and two each.
  int ports_on_host = 0;
  /// This one too, in whatever namespaces and on whatever cores.
  int agents_on_kernel = 1;
  int most_spares = 0;
  /// As in RankLayout.
  std::vector<std::string> settings{};

  /// Whether this host's kernel has few enough connections between agents to sign them all. With
  /// twice as many launchers, their probes take so much of 32 cores that no news gets through.
  bool can_afford_signing() const;

  static auto fields(auto& self) {
    return std::tie(self.run_id, self.job_size, self.agent_count, self.first_rank,
                    self.first_spare_rank, self.ranks_on_node_zero, self.core_sharers,
                    self.earlier_core_sharers, self.server_ip, self.is_late, self.ports_on_host,
                    self.agents_on_kernel, self.most_spares, self.settings);
  }
};

struct RankLayout {
  struct Share {
    int process_count = 1;
    int spare_count = 0;
    std::uint64_t cores_key = 0;
    std::uint64_t kernel_key = 0;
    /// The job formed before it had heard from that node.
    bool is_guess = false;

    bool is_well_formed() const;
    static auto fields(auto& self) {
      return std::tie(self.process_count, self.spare_count, self.cores_key, self.kernel_key,
                      self.is_guess);
    }
  };

  std::uint64_t run_id = 0;
  std::string server_ip;
  /// By node rank.
  std::vector<Share> shares;
  /// That of all the job's enrolments, once it has formed.
  std::string command{};
  /// Node rank 0's values, at the start, of the variables that a late launcher must have alike.
  std::vector<std::string> settings{};
  /// HOST:PORT, as the last of the first launchers was given it. Node rank 0 may have a wildcard.
  std::string rendezvous{};
  /// Those of all the job's enrolments, once it has formed.
  LoadedFiles files{};

  /// Check this before asking for the placements.
  bool is_well_formed() const;
  /// By node rank.
  std::vector<Placement> placements() const;
  /// Processes and spares.
  int count_ranks() const;

  static auto fields(auto& self) {
    return std::tie(self.run_id, self.server_ip, self.shares, self.command, self.settings,
                    self.rendezvous, self.files);
  }
};

}  // namespace relay::bootstrap
