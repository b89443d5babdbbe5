// Which connections a process serves, and how many bytes a phase sends each way on them. Every
// process works this out alone, and the two ends of a connection agree.
#pragma once

#include <cstdint>
#include <vector>

#include "relay/job.hpp"
#include "workload/workload.hpp"

namespace bench {

struct Flow {
  relay::Rank peer = 0;
  /// Tells apart the connections of one pair of nodes.
  int lane = 0;
  std::uint64_t bytes_out = 0;
  std::uint64_t bytes_in = 0;
};

class Traffic {
 public:
  /// With `into_one`, only what goes to rank 0's node is sent.
  Traffic(const relay::Job& job, const Workload& workload, int lanes, bool into_one);

  /// In the order to send in, which starts at another node for each sender.
  std::vector<Flow> flows_of(relay::Rank rank) const;

  std::uint64_t updates() const { return updates_per_process_ * job_.size(); }
  std::uint64_t max_intake() const;

 private:
  std::uint64_t lane_bytes(int from_node, int to_node) const;
  relay::Rank server_of(int node, int other_node, int lane) const;

  const relay::Job& job_;
  std::uint64_t updates_per_process_;
  std::size_t item_bytes_;
  int lanes_;
  bool into_one_;
  std::vector<double> rank_shares_;
  std::vector<double> node_shares_;
  std::vector<std::vector<relay::Rank>> ranks_by_node_;
};

}  // namespace bench
