#include "state/piece_maker.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

namespace relay::state {
namespace {

/// Some of the manifest's pieces, which follow each other.
struct PieceRange {
  std::size_t first = 0;
  std::size_t count = 0;
};

PieceRange chain_of(const Manifest& manifest, std::size_t container) {
  const std::vector<Piece>& pieces = manifest.pieces;
  const auto first = std::ranges::lower_bound(pieces, container, {}, &Piece::container);
  const auto end = std::ranges::upper_bound(pieces, container, {}, &Piece::container);
  return {static_cast<std::size_t>(first - pieces.begin()), static_cast<std::size_t>(end - first)};
}

std::vector<std::string_view> own_shards(const HeldCommit& commit, const PieceRange& pieces) {
  std::vector<std::string_view> shards;
  const ShardId first = commit.manifest.first_shard(commit.origin, pieces.first);
  for (ShardId id = first; id < first + pieces.count * shards_per_part; ++id) {
    shards.push_back(commit.shards.at(id).view());
  }
  return shards;
}

std::uint64_t own_plain_bytes(const HeldCommit& commit, const PieceRange& pieces) {
  const auto sizes = std::span{commit.plain_bytes}.subspan(pieces.first, pieces.count);
  return std::reduce(sizes.begin(), sizes.end());
}

/// They must fit into what the code has saved, beside the longest chain, or be next to nothing.
bool is_there_room_for_hints(const Survey& own, std::uint64_t entries) {
  const std::uint64_t bytes = entries * sizeof(std::uint16_t);
  return own.first_stored_bytes * 3 / 2 + bytes <= own.first_plain_bytes ||
         bytes <= own.first_plain_bytes / 32;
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
  for (const auto& [id, stripe] : last.stripe_of) {
    if (is_shared(id)) commit.stripe_of.emplace(renumbered(id), renumbered(stripe));
  }
  for (const auto& [id, held] : last.parities) {
    if (!is_shared(id.shard)) continue;
    Parity parity = held;
    parity.stripe.name = renumbered(id.shard);
    for (Stripe::Member& member : parity.stripe.members) member.shard = renumbered(member.shard);
    commit.parities.emplace(BlockId{renumbered(id.shard), id.row}, std::move(parity));
  }
}

void add_carried(HeldCommit& commit, std::size_t container, std::vector<CarriedPiece> chain,
                 std::vector<NewPiece>& added) {
  std::vector<Piece>& pieces = commit.manifest.pieces;
  for (std::size_t depth = 0; depth < chain.size(); ++depth) {
    std::uint64_t& own_bytes = commit.plain_bytes.emplace_back();
    for (const Bytes& shard : chain[depth].shards) own_bytes += shard.size();
    added.push_back({pieces.size(), chain.front().plain_bytes, std::move(chain[depth].shards)});
    pieces.push_back({container, depth, commit.manifest.serial, chain[depth].plain_bytes});
  }
}

}  // namespace

/// In one container of this process.
struct PieceMaker::Findings {
  PieceRange kept;
  Survey own;
  std::vector<Bytes> changes;
};

detail::Chain PieceMaker::chain_for(const detail::KeptPart& part, std::size_t container,
                                    std::span<const std::string_view> shards) {
  Notes& notes = notes_[container];
  return {.shards = shards,
          .hints = notes.may_have_hints ? &notes.hints : nullptr,
          .has_last_seal = notes.seal == part.seals};
}

PieceMaker::Findings PieceMaker::look_at(const detail::KeptPart& part, std::size_t container,
                                         const HeldCommit* last) {
  Findings found{.own = {.plain_bytes = part.plain_bytes()}};
  if (last == nullptr || notes_[container].is_chain_disowned) return found;
  const PieceRange all = chain_of(last->manifest, container);
  found.kept = {all.first,
                pieces_to_keep(std::span{last->manifest.pieces}.subspan(all.first, all.count))};
  if (found.kept.count == 0) return found;

  Survey& own = found.own;
  const std::vector<std::string_view> shards = own_shards(*last, all);
  own.kept_plain_bytes = own_plain_bytes(*last, found.kept);
  own.first_plain_bytes = last->plain_bytes[all.first];
  for (std::size_t shard = 0; shard < shards_per_part; ++shard)
    own.first_stored_bytes += shards[shard].size();

  std::optional<std::uint64_t> changed;
  Activity& activity = notes_[container].activity;
  const std::uint64_t sent = part.updates_sent() - notes_[container].updates_sent;
  const auto most = most_changed_bytes(own, likely_changed_bytes(activity, sent));
  if (most && part.save_changes) {
    notes_[container].may_have_hints = is_there_room_for_hints(own, last->entries[container]);
    const std::size_t kept_shards = found.kept.count * shards_per_part;
    detail::Chain chain = chain_for(part, container, std::span{shards}.first(kept_shards));
    chain.most_bytes = *most;
    chain.hopeless_share = hopeless_share(own, *most);
    chain.replaced = std::span{shards}.subspan(kept_shards);
    chain.replaced_plain_bytes = own_plain_bytes(*last, all) - own.kept_plain_bytes;
    found.changes.resize(shards_per_part);
    changed = part.save_changes(chain, found.changes);
  }
  if (!changed) found.changes.clear();
  own.changed_plain_bytes = changed.value_or(0);
  own.given_up = changed ? 0 : 1;
  activity = {sent, found.kept.count == all.count ? own.changed_plain_bytes : 0};
  return found;
}

std::vector<NewPiece> PieceMaker::agree(Exchange& exchange, HeldCommit& commit, Parts parts,
                                        const HeldCommit* last, std::uint64_t& rider) {
  notes_.resize(parts.size());
  if (std::exchange(is_known_to_be_empty_, false)) {
    rider = 0;
    return {};
  }
  std::vector<Findings> by_container;
  std::vector<Survey> surveys;
  for (const detail::KeptPart* const part : parts) {
    by_container.push_back(look_at(*part, by_container.size(), last));
    surveys.push_back(by_container.back().own);
  }
  static_assert(std::has_unique_object_representations_v<Survey>);
  surveys.push_back({.processes = rider});
  exchange.add_up_words(std::as_writable_bytes(std::span{surveys}));
  rider = surveys.back().processes;

  std::vector<Piece>& pieces = commit.manifest.pieces;
  std::vector<NewPiece> added;
  std::map<std::size_t, std::size_t> new_by_old;
  for (std::size_t container = 0; container < parts.size(); ++container) {
    auto& [kept, own, changes] = by_container[container];
    const Survey& job = surveys[container];
    const Addition addition = choose_addition(job, kept.count);
    if (addition == Addition::whole || addition == Addition::emptiness) {
      kept.count = 0;
      notes_[container] = {};
    }
    notes_[container].updates_sent = parts[container]->updates_sent();
    for (std::size_t old = kept.first; old < kept.first + kept.count; ++old) {
      new_by_old[old] = pieces.size();
      pieces.push_back(last->manifest.pieces[old]);
      commit.plain_bytes.push_back(last->plain_bytes[old]);
    }
    if (auto carried = carried_.extract(container)) {
      add_carried(commit, container, std::move(carried.mapped()), added);
      disown_chain(container);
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

void PieceMaker::disown_chain(std::size_t container) {
  notes_.resize(std::max(notes_.size(), container + 1));
  notes_[container].is_chain_disowned = true;
}

void PieceMaker::seal(Parts parts) {
  for (std::size_t container = 0; container < parts.size(); ++container) {
    if (!parts[container]->save_changes) continue;
    parts[container]->seal();
    notes_[container].seal = ++parts[container]->seals;
  }
}

bool PieceMaker::is_as_in(const HeldCommit& last, std::size_t container,
                          const detail::KeptPart& part) {
  const PieceRange all = chain_of(last.manifest, container);
  if (all.count == 0) return part.plain_bytes() == 0;
  const std::vector<std::string_view> shards = own_shards(last, all);
  std::vector<Bytes> changes(1);
  return part.save_changes(chain_for(part, container, shards), changes).has_value();
}

}  // namespace relay::state
