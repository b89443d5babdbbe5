// The rate of items of variable size, on both sides of the size at which they have to ask for room.
#include <cstring>
#include <stdexcept>

#include "updates_cost/parts.hpp"
#include "workload/stream.hpp"

namespace bench {

void measure_sizes(Comparison& comparison, std::uint64_t items, std::uint64_t seed) {
  constexpr std::size_t largest_bytes = 1 << 20;
  const relay::Job& job = comparison.job();
  std::vector<std::byte> bytes(largest_bytes);
  for (std::size_t place = 0; place < bytes.size(); ++place) {
    bytes[place] = static_cast<std::byte>(scramble(place));
  }
  std::size_t item_bytes = 0;
  const auto check = [&](std::span<const std::byte> item, relay::Rank /*from*/) {
    if (item.size() != item_bytes || std::memcmp(item.data(), bytes.data(), item_bytes) != 0) {
      throw std::runtime_error("an item was altered");
    }
  };
  relay::Updates updates{job};
  relay::ByteMailbox mailbox{updates, largest_bytes, check};

  const std::size_t unasked_bytes = std::min(mailbox.max_unasked_bytes(), largest_bytes - 1);
  for (const std::size_t size :
       {std::size_t{256}, unasked_bytes, unasked_bytes + 1, largest_bytes}) {
    item_bytes = size;
    const std::uint64_t count = std::max<std::uint64_t>(16 * items / size, 1);
    const auto phase = [&] {
      for (KeyStream keys{seed, job.rank(), count}; !keys.empty(); keys.pop()) {
        mailbox.send(static_cast<relay::Rank>(keys.front() % job.size()), {bytes.data(), size});
      }
      finish(updates);
    };
    std::vector<double> rates;
    for (int run = 0; run < comparison.runs(); ++run) {
      const auto job_bytes = static_cast<double>(count * size * job.size());
      rates.push_back(job_bytes / 1e9 / comparison.seconds_of(phase));
    }
    if (job.rank() != 0) continue;
    fmt::print("{} bytes: {:.2f} GB/s ({:.2f} to {:.2f})\n", size, median(rates),
               std::ranges::min(rates), std::ranges::max(rates));
  }
}

}  // namespace bench
