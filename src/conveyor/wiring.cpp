#include "conveyor/wiring.hpp"

#include "link/footprint.hpp"
#include "link/ring_link.hpp"
#include "link/tcp_link.hpp"

namespace relay {
namespace {

class DeadLink final : public Link {
 public:
  void begin(const Cargo&) override {}
  std::span<std::byte> reserve() override { return {}; }
  void send(std::size_t) override {}
  std::span<const std::byte> peek() override { return {}; }
  void release(std::size_t) override {}
};

}  // namespace

Wiring::Wiring(Process& process, Generation& generation, ConveyorId conveyor, const Plan& plan,
               const Routes& routes, const TreePosition& tree)
    : process_(process), generation_(generation), plan_(plan) {
  std::vector<LinkOrder> orders;
  const auto order = [&](LinkId id) {
    if (id.peer == generation.self) return;
    const BufferSizes& buffers = buffers_of(id);
    orders.push_back({id, buffers.socket_bytes, RingLink::shared_bytes(buffers)});
  };
  if (tree.parent) order({LinkId::tree, *tree.parent});
  for (const Rank child : tree.children) order({LinkId::tree, child});
  for (int hop = 0; hop < plan.hops(); ++hop) {
    for (const Rank peer : routes.hops[hop].peers) order({hop, peer});
  }
  parts_ = process.connect_links(generation, conveyor, plan.fingerprint(), orders);
}

std::unique_ptr<Link> Wiring::make_link(LinkId id) {
  if (!parts_) return std::make_unique<DeadLink>();
  const BufferSizes& buffers = buffers_of(id);
  if (id.peer == generation_.self) return std::make_unique<RingLink>(buffers);

  LinkParts parts = std::move(parts_->at(id));
  if (!parts.connection) {
    return std::make_unique<RingLink>(
        os::Mapping::shared(parts.shared_memory, RingLink::shared_bytes(buffers)),
        generation_.self < id.peer ? RingLink::End::first : RingLink::End::second, buffers,
        process_.doorbell_of(generation_.roster.members[id.peer], parts));
  }

  has_sockets_ = true;
  os::Socket& socket = parts.connection->socket;
  // Links send in bursts, within a window that is already small. Pacing those only costs timers.
  socket.avoid_pacing();
  // An end that only waits would never find out that the other end has been reset.
  socket.keep_alive(std::chrono::ceil<std::chrono::seconds>(process_.timeouts().timeout));
  // A link of the tree may close with `done` still on its way. No other has anything left to say.
  if (id.hop != LinkId::tree) socket.reset_on_close();
  return std::make_unique<TcpLink>(std::move(*parts.connection), process_.waiter().poller(),
                                   buffers, plan_.may_pack());
}

const BufferSizes& Wiring::buffers_of(LinkId id) const {
  return id.hop == LinkId::tree ? tree_link_buffers : plan_.buffers();
}

}  // namespace relay
