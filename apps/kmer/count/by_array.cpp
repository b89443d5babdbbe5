// Counting short k-mers. Each process has one byte for every possible k-mer, so that they fit its
// cache, and tells a k-mer's owner when the byte overflows and when the input ends.
#include <algorithm>
#include <memory>
#include <vector>

#include "count/counting.hpp"
#include "count/scanner.hpp"
#include "crew/epoch.hpp"
#include "libraries.hpp"
#include "system/pages.hpp"

namespace kmer {
namespace {

struct Addition {
  std::uint32_t place = 0;
  std::uint32_t count = 0;
};

std::uint32_t possible_kmers(int length) {
  return 1U << 2 * length;
}

std::uint32_t kmers_per_rank(int length, int ranks) {
  return possible_kmers(length) / ranks + 1;
}

Intake add_up_input(Team& team, Reads& reads, std::span<std::uint64_t> sums) {
  auto epoch = begin_epoch<Addition>(
      team, [&](const Addition& addition, relay::Rank) { sums[addition.place] += addition.count; });
  const auto send = [&, ranks = std::uint32_t(team.size())](std::uint32_t kmer, unsigned count) {
    epoch.send(static_cast<relay::Rank>(kmer % ranks), {kmer / ranks, count});
  };
  const std::uint32_t kmers = possible_kmers(reads.k());
  const Pages pages{kmers + 1};
  const auto scanner = std::make_unique<Scanner>(reads.k(), reads.k());
  const auto add_block = [&](const TextBlock& block) {
    auto* const tallies = pages.as<std::uint8_t>();
    for (const std::uint32_t number : scanner->number_kmers(block, reads.strands())) {
      if (++tallies[number] == 0 && number != 0) [[unlikely]] {
        send(number - 1, 256);
      }
    }
    epoch.poll_while_busy();
  };
  Intake intake;
  intake.add_own(reads.scan_plain(0, 1, add_block));
  intake.add_own(reads.scan_compressed(add_block));
  for (std::uint32_t kmer = 0; kmer < kmers; ++kmer) {
    if (const std::uint8_t tally = pages.as<std::uint8_t>()[kmer + 1]; tally > 0) send(kmer, tally);
  }
  epoch.finish();
  reads.verify_compressed();
  return intake;
}

}  // namespace

bool suits_an_array(const Reads& reads, int ranks, std::uint64_t most_bytes) {
  constexpr int longest = 13;
  constexpr std::uint64_t always_cheap = 1 << 20;
  if (reads.k() > longest) return false;
  const std::uint64_t kmers = possible_kmers(reads.k());
  return kmers <= std::max(always_cheap, reads.estimate_bases() / ranks) &&
         kmers + sizeof(std::uint64_t) * kmers_per_rank(reads.k(), ranks) <= most_bytes;
}

Intake count_in_array(Team& team, Reads& reads, const CountsHandler<Narrow>& handler) {
  const std::size_t places = kmers_per_rank(reads.k(), team.size());
  const Pages pages{places * sizeof(std::uint64_t)};
  const std::span sums{pages.as<std::uint64_t>(), places};
  const Intake intake = add_up_input(team, reads, sums);

  team.move_to(Step::counting);
  constexpr std::size_t batch_size = 8192;
  std::vector<CountedKmer<Narrow>> batch;
  for (std::size_t place = 0; place < places;) {
    batch.clear();
    for (const std::size_t end = std::min(place + batch_size, places); place < end; ++place) {
      if (sums[place] > 0) batch.push_back({place * team.size() + team.rank(), sums[place]});
    }
    handler.take(batch);
    team.report(place, places);
  }
  handler.end_pass();
  return intake;
}

}  // namespace kmer
