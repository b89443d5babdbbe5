#include "input/copies.hpp"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <map>
#include <stdexcept>
#include <vector>

#include "dna/hash.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// A file's digest is the sum of those of its chunks, so any number of processes can share it.
constexpr std::uint64_t chunk_bytes = 1 << 20;

/// A process's place among those that see the very same files.
struct Viewer {
  relay::Rank first = 0;
  int place = 0;
  int viewers = 0;
};

struct Digest {
  std::uint64_t input = 0;
  std::uint64_t value = 0;
};

[[noreturn]] void throw_difference(Team& team, const InputFile& input, relay::Rank one,
                                   relay::Rank other) {
  throw std::runtime_error(fmt::format(
      "{} is not the same file for rank {} on {} and rank {} on {}. Give every host a whole copy",
      input.path, one, team.job().host_of(one), other, team.job().host_of(other)));
}

/// Each process checks its predecessor's files against its own.
void compare_fingerprints(Team& team, std::span<const InputFile> inputs) {
  auto epoch = begin_epoch<Digest>(team, [&](const Digest& other, relay::Rank from) {
    const InputFile& own = inputs[other.input];
    if (own.fingerprint != other.value) throw_difference(team, own, from, team.rank());
  });
  const relay::Rank successor = (team.rank() + 1) % team.size();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    epoch.send(successor, {index, inputs[index].fingerprint});
  }
  epoch.finish();
}

/// By rank, and only at the lead.
std::vector<Viewer> find_viewers(Team& team, std::span<const InputFile> inputs,
                                 std::uint64_t InputFile::*identity_of) {
  std::uint64_t own_identity = 0;
  for (const InputFile& input : inputs) own_identity = hash_of(own_identity + input.*identity_of);
  const std::vector<std::uint64_t> identities = gather(team, own_identity);

  std::map<std::uint64_t, std::vector<relay::Rank>> ranks_by_identity;
  for (relay::Rank rank = 0; rank < std::ssize(identities); ++rank) {
    ranks_by_identity[identities[rank]].push_back(rank);
  }
  std::vector<Viewer> by_rank(identities.size());
  for (const auto& [identity, ranks] : ranks_by_identity) {
    const auto viewers = static_cast<int>(ranks.size());
    for (int place = 0; place < viewers; ++place) {
      by_rank[ranks[place]] = {ranks.front(), place, viewers};
    }
  }
  return by_rank;
}

void send_digests(auto& epoch, std::span<const InputFile> inputs, const Viewer& own) {
  std::vector<char> chunk(chunk_bytes);
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const std::uint64_t chunks = (inputs[index].bytes + chunk_bytes - 1) / chunk_bytes;
    // The turn spreads small files over the viewers.
    const std::uint64_t turn = (own.place + index) % own.viewers;
    const std::uint64_t begin = chunks * turn / own.viewers;
    const std::uint64_t end = chunks * (turn + 1) / own.viewers;
    if (begin == end) continue;
    const File file = inputs[index].open();
    Digest digest{.input = index};
    for (std::uint64_t number = begin; number < end; ++number) {
      const std::size_t bytes = file.read_at(number * chunk_bytes, chunk);
      digest.value += XXH3_64bits_withSeed(chunk.data(), bytes, number);
      epoch.poll();
    }
    epoch.send(lead, digest);
  }
}

}  // namespace

std::uint64_t compare_copies(Team& team, std::span<const InputFile> inputs, bool needs_digest) {
  compare_fingerprints(team, inputs);
  const std::vector<Viewer> viewers = find_viewers(team, inputs, &InputFile::identity);
  const Viewer own = scatter(team, viewers);
  // A newcomer that finds other times than the survivors did has no copy for that.
  const bool has_copies =
      own.viewers < team.size() &&
      scatter(team, find_viewers(team, inputs, &InputFile::lasting_identity)).viewers < team.size();
  for (const InputFile& input : inputs) input.log->is_of_a_copy |= has_copies;
  if (own.viewers == team.size() && !needs_digest) return 0;

  team.move_to(Step::indexing);
  // By the first rank that sees a copy, and then by input.
  std::map<relay::Rank, std::vector<std::uint64_t>> digests;
  for (const Viewer& viewer : viewers) digests[viewer.first].resize(inputs.size());
  auto epoch = begin_epoch<Digest>(team, [&](const Digest& digest, relay::Rank from) {
    digests[viewers[from].first][digest.input] += digest.value;
  });
  send_digests(epoch, inputs, own);
  epoch.finish();

  std::uint64_t whole = 0;
  for (const auto& [rank, by_input] : digests) {
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      if (by_input[index] != digests.at(lead)[index])
        throw_difference(team, inputs[index], lead, rank);
      if (rank == lead) whole = hash_of(whole + by_input[index]);
    }
  }
  return broadcast(team, needs_digest ? whole : 0);
}

}  // namespace kmer
