// Turns a conveyor's plan into real links: rings to the neighbours on this node, TCP to the others.
#pragma once

#include <map>
#include <memory>

#include "conveyor/engine.hpp"
#include "conveyor/handover.hpp"
#include "conveyor/plan.hpp"
#include "job/process.hpp"

namespace relay {

class Wiring {
 public:
  /// Waits until every link is connected, or the generation has failed.
  Wiring(Process& process, Generation& generation, ConveyorId conveyor, const Plan& plan,
         const Routes& routes, const TreePosition& tree);

  /// Once for each link. If the generation has failed, the link carries nothing.
  std::unique_ptr<Link> make_link(LinkId id);
  bool has_sockets() const { return has_sockets_; }
  /// Null unless blocks are handed over. make_link() then takes the links of its shorter routes.
  const Handover* handover() const { return handover_ ? &*handover_ : nullptr; }

 private:
  void prepare_handover(const Routes& routes);
  std::unique_ptr<Link> make_grid_link(LinkId id);
  const BufferSizes& buffers_of(LinkId id) const;

  Process& process_;
  const Generation& generation_;
  const Plan& plan_;
  std::optional<std::map<LinkId, LinkParts>> parts_;
  std::optional<Handover> handover_;
  bool has_sockets_ = false;
};

}  // namespace relay
