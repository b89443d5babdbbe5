#include "conveyor/wiring.hpp"

#include "link/footprint.hpp"
#include "link/ring_link.hpp"
#include "link/tcp_link.hpp"
#include "os/cores.hpp"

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

/// By hop: whether its rings leave the cache before they are read. Where they stay, a stage only
/// costs time (porter/stage.hpp). They stay if the rings of all the processes on this machine fit
/// half of its largest cache, or if the hop has so few that each is soon written again.
std::vector<bool> find_cold_hops(const Process& process, const Generation& generation,
                                 const Plan& plan, const Routes& routes) {
  constexpr std::size_t fewest_links = 4;
  const Shape& shape = generation.shape;
  const std::size_t processes = std::max<std::size_t>(
      shape.ranks_on(shape.node_of(generation.self)).size(), process.core_sharers());
  const std::size_t rings = processes * plan.demand_of(generation.self).ring_links;
  const bool do_all_fit = rings * plan.buffers().ring_bytes <= os::largest_cache_bytes() / 2;
  std::vector<bool> is_cold;
  for (const HopRoutes& hop : routes.hops) {
    is_cold.push_back(!do_all_fit && hop.peers.size() >= fewest_links);
  }
  return is_cold;
}

}  // namespace

Wiring::Wiring(Process& process, Generation& generation, ConveyorId conveyor, const Plan& plan,
               const Routes& routes, const TreePosition& tree, std::unique_ptr<Adapter>& adapter)
    : process_(process),
      generation_(generation),
      plan_(plan),
      adapter_(adapter),
      parent_(tree.parent),
      is_hop_cold_(find_cold_hops(process, generation, plan, routes)) {
  check_built(plan.fabric());
  std::vector<LinkOrder> orders;
  const auto order = [&](LinkId id) {
    if (id.peer == generation.self) return;
    const BufferSizes& buffers = buffers_of(id);
    const BufferSizes& connection = is_on_fabric(id) ? escort_buffers : buffers;
    orders.push_back({id, connection.socket_bytes, RingLink::shared_bytes(buffers)});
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
  const auto paced = [&](std::unique_ptr<RingLink> ring) {
    if (id.hop != LinkId::tree && process_.waiter().crowding() > 1) ring->send_in_batches();
    if (id.hop != LinkId::tree && is_hop_cold_[id.hop]) ring->expect_cold_caches();
    return ring;
  };
  if (id.peer == generation_.self) return paced(std::make_unique<RingLink>(buffers));

  LinkParts parts = std::move(parts_->at(id));
  if (!parts.connection) {
    return paced(std::make_unique<RingLink>(
        os::Mapping::shared(parts.shared_memory, RingLink::shared_bytes(buffers)),
        generation_.self < id.peer ? RingLink::End::first : RingLink::End::second, buffers,
        process_.doorbell_of(generation_.roster.members[id.peer], parts)));
  }

  has_sockets_ = true;
  os::Socket& socket = parts.connection->socket;
  // Links send in bursts, within a window that is already small. Pacing those only costs timers.
  socket.avoid_pacing();
  // A paused peer's kernel may drop a packet that it had invited. Retries would grow to minutes
  // apart, and the end of the pause does not hasten them.
  socket.retry_steadily();
  // An end that only waits would never find out that the other end has been reset.
  socket.keep_alive(std::chrono::ceil<std::chrono::seconds>(process_.timeouts().timeout));
  // A parent in the tree may close with `done` still on its way. No other end has anything left to
  // say, and its reset frees the ports at once, which an orderly close would hold for a minute.
  if (id.hop != LinkId::tree || id.peer == parent_) socket.reset_on_close();
  if (is_on_fabric(id)) return make_fabric_link(std::move(*parts.connection));
  return std::make_unique<TcpLink>(std::move(*parts.connection), process_.waiter().poller(),
                                   buffers, plan_.may_pack());
}

std::unique_ptr<Link> Wiring::make_fabric_link(Channel::Remains connection) {
  if (!adapter_) {
    adapter_ =
        open_adapter(process_.waiter().poller(), {.fabric = plan_.fabric(),
                                                  .buffers = plan_.buffers(),
                                                  .may_pack = plan_.may_pack(),
                                                  .timeout = process_.timeouts().timeout,
                                                  .own_address = connection.socket.own_address()});
  }
  return adapter_->make_link(std::move(connection));
}

/// The tree stays on TCP, where the kernel carries `done` on after its sender has stopped calling.
bool Wiring::is_on_fabric(LinkId id) const {
  return plan_.fabric() != Fabric::tcp && id.hop != LinkId::tree;
}

const BufferSizes& Wiring::buffers_of(LinkId id) const {
  return id.hop == LinkId::tree ? tree_link_buffers : plan_.buffers();
}

}  // namespace relay
