// A plugin with its own copy of Relay, for Threads.APluginIsNoSecondThread.
#include <cstdint>

#include "relay/relay.hpp"

extern "C" [[gnu::visibility("default")]] void add_one(relay::Array<std::uint64_t>& counts,
                                                       std::uint64_t index) {
  counts.add(index, 1);
}
