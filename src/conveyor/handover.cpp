#include "conveyor/handover.hpp"

#include <algorithm>

#include "link/footprint.hpp"
#include "os/environment.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

/// Sends into the lane for one node. At that node's gateway it also receives: from the wire, or
/// for the gateway's own node from the lanes themselves.
class NodeLink final : public Link {
 public:
  /// `kept` are links that begin each epoch with this one.
  NodeLink(std::shared_ptr<Link> lane, std::vector<std::shared_ptr<Link>> sources,
           std::vector<std::shared_ptr<Link>> kept)
      : lane_(std::move(lane)), sources_(std::move(sources)), kept_(std::move(kept)) {}

  void begin(const Cargo& cargo) override {
    lane_->begin(cargo);
    for (const auto& link : kept_) link->begin(cargo);
  }
  std::span<std::byte> reserve() override { return lane_->reserve(); }
  void send(std::size_t bytes) override { lane_->send(bytes); }
  void release(std::size_t bytes) override { sources_[reading_]->release(bytes); }
  void examine(Duration patience) override {
    for (const auto& link : kept_) {
      link->examine(patience);
      if (fault_ == LinkFault::none) fault_ = link->fault();
    }
  }

  std::span<const std::byte> peek() override {
    for (std::size_t visited = 0; visited < sources_.size(); ++visited) {
      reading_ = reading_ + 1 == sources_.size() ? 0 : reading_ + 1;
      Link& source = *sources_[reading_];
      const std::span<const std::byte> records = source.peek();
      traffic_ = source.traffic();
      if (fault_ == LinkFault::none) fault_ = source.fault();
      if (!records.empty()) return records;
    }
    return {};
  }

 private:
  std::shared_ptr<Link> lane_;
  std::vector<std::shared_ptr<Link>> sources_;
  std::vector<std::shared_ptr<Link>> kept_;
  std::size_t reading_ = 0;
};

/// The lanes to a gateway share the memory of the one ring that they replace.
BufferSizes lane_sizes(const BufferSizes& sizes, int rounds) {
  const std::size_t bytes =
      os::bytes_from_environment("RELAY_LANE_BYTES").value_or(ring_mapping_bytes(sizes) / rounds);
  const std::size_t ring = std::max(bytes / page_bytes, 1UL) * page_bytes - ring_overhead_bytes;
  return {.ring_bytes = ring, .block_bytes = std::min(ring / 4, sizes.block_bytes)};
}

}  // namespace

bool Handover::is_wanted() {
  return os::count_from_environment("RELAY_HANDOVER").value_or(0) != 0;
}

Handover::Handover(const Plan& plan, Rank self)
    : plan_(plan),
      groups_(plan.grid().groups()),
      self_(self),
      seat_(groups_.seat_of(self)),
      width_(groups_.summary().max_width),
      rounds_((groups_.count() + width_ - 1) / width_),
      lane_(lane_sizes(plan.buffers(), rounds_)),
      lanes_(width_) {
  const GroupsSummary& summary = groups_.summary();
  if (plan.hops() != 3 || summary.min_width != width_ || summary.mixed_groups > 0 ||
      summary.count < width_ || groups_.node_of(seat_).width() != width_) {
    throw MisuseError("RELAY_HANDOVER needs three hops, and at least N equal nodes of N processes");
  }
}

Routes Handover::shorten(Routes routes) const {
  const HopRoutes& across = routes.hops[1];
  HopRoutes by_node{.tag_bytes = across.tag_bytes};
  for (int group = 0; group < groups_.count(); ++group) {
    const Rank far_end = groups_.rank_of(gateway(group, seat_.group));
    by_node.peers.push_back(far_end);
    by_node.turns.emplace_back(1);
    if (!serves(group)) continue;
    const auto link = std::ranges::find(across.peers, far_end) - across.peers.begin();
    by_node.turns.back() = across.turns[link];
  }
  for (Rank target = 0; target < groups_.job_size(); ++target) {
    const Seat seat = groups_.seat_of(target);
    routes.first_turns[target] = {
        static_cast<std::uint16_t>(seat.group),
        static_cast<detail::Tag>(plan_.grid().step(1, {seat_, seat}).tag)};
  }
  routes.hops[1] = std::move(by_node);
  routes.hops.erase(routes.hops.begin());
  return routes;
}

void Handover::add_lanes(Rank peer, const os::Descriptor& memory,
                         std::shared_ptr<const Doorbell> bell) {
  const std::size_t bytes = RingLink::shared_bytes(lane_);
  const auto end = self_ < peer ? RingLink::End::first : RingLink::End::second;
  for (int round = 0; round < rounds_; ++round) {
    lanes_[groups_.seat_of(peer).member].push_back(std::make_shared<RingLink>(
        os::Mapping::shared_part(memory, round * bytes, bytes), end, lane_, bell));
  }
}

void Handover::add_own_lanes() {
  for (int round = 0; round < rounds_; ++round) {
    lanes_[seat_.member].push_back(std::make_shared<RingLink>(lane_));
  }
}

void Handover::add_wire(Rank peer, std::shared_ptr<TcpLink> wire) {
  wires_[groups_.seat_of(peer).group] = std::move(wire);
}

std::unique_ptr<Link> Handover::make_link(Rank peer) const {
  const int group = groups_.seat_of(peer).group;
  std::vector<std::shared_ptr<Link>> sources;
  std::vector<std::shared_ptr<Link>> kept;
  if (serves(group)) {
    for (const auto& lane : lanes_toward(group)) kept.push_back(lane);
    if (group == seat_.group) {
      sources = kept;
    } else {
      sources.push_back(wires_.at(group));
      kept.push_back(wires_.at(group));
    }
  }
  return std::make_unique<NodeLink>(lanes_[group % width_][group / width_], std::move(sources),
                                    std::move(kept));
}

Gateway Handover::make_gateway(int crowding) const {
  std::vector<Trunk> trunks;
  for (const auto& [group, wire] : wires_) trunks.push_back({lanes_toward(group), wire});
  return {std::move(trunks), lane_.ring_bytes, plan_.buffers().frame_bytes, crowding};
}

std::vector<std::shared_ptr<RingLink>> Handover::lanes_toward(int group) const {
  std::vector<std::shared_ptr<RingLink>> lanes;
  for (const auto& by_round : lanes_) lanes.push_back(by_round[group / width_]);
  return lanes;
}

}  // namespace relay
