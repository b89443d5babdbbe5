#include "state/piece_maker.hpp"

#include <cstring>
#include <map>
#include <utility>

namespace relay::state {
namespace {

/// Some of the manifest's pieces, which follow each other.
struct PieceRange {
  std::size_t first = 0;
  std::size_t count = 0;
};

PieceRange chain_of(const Manifest& manifest, std::size_t container) {
  const auto chain = std::ranges::equal_range(manifest.pieces, container, {}, &Piece::container);
  return {static_cast<std::size_t>(chain.begin() - manifest.pieces.begin()), chain.size()};
}

std::vector<std::string_view> own_shards(const HeldCommit& commit, const PieceRange& pieces) {
  std::vector<std::string_view> shards;
  const ShardId first = commit.manifest.first_shard(commit.origin, pieces.first);
  for (ShardId id = first; id < first + pieces.count * shards_per_part; ++id) {
    shards.push_back(commit.shards.at(id).view());
  }
  return shards;
}

/// What this process has found in one container.
struct Findings {
  PieceRange kept;
  Survey own;
  std::vector<Bytes> changes;
};

Findings look_at(const detail::KeptPart& part, std::size_t container, const HeldCommit* last) {
  Findings found{.own = {.plain_bytes = part.plain_bytes()}};
  if (last == nullptr) return found;
  PieceRange& kept = found.kept = chain_of(last->manifest, container);
  kept.count = pieces_to_keep(std::span{last->manifest.pieces}.subspan(kept.first, kept.count));
  if (kept.count == 0) return found;

  Survey& own = found.own;
  const std::vector<std::string_view> shards = own_shards(*last, kept);
  own.first_plain_bytes = last->plain_bytes[kept.first];
  for (std::size_t shard = 0; shard < shards_per_part; ++shard)
    own.first_stored_bytes += shards[shard].size();
  for (std::size_t piece = kept.first; piece < kept.first + kept.count; ++piece)
    own.kept_plain_bytes += last->plain_bytes[piece];

  std::optional<std::uint64_t> changed;
  if (const auto most = most_changed_bytes(own); most && part.save_changes) {
    found.changes.resize(shards_per_part);
    changed = part.save_changes({shards, *most, hopeless_share(own, *most)}, found.changes);
  }
  if (!changed) found.changes.clear();
  own.changed_plain_bytes = changed.value_or(0);
  own.given_up = changed ? 0 : 1;
  return found;
}

std::vector<Survey> sum_over_job(Exchange& exchange, std::span<const Findings> by_container) {
  std::vector<Survey> surveys;
  for (const Findings& found : by_container) surveys.push_back(found.own);
  static_assert(std::has_unique_object_representations_v<Survey>);
  exchange.add_up_words(std::as_writable_bytes(std::span{surveys}));
  return surveys;
}

/// `new_by_old` says which of the last commit's pieces this one has, and where.
void share_pieces(HeldCommit& commit, const HeldCommit& last,
                  const std::map<std::size_t, std::size_t>& new_by_old) {
  const auto is_shared = [&](ShardId id) {
    return new_by_old.contains(last.manifest.piece_of(id));
  };
  const auto renumbered = [&](ShardId id) {
    const std::size_t piece = new_by_old.at(last.manifest.piece_of(id));
    return commit.manifest.first_shard(last.manifest.origin_of(id), piece) + id % shards_per_part;
  };
  for (const auto& [id, shard] : last.shards) {
    if (is_shared(id)) commit.shards.emplace(renumbered(id), shard);
  }
  for (const auto& [id, held] : last.parities) {
    if (!is_shared(id.shard)) continue;
    Parity parity = held;
    parity.stripe.name = renumbered(id.shard);
    for (Stripe::Member& member : parity.stripe.members) member.shard = renumbered(member.shard);
    commit.parities.emplace(BlockId{renumbered(id.shard), id.row}, std::move(parity));
  }
}

}  // namespace

std::vector<NewPiece> agree_on_pieces(Exchange& exchange, HeldCommit& commit, Parts parts,
                                      const HeldCommit* last) {
  std::vector<Findings> by_container;
  for (const detail::KeptPart* const part : parts)
    by_container.push_back(look_at(*part, by_container.size(), last));
  const std::vector<Survey> surveys = sum_over_job(exchange, by_container);

  std::vector<Piece>& pieces = commit.manifest.pieces;
  std::vector<NewPiece> added;
  std::map<std::size_t, std::size_t> new_by_old;
  for (std::size_t container = 0; container < parts.size(); ++container) {
    auto& [kept, own, changes] = by_container[container];
    const Survey& job = surveys[container];
    const Addition addition = choose_addition(job, kept.count);
    if (addition == Addition::whole || addition == Addition::emptiness) kept.count = 0;
    for (std::size_t old = kept.first; old < kept.first + kept.count; ++old) {
      new_by_old[old] = pieces.size();
      pieces.push_back(last->manifest.pieces[old]);
      commit.plain_bytes.push_back(last->plain_bytes[old]);
    }
    if (addition == Addition::nothing || addition == Addition::emptiness) continue;

    const bool is_whole = addition == Addition::whole;
    const auto size = is_whole ? &Survey::plain_bytes : &Survey::changed_plain_bytes;
    if (is_whole) changes.clear();
    added.push_back({pieces.size(), job.plain_bytes, std::move(changes)});
    pieces.push_back({container, kept.count, commit.manifest.serial, job.*size});
    commit.plain_bytes.push_back(own.*size);
  }
  if (last != nullptr) share_pieces(commit, *last, new_by_old);
  return added;
}

bool is_as_in(const HeldCommit& commit, std::size_t container, const detail::KeptPart& part) {
  const PieceRange chain = chain_of(commit.manifest, container);
  if (chain.count == 0) return part.plain_bytes() == 0;
  std::vector<Bytes> changes(1);
  return part.save_changes({.shards = own_shards(commit, chain)}, changes).has_value();
}

}  // namespace relay::state
