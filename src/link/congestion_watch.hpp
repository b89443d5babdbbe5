// Decides whether one connection shows congestion: it keeps losing much, and yet gets on. A cut or
// a path that drops every large packet never shows both for long.
#pragma once

#include <cstdint>
#include <utility>

#include "os/socket.hpp"

namespace relay {

class CongestionWatch {
 public:
  /// Returns whether that held between each two of the last three looks.
  bool look(const os::PeerSigns::Totals& totals) {
    // Fewer losses than that starve nobody.
    constexpr std::int64_t most_packets_for_a_loss = 16;
    const os::PeerSigns::Totals before = std::exchange(totals_, totals);
    // It falls when a retry proves to have been needless.
    const auto losses =
        static_cast<std::int32_t>(totals.troubled_packets - before.troubled_packets);
    const bool struggles = totals.bytes > before.bytes &&
                           losses * most_packets_for_a_loss > totals.packets - before.packets;
    return std::exchange(has_struggled_, struggles) && struggles;
  }

 private:
  os::PeerSigns::Totals totals_;
  bool has_struggled_ = false;
};

}  // namespace relay
