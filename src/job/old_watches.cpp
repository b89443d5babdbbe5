#include "job/old_watches.hpp"

#include <utility>

#include "job/disowning.hpp"
#include "os/sweep.hpp"

namespace relay {

std::vector<Rank> OldWatches::collect_closes() {
  sweep(channels, [&](auto& entry) {
    auto& [rank, channel] = entry;
    // A peer that has last words to say may outlive the connection, on another side.
    if (channel->receive()) return true;
    if (shows_an_exit(*channel)) closers.push_back(rank);
    return channel->is_closed();
  });
  return std::exchange(closers, {});
}

}  // namespace relay
