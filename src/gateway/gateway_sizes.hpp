// How a gateway spends its memory. Everything is counted in blocks.
#pragma once

#include <cstddef>
#include <limits>

namespace relay {

struct GatewaySizes {
  /// What an Ethernet packet of 1,500 bytes carries. Larger ones are not counted on to cost less.
  static constexpr std::size_t usual_packet_bytes = 1448;

  int links = 0;
  /// The most that a block holds. Both ends of a link must agree on it.
  std::size_t block_bytes = 0;
  /// What a sender may assume before it has heard anything. Both ends must agree on this too.
  int first_credit = 1;

  /// The pool in which items gather. At least one a link.
  int pool = 0;
  /// A chain leaves once it is this long, and sooner if the pool runs low.
  int burst = 1;
  /// What each link may always have under way, in each direction. At least first_credit.
  int standing = 1;
  /// What all links together may have under way besides, in each direction.
  int floating = 0;
  /// The most that goes to a stream at a time. Credit for the other direction waits behind it.
  int write = std::numeric_limits<int>::max();
  /// What a full packet carries, on the link that has the smallest.
  std::size_t packet_bytes = usual_packet_bytes;
  /// The pool is a LanePool's shared blocks, and is counted there.
  bool has_lanes = false;
  /// So many of the floating blocks are only for receiving. A grant is out until both ends have had
  /// a turn, but the sender's kernel holds a block for no more than a round trip.
  int only_granted = 0;
  /// A smaller share of the credit would cost more packets than requests for long bursts do.
  std::size_t least_share_bytes = 40 << 10;

  /// The largest that fit, or the smallest if none do.
  static GatewaySizes within(std::size_t bytes, int links, std::size_t block_bytes,
                             std::size_t packet_bytes = usual_packet_bytes);
  /// The same, with such a pool.
  static GatewaySizes for_lanes(std::size_t bytes, int links, int pool, std::size_t block_bytes,
                                std::size_t packet_bytes);
  /// For a process with a core of its own, which needs no waking. Short bursts cost it little, and
  /// several are then under way at a time, which keeps a slow network busy.
  GatewaySizes in_short_bursts() const;
  /// With less credit, if packets of that size would take the kernel more than kernel_bytes().
  GatewaySizes for_packets_of(std::size_t bytes) const;
  /// As far as what the kernel holds unacknowledged goes.
  GatewaySizes for_sending() const;
  static std::size_t least_bytes(int links, std::size_t block_bytes) {
    return GatewaySizes{.links = links, .block_bytes = block_bytes, .pool = links}.footprint();
  }
  /// For links that carry only a few small messages at a time. The pool holds all that may be
  /// unconfirmed and two blocks more for each, so that none needs a receipt.
  static GatewaySizes for_notes(int links, std::size_t block_bytes) {
    constexpr int credit = 4;
    return {links, block_bytes, credit, /*pool=*/(credit + 2) * links, /*burst=*/1, credit};
  }

  /// The most that is under way in one direction: on all links, and on any one.
  int total_credit() const { return links * standing + floating; }
  int link_credit() const { return standing + floating - floating / 4; }

  /// Its parts of the bound of P9.
  std::size_t pool_bytes() const;
  std::size_t inbox_bytes() const;
  std::size_t kernel_bytes() const;
  std::size_t footprint() const;
};

}  // namespace relay
