#include "input/copies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>
#include <vector>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "input/repeats.hpp"

namespace kmer {
namespace {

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

/// Those who see the copy that counts tell its readers the digests of its blocks. Returns this
/// process's part of each file's digest.
std::vector<std::uint64_t> digest_blocks(Team& team, std::span<const InputFile> inputs,
                                         const Holders& holders,
                                         std::span<PinnedContent> contents) {
  const std::vector<relay::Rank> viewers = holders.ranks_of(holders.view_by_rank[team.rank()]);
  const std::uint64_t place = std::ranges::find(viewers, team.rank()) - viewers.begin();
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
    const std::uint64_t turn = (place + index) % viewers.size();
    const std::uint64_t end = blocks * (turn + 1) / viewers.size();
    std::uint64_t block = blocks * turn / viewers.size();
    if (block == end || !inputs[index].is_here()) continue;
    const Holders::Source& source = holders.source_by_input[index];
    std::vector<relay::Rank> readers;
    if (source.view == viewers.front()) readers = holders.readers_of(source);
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
        for (const relay::Rank rank : readers) epoch.send(rank, digest);
      }
      epoch.poll();
    }
  }
  epoch.finish();
  return parts;
}

struct Copy {
  std::uint64_t input = 0;
  std::int64_t view = 0;
};

struct Comparison {
  /// By input.
  std::vector<std::uint64_t> digests;
  /// Those that differ from what the job first saw. If there are any, the digests don't count.
  std::vector<Copy> stale;
};

/// Only the lead gets it. `first` are those of FirstContent.
Comparison compare_digests(Team& team, std::span<const InputFile> inputs, const Holders& holders,
                           std::span<const std::uint64_t> own_parts,
                           std::span<const std::uint64_t> first) {
  // By input, and then by view.
  std::vector<std::map<relay::Rank, std::uint64_t>> digests(inputs.size());
  auto epoch = begin_epoch<Digest>(team, [&](const Digest& digest, relay::Rank from) {
    digests[digest.input][holders.view_by_rank[from]] += digest.value;
  });
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (own_parts[index] != 0) epoch.send(lead, {index, own_parts[index]});
  }
  epoch.finish();

  Comparison found;
  for (std::size_t index = 0; index < inputs.size() && team.is_lead(); ++index) {
    const relay::Rank source = holders.source_by_input[index].view;
    found.digests.push_back(first.empty() ? digests[index][source] : first[index]);
    std::size_t good_copies = digests[index].size();
    for (const auto& [view, digest] : digests[index]) {
      if (digest == found.digests.back()) continue;
      if (first.empty()) throw_difference(team, inputs[index], source, view);
      if (--good_copies == 0) throw_changed(inputs[index].path, team.job().host_of(view));
      found.stale.push_back({index, view});
    }
  }
  return found;
}

}  // namespace

std::optional<std::uint64_t> pin_content(Team& team, std::span<InputFile> inputs,
                                         const Holders& holders, bool may_repeat,
                                         std::span<const relay::Rank> left_out,
                                         FirstContent& first) {
  if (!left_out.empty() && holders.ranks_of(lead).size() < holders.view_by_rank.size()) {
    throw std::runtime_error(fmt::format(
        "the job has started without some hosts, such as that of launch rank {}, and each host has "
        "input of its own, so theirs might go uncounted. Put the input on a shared file system, or "
        "launch only the good hosts",
        left_out.front()));
  }

  team.move_to(Step::indexing);
  std::uint64_t all_bytes = 0;
  for (const InputFile& input : inputs) all_bytes += input.bytes;
  const std::uint64_t block_bytes = choose_block_bytes(all_bytes);
  std::vector<PinnedContent> contents;
  for (const InputFile& input : inputs) {
    const std::uint64_t blocks = (input.bytes + block_bytes - 1) / block_bytes;
    contents.push_back({input.is_here() ? input.content->version : FileVersion{}, block_bytes,
                        std::vector<std::uint64_t>(blocks)});
  }
  const std::vector<std::uint64_t> own_parts = digest_blocks(team, inputs, holders, contents);
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (!inputs[index].is_here()) continue;
    inputs[index].content = std::make_shared<PinnedContent>(std::move(contents[index]));
  }
  const Comparison found = compare_digests(team, inputs, holders, own_parts, first.digests);
  if (const std::vector<Copy> stale = broadcast(team, found.stale); !stale.empty()) {
    for (const Copy& copy : stale) {
      if (copy.view == holders.view_by_rank[team.rank()]) inputs[copy.input].disown();
    }
    return std::nullopt;
  }
  if (team.is_lead() && !may_repeat) refuse_same_bytes(inputs, found.digests);
  first.digests = broadcast(team, found.digests);
  std::uint64_t whole = 0;
  for (const std::uint64_t digest : first.digests) whole = hash_of(whole + digest);
  return whole;
}

}  // namespace kmer
