// A private network for one job: a namespace for each node, and a router between them whose
// nftables rules make the faults. This process moves into the router's namespace. The namespaces
// have no names, so they vanish with their processes, however those end.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "descriptor.hpp"
#include "ranks.hpp"

namespace chaos {

class Network {
 public:
  /// Why this process can't make one, or nothing if it can.
  static std::optional<std::string> obstacle();

  explicit Network(int node_count);

  static std::string address_of(int node);
  /// Moves the calling process, which should be a new child, to that node.
  void enter(int node) const;

  /// Has reject() say that the port is closed to every packet, and not just once a second.
  void refuse_without_limit();
  /// A loss probe repeats a packet that has arrived, and the kernel drops the copy, damaged or not.
  void stop_loss_probes();
  /// How many established connections the nodes' kernels have seen reset, in all.
  long connections_reset();

  // Each of these takes effect at one instant, and lasts until heal().

  void drop(const Nodes& senders, const Nodes& receivers, bool both_ways);
  /// As a firewall does: with forged resets, or else by saying that the port is closed.
  void reject(const Nodes& some, const Nodes& others, bool with_resets);
  void drop_at_random(int percent);
  /// Answers the next full packet with a forged reset, which its kernel may ignore.
  void reset_one_connection();
  /// Overwrites four bytes of the next full packet, where TCP's checksum does not see it.
  void damage_one_packet();
  void heal();

 private:
  Descriptor router_;
  std::vector<Descriptor> namespaces_;
};

}  // namespace chaos
