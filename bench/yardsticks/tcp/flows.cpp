#include "yardsticks/tcp/flows.hpp"

#include <algorithm>
#include <cmath>
#include <variant>

namespace bench {
namespace {

/// Each rank's share of the updates, from keys spread evenly over the half that patterns read.
std::vector<double> sample_shares(const auto& pattern, int ranks) {
  constexpr int sample_bits = 24;
  constexpr std::uint64_t samples = std::uint64_t{1} << sample_bits;
  std::vector<double> shares(ranks);
  for (std::uint64_t sample = 0; sample < samples; ++sample) {
    shares[pattern.owner(sample << (64 - sample_bits))] += 1.0 / samples;
  }
  return shares;
}

}  // namespace

Traffic::Traffic(const relay::Job& job, const Workload& workload, int lanes, bool into_one)
    : job_(job),
      updates_per_process_(workload.items * workload.epochs),
      item_bytes_(workload.item_bytes),
      lanes_(lanes),
      into_one_(into_one),
      rank_shares_(
          std::visit([&](const auto& pattern) { return sample_shares(pattern, job.size()); },
                     make_pattern(workload.pattern, job.size()))),
      node_shares_(job.node_count()),
      ranks_by_node_(job.node_count()) {
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    node_shares_[job.node_of(rank)] += rank_shares_[rank];
    ranks_by_node_[job.node_of(rank)].push_back(rank);
  }
}

std::vector<Flow> Traffic::flows_of(relay::Rank rank) const {
  const int node = job_.node_of(rank);
  std::vector<Flow> flows;
  for (int distance = 1; distance < job_.node_count(); ++distance) {
    const int other = (node + distance) % job_.node_count();
    for (int lane = 0; lane < lanes_; ++lane) {
      const Flow flow{server_of(other, node, lane), lane, lane_bytes(node, other),
                      lane_bytes(other, node)};
      const bool is_used = flow.bytes_out + flow.bytes_in > 0;
      if (is_used && server_of(node, other, lane) == rank) flows.push_back(flow);
    }
  }
  return flows;
}

std::uint64_t Traffic::max_intake() const {
  return std::llround(std::ranges::max(rank_shares_) * static_cast<double>(updates()));
}

std::uint64_t Traffic::lane_bytes(int from_node, int to_node) const {
  if (into_one_ && to_node != job_.node_of(0)) return 0;
  const std::uint64_t bytes = updates_per_process_ * ranks_by_node_[from_node].size() * item_bytes_;
  return std::llround(static_cast<double>(bytes) * node_shares_[to_node] / lanes_);
}

/// A node's connections are dealt out to its processes in turn.
relay::Rank Traffic::server_of(int node, int other_node, int lane) const {
  const int distance = (other_node - node + job_.node_count()) % job_.node_count();
  const std::vector<relay::Rank>& ranks = ranks_by_node_[node];
  return ranks[((distance - 1) * lanes_ + lane) % ranks.size()];
}

}  // namespace bench
