// The kernel's tables of hosts on the same link, for ARP and for IPv6. A full one drops packets to
// any further host, and no socket is told. They belong to the whole kernel, containers included.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace relay::os {

struct NeighbourTable {
  /// AF_INET or AF_INET6.
  int family = 0;
  /// gc_thresh3.
  std::uint32_t most_entries = 0;
  /// How often an entry was refused, since the boot.
  std::uint64_t overflows = 0;
};

/// Empty if the kernel does not tell.
std::vector<NeighbourTable> read_neighbour_tables();

/// A sentence for an error, if a table has overflowed in between. Otherwise it is empty.
std::string describe_overflow(const std::vector<NeighbourTable>& before,
                              const std::vector<NeighbourTable>& after);

}  // namespace relay::os
