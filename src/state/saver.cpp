#include "state/saver.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <limits>
#include <utility>

#include "bootstrap/late_files.hpp"
#include "os/text.hpp"
#include "relay/updates/key.hpp"
#include "state/same_files.hpp"
#include "state/step_times.hpp"
#include "state/tolerance.hpp"

namespace relay::state {
namespace {

/// Each process shows the next its manifest, so any that differs is found.
constexpr std::uint64_t comparison_tag = std::numeric_limits<std::uint64_t>::max();
/// Members are sent in batches of about this size, while the next are still to be packed.
constexpr std::size_t batch_bytes = std::size_t{2} << 20;
/// Parity pays for the changes to a large part once they are this share of large_part_bytes.
constexpr std::size_t least_coded_changes = 64;
constexpr std::chrono::milliseconds least_logged_time{500};
/// A shard of this size keeps its spare room, since a copy would raise the process's peak by more
/// than that costs. One very long list makes such a shard.
constexpr std::size_t least_uncopied_bytes = std::size_t{32} << 20;

Bytes take_whole(Bytes& shard) {
  detail::discard_huge_pages(shard.data() + shard.size() + 1, shard.capacity() - shard.size());
  return std::exchange(shard, {});
}

/// What the commits may take without the new parity: as much as a plain one, with the least parity.
std::size_t room_for(const HeldCommit& commit) {
  std::size_t bytes = 0;
  for (std::size_t piece = 0; piece < commit.manifest.pieces.size(); ++piece) {
    if (commit.manifest.pieces[piece].depth == 0) bytes += commit.plain_bytes[piece];
  }
  return bytes + bytes / 5;
}

/// What the first epoch of a commit adds up, beside the containers' figures.
enum Rider : std::size_t {
  leaves,
  has_more_files,
  hash_of_call,
  is_amid_resumable_call,
  rider_count
};
using Riders = std::array<std::uint64_t, rider_count>;

Riders riders_of(const Manifest& manifest, bool is_leaving) {
  const CallRecord& call = manifest.call;
  Riders own{};
  own[leaves] = is_leaving ? 1 : 0;
  own[has_more_files] = bootstrap::has_uncompared_files() ? 1 : 0;
  own[hash_of_call] = detail::hash_key(call.end) + (call.is_resumable ? 1 : 0);
  own[is_amid_resumable_call] = call.is_resumable && call.end > manifest.phases ? 1 : 0;
  return own;
}

/// Processes that are to leave early may have given their calls another end.
void agree_on_call(Manifest& manifest, const Riders& own, const Riders& sums) {
  CallRecord& call = manifest.call;
  if (sums[hash_of_call] == own[hash_of_call] * static_cast<std::uint64_t>(manifest.ranks)) return;
  call.is_resumable = sums[is_amid_resumable_call] > 0;
  call.end = call.is_resumable ? manifest.phases + 1 : 0;
}

}  // namespace

Saver::Saver(const Job& job, Store& store, Exchange& exchange)
    : job_(job),
      store_(store),
      exchange_(exchange),
      places_(place_commit(sites_of(job), job.rank(), copies_in(store.options), {})) {
  store.partners = {};
}

HeldCommit& Saver::save(HeldCommit started, Parts parts, const HeldCommit* last,
                        const std::function<void()>& free_older, bool is_leaving) {
  const Time began = Clock::now();
  StepTimes times;
  const Riders own = riders_of(started.manifest, is_leaving);
  Riders sums = own;
  std::vector<NewPiece> new_pieces = pieces_.agree(exchange_, started, parts, last, sums);
  agree_on_call(started.manifest, own, sums);
  if (sums[has_more_files] > 0) require_same_files(exchange_);
  has_leavers_ = sums[leaves] > 0;
  if (has_leavers_) place_around_leavers(is_leaving);
  started.manifest.nodes = places_.nodes;
  times.note("comparing");

  std::vector<std::size_t> copied;
  std::vector<std::size_t> coded;
  for (NewPiece& added : new_pieces) {
    const bool has_parity = is_coded(started.manifest, added);
    (has_parity ? coded : copied).push_back(added.piece);
    if (!has_parity || !added.changes.empty()) add_own_shards(started, parts, added);
  }
  has_made_parity_ = !coded.empty() || has_made_parity_;
  const std::uint64_t serial = started.manifest.serial;
  HeldCommit& commit = store_.commits.insert_or_assign(serial, std::move(started)).first->second;

  ParityExchange parity{exchange_, store_.spares, commit, places_.stripes, coded};
  begin_epoch(commit, parity);
  send_copies(commit, copied);
  const std::vector<ShardId> dropped = send_large(parity, commit, parts, coded);
  times.note(coded.empty() ? "sending copies" : "sending for parity");
  parity.finish_rows();
  pass_on_adopted(commit, copied);
  pass_on_adopted(commit, coded);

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
  last_sent_ = serial;
  if (!dropped.empty()) free_older();
  pack_again();
  pieces_.seal(parts);
  times.note("receiving and waiting");
  if (Clock::now() - began >= least_logged_time) times.report(job_, "the commit");
  // Older pieces are not where these places say.
  store_.partners = places_.leavers.empty() ? partners_in(commit) : RankSet{};
  return commit;
}

/// The generation ends after this commit, so no other needs the usual places.
void Saver::place_around_leavers(bool is_leaving) {
  const auto list_leavers = [](const MergedReports& reports) {
    const std::vector<bool> by_rank = reports.by_rank<bool>();
    std::vector<Rank> leavers;
    for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
      if (by_rank[rank]) leavers.push_back(rank);
    }
    return detail::encode(leavers);
  };
  const auto leavers = detail::decode<std::vector<Rank>>(
      exchange_.consult(MergedReports{detail::encode(is_leaving)}, list_leavers));
  places_ = place_commit(sites_of(job_), job_.rank(), copies_in(store_.options), leavers);
}

bool Saver::drop_shards_of_leavers(std::uint64_t serial) {
  if (places_.leavers.empty() || places_.is_leaver) return false;
  const auto held = store_.commits.find(serial);
  if (held == store_.commits.end()) return true;
  const Manifest& manifest = held->second.manifest;
  std::erase_if(held->second.shards, [&](const auto& numbered) {
    return manifest.pieces[manifest.piece_of(numbered.first)].serial == serial &&
           std::ranges::binary_search(places_.leavers, manifest.origin_of(numbered.first));
  });
  return true;
}

bool Saver::is_coded(const Manifest& manifest, const NewPiece& added) const {
  const std::size_t large_bytes = store_.options.large_part_bytes;
  // A wide job would make so many copies that only a trifle is worth them.
  const bool is_large = tolerance_of(places_.nodes, copies_in(store_.options)).is_wide() ||
                        added.plain_bytes_of_container / manifest.ranks >= large_bytes;
  return (places_.is_leaver || !places_.stripes.seats.empty()) && is_large &&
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
  } else if (packed_.size() >= least_uncopied_bytes) {
    shard = take_whole(packed_);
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
    } else if (added.changes[shard].size() >= least_uncopied_bytes) {
      commit.shards.emplace(first + shard, FrozenBytes{take_whole(added.changes[shard])});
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
      for (const Rank holder : places_.holders_by_shard[id - first])
        messages.push_back({holder, id, commit.shards.at(id).view()});
    }
  }
  exchange_.send_sparse(messages);
}

void Saver::send_members(ParityExchange& parity, std::span<const ParityExchange::Member> batch) {
  if (!places_.is_leaver) return parity.send(batch);
  std::vector<Message> messages;
  for (const auto& [id, bytes] : batch)
    messages.push_back({places_.holders_by_shard[id % shards_per_part].front(), id, bytes});
  exchange_.send_sparse(messages);
}

std::vector<ShardId> Saver::send_large(ParityExchange& parity, HeldCommit& commit, Parts parts,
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
      send_members(parity, std::exchange(batch, {}));
      batched_bytes = 0;
    }
  }
  send_members(parity, batch);
  return dropped;
}

void Saver::pass_on_adopted(const HeldCommit& commit, std::span<const std::size_t> pieces) {
  std::vector<ShardId> awaited;
  for (const std::size_t piece : pieces) {
    for (const auto& [origin, shard] : places_.adoptions)
      awaited.push_back(commit.manifest.first_shard(origin, piece) + shard);
  }
  while (!awaited.empty()) {
    exchange_.poll();
    std::vector<Message> messages;
    std::erase_if(awaited, [&](ShardId id) {
      const auto come = commit.shards.find(id);
      if (come == commit.shards.end()) return false;
      for (const Rank holder : places_.holders_by_shard[id % shards_per_part])
        messages.push_back({holder, id, come->second.view()});
      return true;
    });
    exchange_.send_sparse(messages);
  }
}

RankSet Saver::partners_in(const HeldCommit& commit) const {
  RankSet partners;
  for (const std::vector<Rank>& holders : places_.holders_by_shard) {
    for (const Rank holder : holders) partners.insert(holder);
  }
  if (has_made_parity_) {
    for (const StripeSeat& seat : places_.stripes.seats) {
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
