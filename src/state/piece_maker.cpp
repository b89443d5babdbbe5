#include "state/piece_maker.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "os/broken_invariant.hpp"

namespace relay::state {
namespace {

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

}  // namespace

Fingerprint fingerprint_of(const detail::KeptPart& part) {
  return {part.entries(), part.is_digest_exact ? part.digest() : 0};
}

/// The list of a commit's pieces, while it is drawn up container by container.
class PieceMaker::Draft {
 public:
  Draft(HeldCommit& commit, const HeldCommit* last) : commit_(commit), last_(last) {}

  /// Null unless it has any of that container.
  const Piece* last_of(std::size_t container) const {
    const std::vector<Piece>& pieces = commit_.manifest.pieces;
    return !pieces.empty() && pieces.back().container == container ? &pieces.back() : nullptr;
  }

  /// Of the last commit's pieces. Those of slices stay so only if the phase goes on.
  void share(const PieceRange& range, bool goes_on) {
    for (std::size_t old = range.first; old < range.end(); ++old) {
      if (!new_by_old_.emplace(old, commit_.manifest.pieces.size()).second) continue;
      Piece& shared = commit_.manifest.pieces.emplace_back(last_->manifest.pieces[old]);
      if (!goes_on) shared.is_of_slices = 0;
      commit_.plain_bytes.push_back(last_->plain_bytes[old]);
    }
  }

  void add(Piece piece, std::uint64_t own_plain_bytes, std::uint64_t plain_bytes_of_container,
           std::vector<Bytes> shards) {
    piece.serial = commit_.manifest.serial;
    piece.first_place = commit_.manifest.pieces.size();
    added_.push_back({piece.first_place, plain_bytes_of_container, std::move(shards)});
    commit_.manifest.pieces.push_back(piece);
    commit_.plain_bytes.push_back(own_plain_bytes);
  }

  void carry(std::vector<CarriedPiece> chain) {
    for (auto& [piece, shards] : chain) {
      std::uint64_t own_bytes = 0;
      for (const Bytes& shard : shards) own_bytes += shard.size();
      add(piece, own_bytes, std::max(chain.front().piece.plain_bytes, piece.plain_bytes),
          std::move(shards));
    }
  }

  std::vector<NewPiece> finish() && {
    if (last_ != nullptr) share_pieces(commit_, *last_, new_by_old_);
    return std::move(added_);
  }

 private:
  HeldCommit& commit_;
  const HeldCommit* last_;
  std::map<std::size_t, std::size_t> new_by_old_;
  std::vector<NewPiece> added_;
};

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
  const Handling& handling = handlings_[container];
  if (!handling.saves_part) return {};
  Findings found{.own = {.plain_bytes = part.plain_bytes(), .contents = fingerprint_of(part)}};
  if (last == nullptr || notes_[container].is_chain_disowned) return found;
  const PieceRange all = chain_of(last->manifest.pieces, container, Stage::with_slices);
  const auto pieces = std::span{last->manifest.pieces}.subspan(all.first, all.count);
  found.kept = {all.first,
                handling.keeps_start ? pieces_to_keep_for_slices(pieces) : pieces_to_keep(pieces)};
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
                                        const HeldCommit* last, std::span<std::uint64_t> riders) {
  notes_.resize(parts.size());
  if (std::exchange(is_known_to_be_empty_, false)) {
    std::ranges::fill(riders, 0);
    return {};
  }
  std::vector<Findings> by_container;
  std::vector<Survey> surveys;
  for (const detail::KeptPart* const part : parts) {
    by_container.push_back(look_at(*part, by_container.size(), last));
    surveys.push_back(by_container.back().own);
  }
  static_assert(std::has_unique_object_representations_v<Survey>);
  for (const std::uint64_t rider : riders) surveys.push_back({.processes = rider});
  exchange.add_up_words(std::as_writable_bytes(std::span{surveys}));
  std::ranges::transform(std::span{surveys}.last(riders.size()), riders.begin(),
                         &Survey::processes);

  Draft draft{commit, last};
  for (std::size_t container = 0; container < parts.size(); ++container) {
    Handling& handling = handlings_[container];
    if (!handling.carried.empty()) {
      draft.carry(std::move(handling.carried));
      disown_chain(container);
    } else if (handling.keeps_start && last != nullptr) {
      draft.share(chain_of(last->manifest.pieces, container, Stage::start_of_phase), true);
    }
    if (!handling.saves_part) continue;
    add_part(draft, container, std::move(by_container[container]), surveys[container]);
    notes_[container].updates_sent = parts[container]->updates_sent();
  }
  handlings_.clear();
  return std::move(draft).finish();
}

void PieceMaker::add_part(Draft& draft, std::size_t container, Findings found, const Survey& job) {
  const bool keeps_start = handlings_[container].keeps_start;
  Addition addition = choose_addition(job, found.kept.count);
  // Or what it had at the start would stand for it.
  if (addition == Addition::emptiness &&
      (draft.last_of(container) != nullptr || handlings_[container].is_new_in_phase))
    addition = Addition::whole;
  if (addition == Addition::whole || addition == Addition::emptiness) {
    found = {.own = found.own};
    notes_[container] = {};
  }
  draft.share(found.kept, keeps_start);
  if (addition == Addition::nothing && !draft.last_of(container)->contents.matches(job.contents)) {
    throw Error(broken_invariant("a commit saves all that has changed", "container ", container,
                                 " is not what the last commit has, but no change was found"));
  }
  if (addition == Addition::nothing || addition == Addition::emptiness) return;
  const auto size =
      addition == Addition::whole ? &Survey::plain_bytes : &Survey::changed_plain_bytes;
  draft.add({.container = container,
             .depth = found.kept.count,
             .plain_bytes = job.*size,
             .contents = job.contents,
             .is_of_slices = keeps_start ? 1U : 0U},
            found.own.*size, job.plain_bytes, std::move(found.changes));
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
  const PieceRange all = chain_of(last.manifest.pieces, container, Stage::with_slices);
  if (all.count == 0) return part.plain_bytes() == 0;
  const std::vector<std::string_view> shards = own_shards(last, all);
  std::vector<Bytes> changes(1);
  return part.save_changes(chain_for(part, container, shards), changes).has_value();
}

}  // namespace relay::state
