// Turns a conveyor's plan into real links: shared memory to the neighbours on this node, TCP or UCX
// to the others.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "conveyor/engine.hpp"
#include "job/process.hpp"
#include "link/adapter.hpp"
#include "os/splicer.hpp"
#include "plan/plan.hpp"

namespace relay {

class Wiring {
 public:
  /// Waits until every link is connected, or the generation has failed. `adapter` is filled in when
  /// the first link needs one. For `meanwhile`, see ControlThread::run().
  Wiring(Process& process, Generation& generation, ConveyorId conveyor, const Plan& plan,
         const Routes& routes, const TreePosition& tree, std::unique_ptr<Adapter>& adapter,
         const std::function<Duration()>& meanwhile);

  /// Once for each hop, and for the tree. If the generation has failed, the links carry nothing.
  LinkSet make_links(int hop, std::span<const Rank> peers);
  const FlushPolicy& flush_policy() const { return policy_; }
  bool has_sockets() const { return has_sockets_; }
  Duration examination_interval() const;
  /// Beyond the plan's bound, if packets are so small that not even a block for each link fits it.
  std::size_t unplanned_bytes() const { return unplanned_bytes_; }
  /// The least that any link's full packets hold.
  std::size_t packet_bytes() const { return packet_bytes_; }

 private:
  /// This process's own, if any peer is on this node.
  void make_pool(int hop, std::span<const Rank> peers);
  /// With lanes: the pools of the first hop and of the last, in one piece of memory.
  void make_lane_pool(std::span<const Rank> peers);
  void make_own_memory(int hop, std::size_t bytes);
  /// Maps a neighbour's memory if this is the first link to need it.
  std::shared_ptr<const Doorbell> meet_neighbour(LinkId id);
  LinkSet make_lanes(std::span<const Rank> peers);
  int pools_alike(int hop) const;
  SharedPool::Memory memory_of(LinkId owner) const;
  bool is_remote(Rank peer) const;
  bool is_on_fabric(int hop) const;
  Gateway::Settings gateway_settings(int hop, std::span<const Rank> remote_peers) const;
  std::size_t smallest_packet_bytes(int hop, std::span<const Rank> remote_peers) const;
  std::unique_ptr<Link> make_shared_link(LinkId id);
  std::unique_ptr<Link> make_network_link(LinkId id, Gateway& gateway, std::size_t credit_bytes);
  std::unique_ptr<Stream> make_fabric_stream(std::unique_ptr<Channel> connection, Rank peer);
  const BufferSizes& buffers_of(int hop) const;

  Process& process_;
  Generation& generation_;
  const Plan& plan_;
  std::unique_ptr<Adapter>& adapter_;
  FlushPolicy policy_;
  std::optional<Rank> parent_;
  std::vector<bool> is_hop_cold_;
  /// By the hop and the process whose pool comes first in it.
  std::map<LinkId, std::shared_ptr<const os::Mapping>> mappings_;
  // This process's own, by hop.
  std::map<int, std::shared_ptr<const os::Descriptor>> descriptors_;
  std::map<int, std::shared_ptr<SharedPool>> pools_;
  std::vector<LaneRoutes::Lane> lanes_;
  std::shared_ptr<LanePool> lane_pool_;
  std::shared_ptr<LaneIntake> intake_;
  std::optional<std::map<LinkId, LinkParts>> parts_;
  std::shared_ptr<os::Splicer> splicer_;
  bool has_sockets_ = false;
  std::size_t unplanned_bytes_ = 0;
  std::size_t packet_bytes_ = GatewaySizes::usual_packet_bytes;
};

}  // namespace relay
