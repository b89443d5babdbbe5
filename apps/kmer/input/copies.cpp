#include "input/copies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <stdexcept>
#include <vector>

#include "dna/hash.hpp"
#include "input/repeats.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// A process's place among those that see the very same files.
struct Viewer {
  relay::Rank first = 0;
  int place = 0;
  int viewers = 0;
};

/// A process reads whole blocks, so they are small. It also has the digests of all, so there are
/// not too many: up to a terabyte of input, those take 2 MiB.
std::uint64_t choose_block_bytes(std::span<const InputFile> inputs) {
  constexpr std::uint64_t wanted_blocks = 1 << 18;
  std::uint64_t bytes = 0;
  for (const InputFile& input : inputs) bytes += input.bytes;
  return std::clamp<std::uint64_t>(std::bit_ceil(bytes / wanted_blocks), 64 << 10, 4 << 20);
}

struct BlockDigest {
  std::uint64_t input = 0;
  std::uint64_t block = 0;
  std::uint64_t value = 0;
};

/// A file's digest is the sum of these, so any number of processes can share the work.
std::uint64_t term_of(std::uint64_t block, std::uint64_t digest) {
  return hash_of(digest + hash_of(block));
}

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
std::vector<Viewer> find_viewers(Team& team, std::span<const InputFile> inputs) {
  std::uint64_t own_identity = 0;
  for (const InputFile& input : inputs) own_identity = hash_of(own_identity + input.identity);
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

/// Those who see the lead's copy tell everyone the digests of its blocks. Returns this process's
/// part of each file's digest.
std::vector<std::uint64_t> digest_blocks(Team& team, std::span<const InputFile> inputs,
                                         const Viewer& own, std::span<PinnedContent> contents) {
  constexpr std::uint64_t least_read_bytes = 1 << 20;
  auto epoch = begin_epoch<BlockDigest>(team, [&](const BlockDigest& digest, relay::Rank) {
    contents[digest.input].digests[digest.block] = digest.value;
  });
  std::vector<std::uint64_t> parts(inputs.size());
  std::vector<char> room;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const std::uint64_t block_bytes = contents[index].block_bytes;
    const std::uint64_t blocks = contents[index].digests.size();
    // The turn spreads small files over the viewers.
    const std::uint64_t turn = (own.place + index) % own.viewers;
    const std::uint64_t end = blocks * (turn + 1) / own.viewers;
    std::uint64_t block = blocks * turn / own.viewers;
    if (block == end) continue;
    const File file = inputs[index].open();
    while (block < end) {
      room.resize(std::min(std::max(least_read_bytes, block_bytes), (end - block) * block_bytes));
      std::span<const char> rest{room.data(), file.read_at(block * block_bytes, room)};
      if (rest.empty()) throw_changed(file.name());
      for (; !rest.empty(); ++block) {
        const auto bytes = rest.first(std::min<std::size_t>(block_bytes, rest.size()));
        rest = rest.subspan(bytes.size());
        const BlockDigest digest{index, block, digest_of_block(bytes)};
        parts[index] += term_of(block, digest.value);
        if (own.first != lead) continue;
        for (relay::Rank rank = 0; rank < team.size(); ++rank) epoch.send(rank, digest);
      }
      epoch.poll();
    }
  }
  epoch.finish();
  return parts;
}

/// Only the lead has the `viewers`, and gets the digest of all the content.
std::uint64_t compare_digests(Team& team, std::span<const InputFile> inputs,
                              std::span<const Viewer> viewers,
                              std::span<const std::uint64_t> own_parts, bool may_repeat) {
  // By the first rank that sees a copy, and then by input.
  std::map<relay::Rank, std::vector<std::uint64_t>> digests;
  for (const Viewer& viewer : viewers) digests[viewer.first].resize(inputs.size());
  auto epoch = begin_epoch<Digest>(team, [&](const Digest& digest, relay::Rank from) {
    digests[viewers[from].first][digest.input] += digest.value;
  });
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (own_parts[index] != 0) epoch.send(lead, {index, own_parts[index]});
  }
  epoch.finish();

  std::uint64_t whole = 0;
  for (const auto& [rank, by_input] : digests) {
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      if (by_input[index] != digests.at(lead)[index])
        throw_difference(team, inputs[index], lead, rank);
      if (rank == lead) whole = hash_of(whole + by_input[index]);
    }
  }
  if (team.is_lead() && !may_repeat) refuse_same_bytes(inputs, digests.at(lead));
  return whole;
}

}  // namespace

std::uint64_t pin_content(Team& team, std::span<InputFile> inputs, bool may_repeat,
                          std::span<const relay::Rank> left_out) {
  compare_fingerprints(team, inputs);
  const std::vector<Viewer> viewers = find_viewers(team, inputs);
  const Viewer own = scatter(team, viewers);
  if (!left_out.empty() && own.viewers < team.size()) {
    throw std::runtime_error(fmt::format(
        "the job has started without some hosts, such as that of launch rank {}, and each host has "
        "input of its own, so theirs might go uncounted. Put the input on a shared file system, or "
        "launch only the good hosts",
        left_out.front()));
  }

  team.move_to(Step::indexing);
  const std::uint64_t block_bytes = choose_block_bytes(inputs);
  std::vector<PinnedContent> contents;
  for (const InputFile& input : inputs) {
    const std::uint64_t blocks = (input.bytes + block_bytes - 1) / block_bytes;
    contents.push_back({input.content->version, block_bytes, std::vector<std::uint64_t>(blocks)});
  }
  const std::vector<std::uint64_t> own_parts = digest_blocks(team, inputs, own, contents);
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    inputs[index].content = std::make_shared<PinnedContent>(std::move(contents[index]));
  }
  const std::uint64_t whole =
      broadcast(team, compare_digests(team, inputs, viewers, own_parts, may_repeat));
  if (!may_repeat) refuse_same_text(team, inputs);
  return whole;
}

}  // namespace kmer
