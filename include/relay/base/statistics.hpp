// What one process's end of a conveyor has done, over all its epochs.
#pragma once

#include <cstddef>
#include <cstdint>

namespace relay {

struct Statistics {
  std::uint64_t epochs_done = 0;
  std::uint64_t pushed = 0;     ///< Items accepted.
  std::uint64_t refused = 0;    ///< Pushes refused for lack of room.
  std::uint64_t pulled = 0;     ///< Items pulled and not unpulled.
  std::uint64_t forwarded = 0;  ///< Items moved from one hop to the next.
  std::uint64_t frames_sent = 0;
  std::uint64_t wire_bytes = 0;  ///< Written to sockets: items, tags, headers and the endgame.
  std::uint64_t naps = 0;

  int hops = 0;
  int neighbours = 0;                  ///< Other processes that this one exchanges items with.
  std::size_t memory_bound_bytes = 0;  ///< This conveyor never uses more in this process.
};

}  // namespace relay
