// Pools and links in shared memory, for tests that play all their ends in one process.
#pragma once

#include <memory>
#include <vector>

#include "link/shared_link.hpp"

namespace relay::test {

inline std::shared_ptr<SharedPool> make_pool(
    const std::vector<Rank>& writers, const BufferSizes& sizes,
    SharedPool::Blocks blocks = SharedPool::Blocks::shared) {
  const SharedPool::Memory memory{std::make_shared<os::Mapping>(
      os::Mapping::anonymous(SharedPool::bytes_for(writers.size(), sizes)))};
  return std::make_shared<SharedPool>(memory, writers, sizes, blocks);
}

/// What it sends comes back to it.
inline std::unique_ptr<Link> make_loop(const SharedLink::End& end,
                                       const SharedLink::Settings& settings) {
  return std::make_unique<SharedLink>(end, end, nullptr, settings);
}

}  // namespace relay::test
