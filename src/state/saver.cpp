#include "state/saver.hpp"

#include <limits>
#include <utility>

#include "os/text.hpp"
#include "state/placement.hpp"

namespace relay::state {
namespace {

/// Each process shows the next its manifest, so any that differs is found.
constexpr std::uint64_t comparison_tag = std::numeric_limits<std::uint64_t>::max();
/// Members are sent in batches of about this size, while the next are still to be packed.
constexpr std::size_t batch_bytes = std::size_t{2} << 20;
/// Parity pays for the changes to a large part once they are this share of large_part_bytes.
constexpr std::size_t least_coded_changes = 64;

/// What the commits may take without the new parity: as much as a plain one, with the least parity.
std::size_t room_for(const HeldCommit& commit) {
  std::size_t bytes = 0;
  for (std::size_t piece = 0; piece < commit.manifest.pieces.size(); ++piece) {
    if (commit.manifest.pieces[piece].depth == 0) bytes += commit.plain_bytes[piece];
  }
  return bytes + bytes / 5;
}

}  // namespace

Saver::Saver(const Job& job, Store& store, Exchange& exchange)
    : job_(job), store_(store), exchange_(exchange) {
  const int copies = copies_in(store.options);
  const FailureDomains domains = choose_domains(sites_of(job), copies);
  holders_by_shard_ = place_copies(domains.wide, job.rank(), copies, domains.narrow);
  places_ = place_stripes(domains.wide, job.rank(), copies);
  store.partners = {};
}

HeldCommit& Saver::save(HeldCommit started, Parts parts, const HeldCommit* last,
                        const std::function<void()>& free_older) {
  std::vector<std::size_t> copied;
  std::vector<std::size_t> coded;
  for (NewPiece& added : pieces_.agree(exchange_, started, parts, last)) {
    const bool has_parity = is_coded(started.manifest, added);
    (has_parity ? coded : copied).push_back(added.piece);
    if (!has_parity || !added.changes.empty()) add_own_shards(started, parts, added);
  }
  has_made_parity_ = !coded.empty() || has_made_parity_;
  const std::uint64_t serial = started.manifest.serial;
  HeldCommit& commit = store_.commits.insert_or_assign(serial, std::move(started)).first->second;

  ParityExchange parity{exchange_, store_.spares, commit, places_, coded};
  begin_epoch(commit, parity);
  send_copies(commit, copied);
  const std::vector<ShardId> dropped = send_members(parity, commit, parts, coded);
  parity.finish_rows();

  const auto pack_again = [&] {
    for (const ShardId id : dropped) {
      pack(commit, parts, id);
      keep_packed(commit, id);
    }
    store_.spares.give(std::exchange(packed_, {}));
  };
  // Whoever passes this frees the older commit. So whoever reaches it keeps the new one.
  try {
    exchange_.finish();
  } catch (...) {
    pack_again();
    throw;
  }
  if (!dropped.empty()) free_older();
  pack_again();
  pieces_.seal(parts);
  store_.partners = partners_in(commit);
  return commit;
}

bool Saver::is_coded(const Manifest& manifest, const NewPiece& added) const {
  const std::size_t large_bytes = store_.options.large_part_bytes;
  return !places_.seats.empty() && added.plain_bytes_of_container / manifest.ranks >= large_bytes &&
         manifest.pieces[added.piece].plain_bytes / manifest.ranks >=
             large_bytes / least_coded_changes;
}

std::string_view Saver::pack(const HeldCommit& commit, Parts parts, ShardId id) {
  const std::size_t plain_bytes = commit.plain_bytes[commit.manifest.piece_of(id)];
  if (packed_.capacity() < plain_bytes / shards_per_part) {
    store_.spares.give(std::exchange(packed_, store_.spares.take(plain_bytes / shards_per_part)));
  }
  packed_.clear();
  parts[commit.manifest.container_of(id)]->save(id % shards_per_part, shards_per_part, packed_);
  return packed_;
}

std::string_view Saver::keep_packed(HeldCommit& commit, ShardId id) {
  Bytes shard;
  if (packed_.size() >= packed_.capacity() / 4 * 3) {
    shard.swap(packed_);
  } else {
    shard = store_.spares.take(packed_.size());
    shard.assign(packed_);
  }
  return commit.shards.emplace(id, FrozenBytes{std::move(shard)}).first->second.view();
}

void Saver::add_own_shards(HeldCommit& commit, Parts parts, NewPiece& added) {
  const ShardId first = commit.manifest.first_shard(commit.origin, added.piece);
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    if (added.changes.empty()) {
      pack(commit, parts, first + shard);
      keep_packed(commit, first + shard);
    } else {
      // A copy has no room to spare.
      commit.shards.emplace(first + shard, FrozenBytes{added.changes[shard]});
      Bytes{}.swap(added.changes[shard]);
    }
  }
}

void Saver::begin_epoch(HeldCommit& commit, ParityExchange& parity) {
  const Bytes manifest = detail::encode(commit.manifest);
  const auto receive = [&commit, &parity, manifest](Rank from, std::uint64_t tag, Bytes bytes) {
    if (tag == comparison_tag) {
      if (bytes == manifest) return;
      throw MisuseError(concat("its State differs from that of rank ", from,
                               ". All processes must keep the same containers, and equal values"));
    }
    if ((tag & ParityExchange::flag) != 0) return parity.receive(from, tag, std::move(bytes));
    commit.shards.emplace(tag, FrozenBytes{std::move(bytes)});
  };
  exchange_.begin(Exchange::large_cell_bytes, receive);
  exchange_.send({(commit.origin + 1) % commit.manifest.ranks, comparison_tag, manifest});
}

void Saver::send_copies(const HeldCommit& commit, std::span<const std::size_t> pieces) {
  std::vector<Message> messages;
  for (const std::size_t piece : pieces) {
    const ShardId first = commit.manifest.first_shard(commit.origin, piece);
    for (ShardId id = first; id < first + shards_per_part; ++id) {
      for (const Rank holder : holders_by_shard_[id - first])
        messages.push_back({holder, id, commit.shards.at(id).view()});
    }
  }
  exchange_.send_sparse(messages);
}

std::vector<ShardId> Saver::send_members(ParityExchange& parity, HeldCommit& commit, Parts parts,
                                         std::span<const std::size_t> pieces) {
  const std::size_t room = room_for(commit);
  std::size_t held_bytes = store_.bytes_of_commits();
  std::vector<ShardId> dropped;
  std::vector<ParityExchange::Member> batch;
  std::size_t batched_bytes = 0;
  for (const std::size_t piece : pieces) {
    const ShardId first = commit.manifest.first_shard(commit.origin, piece);
    for (ShardId id = first; id < first + shards_per_part; ++id) {
      const bool is_held = commit.shards.contains(id);
      std::string_view shard = is_held ? commit.shards.at(id).view() : pack(commit, parts, id);
      const bool is_dropped = !is_held && (held_bytes += shard.size()) > room;
      if (is_dropped) dropped.push_back(id);
      if (!is_held && !is_dropped) shard = keep_packed(commit, id);
      batch.push_back({id, shard});
      batched_bytes += shard.size();
      if (!is_dropped && batched_bytes < batch_bytes) continue;
      parity.send(std::exchange(batch, {}));
      batched_bytes = 0;
    }
  }
  parity.send(batch);
  return dropped;
}

RankSet Saver::partners_in(const HeldCommit& commit) const {
  RankSet partners;
  for (const std::vector<Rank>& holders : holders_by_shard_) {
    for (const Rank holder : holders) partners.insert(holder);
  }
  if (has_made_parity_) {
    for (const StripeSeat& seat : places_.seats) {
      for (const Rank holder : seat.holders) partners.insert(holder);
    }
  }
  for (const auto& [id, shard] : commit.shards) partners.insert(commit.manifest.origin_of(id));
  for (const auto& [id, parity] : commit.parities) {
    for (const Stripe::Member& member : parity.stripe.members)
      partners.insert(commit.manifest.origin_of(member.shard));
  }
  return partners;
}

}  // namespace relay::state
