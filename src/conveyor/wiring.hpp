// Turns a conveyor's plan into real links: rings to the neighbours on this node, TCP or UCX to the
// others.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "conveyor/engine.hpp"
#include "conveyor/plan.hpp"
#include "job/process.hpp"
#include "link/adapter.hpp"

namespace relay {

class Wiring {
 public:
  /// Waits until every link is connected, or the generation has failed. `adapter` is filled in when
  /// the first link needs one.
  Wiring(Process& process, Generation& generation, ConveyorId conveyor, const Plan& plan,
         const Routes& routes, const TreePosition& tree, std::unique_ptr<Adapter>& adapter);

  /// Once for each hop, and for the tree. If the generation has failed, the links carry nothing.
  LinkSet make_links(int hop, std::span<const Rank> peers);
  bool has_sockets() const { return has_sockets_; }

 private:
  Gateway::Settings gateway_settings(int hop, int links) const;
  std::unique_ptr<Link> make_ring_link(LinkId id);
  std::unique_ptr<Link> make_network_link(LinkId id, Gateway& gateway, std::size_t credit_bytes);
  std::unique_ptr<Stream> make_fabric_stream(std::unique_ptr<Channel> connection);
  const BufferSizes& buffers_of(LinkId id) const;

  Process& process_;
  const Generation& generation_;
  const Plan& plan_;
  std::unique_ptr<Adapter>& adapter_;
  std::optional<Rank> parent_;
  std::vector<bool> is_hop_cold_;
  std::optional<std::map<LinkId, LinkParts>> parts_;
  bool has_sockets_ = false;
};

}  // namespace relay
