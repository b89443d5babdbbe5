#include "bootstrap/rank_layout.hpp"

#include <unordered_map>

#include "os/address.hpp"
#include "os/cores.hpp"

namespace relay::bootstrap {

bool Placement::can_afford_signing() const {
  constexpr std::int64_t most_calls = 512L * 512;
  return std::int64_t{agents_on_kernel} * agent_count <= most_calls;
}

bool RankLayout::Share::is_well_formed() const {
  return process_count > 0 && process_count <= max_processes && spare_count >= 0 &&
         spare_count <= max_processes;
}

bool RankLayout::is_well_formed() const {
  std::int64_t total = 0;
  for (const Share& share : shares) {
    if (!share.is_well_formed()) return false;
    total += share.process_count + share.spare_count;
  }
  return total > 0 && total <= max_processes &&
         (server_ip.empty() || os::Address::parse(server_ip, 0));
}

int RankLayout::count_ranks() const {
  int count = 0;
  for (const Share& share : shares) count += share.process_count + share.spare_count;
  return count;
}

std::vector<Placement> RankLayout::placements() const {
  Placement next{.run_id = run_id,
                 .agent_count = static_cast<int>(shares.size()),
                 .ranks_on_node_zero = shares.front().process_count,
                 .server_ip = server_ip,
                 .settings = settings};
  std::unordered_map<std::uint64_t, int> core_sharers;
  std::unordered_map<std::uint64_t, int> ports;
  std::unordered_map<std::uint64_t, int> agents;
  for (const Share& share : shares) {
    next.job_size += share.process_count;
    core_sharers[os::cores_of(share.cores_key)] += share.process_count;
    ports[os::ports_of(share.cores_key)] += share.process_count + share.spare_count + 2;
    ++agents[share.kernel_key];
  }
  next.first_spare_rank = next.job_size;

  std::vector<Placement> placements;
  std::unordered_map<std::uint64_t, int> earlier_core_sharers;
  for (const Share& share : shares) {
    next.core_sharers = core_sharers[os::cores_of(share.cores_key)];
    next.earlier_core_sharers = earlier_core_sharers[os::cores_of(share.cores_key)];
    next.ports_on_host = ports[os::ports_of(share.cores_key)];
    next.agents_on_kernel = agents[share.kernel_key];
    next.most_spares = share.spare_count;
    placements.push_back(next);
    earlier_core_sharers[os::cores_of(share.cores_key)] += share.process_count;
    next.first_rank += share.process_count;
    next.first_spare_rank += share.spare_count;
  }
  return placements;
}

}  // namespace relay::bootstrap
