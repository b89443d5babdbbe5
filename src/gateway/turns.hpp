// How much a link sends at a time, and how much credit it has unasked.
//
// Wherever memory allows, every busy link has a *share* of the credit, which comes back on the
// turns that its peer sends anyway. So no packet is spent on a request or a grant, and all of the
// credit is in use. With too many links for that, each asks for a long burst instead. So it does on
// a crowded core, where a link could send only one share each time that both its ends get to run.
//
// Turns are short while the network is the limit, so that they mix well in a switch's queue. They
// are long while the cores are, since each costs packets, system calls and wake-ups.
#pragma once

#include <cstddef>

#include "gateway/gateway_sizes.hpp"

namespace relay {

/// In blocks.
struct Turns {
  struct Conditions {
    std::size_t packet_bytes = 0;
    /// What the gateway has been sending.
    double bytes_per_s = 0;
    bool is_network_the_limit = false;
    /// All the others wait for its node's link or core. Long bursts from one after another spare
    /// both.
    bool is_receiver_hot = false;
    int processes_per_core = 1;
  };

  static Turns choose(const GatewaySizes& sizes, const Conditions& conditions);

  /// A chain leaves once it is this long.
  int length = 1;
  /// Zero if links have to ask.
  int share = 0;
};

/// No more than so many, but fewer if the last packet would be mostly empty: it costs as much as a
/// full one.
int in_whole_packets(int blocks, std::size_t block_bytes, std::size_t packet_bytes);

}  // namespace relay
