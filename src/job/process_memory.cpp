#include "job/process_memory.hpp"

#include <algorithm>

#include "os/encryption_key.hpp"
#include "roster/shared_roster.hpp"

namespace relay {
namespace {

/// A Shape has each rank's node, and lists of ranks that may be half empty.
constexpr std::size_t shape_bytes_per_rank = sizeof(int) + 2 * sizeof(Rank);
/// Its name and addresses, its agent's, and its list in the Shape.
constexpr std::size_t bytes_per_node = 512;
constexpr std::size_t planning_bytes_per_rank = 40;
constexpr std::size_t fixed_bytes = std::size_t{1} << 20;
constexpr std::size_t openssl_bytes = std::size_t{1} << 20;
/// A socket, or the page tables for a neighbour's pool.
constexpr std::size_t bytes_per_neighbour = std::size_t{8} << 10;

}  // namespace

ProcessMemory ProcessMemory::of(const Shape& shape, int neighbours) {
  const auto ranks = static_cast<std::size_t>(shape.size());
  std::size_t narrowest = ranks;
  for (int node = 0; node < shape.node_count(); ++node)
    narrowest = std::min(narrowest, shape.ranks_on(node).size());
  return {.roster_bytes = ranks * SharedRoster::image_bytes_per_rank / narrowest +
                          ranks * shape_bytes_per_rank + shape.node_count() * bytes_per_node,
          .planning_bytes = ranks * planning_bytes_per_rank,
          .system_bytes = fixed_bytes + neighbours * bytes_per_neighbour +
                          (os::own_encryption_key() != nullptr ? openssl_bytes : 0)};
}

}  // namespace relay
