#include "state/saver.hpp"

#include <utility>

#include "state/placement.hpp"

namespace relay::state {

Saver::Saver(const Job& job, Store& store, Exchange& exchange)
    : job_(job), store_(store), exchange_(exchange) {
  const int copies = copies_in(store.options);
  const FailureDomains domains = choose_domains(sites_of(job), copies);
  holders_by_shard_ = place_copies(domains.wide, job.rank(), copies, domains.narrow);
  seats_ = place_stripes(domains.wide, job.rank(), copies);
  store.partners = {};
}

void Saver::go_on_from(std::uint64_t serial, std::span<const Copy> copies) {
  last_serial_ = serial;
  last_members_.reset();
  last_copies_.clear();
  for (const Copy& copy : copies) {
    const auto holder = static_cast<Rank>(copy.holder);
    if (job_.host_of(holder) != job_.host_of(job_.rank())) last_copies_.insert(copy);
  }
}

Bytes Saver::make_shard(const detail::KeptPart& part, ShardId id) {
  return part.save(id % shards_per_part, shards_per_part, [this](std::size_t bytes) {
    Bytes buffer = store_.spares.take(bytes);
    buffer.clear();
    return buffer;
  });
}

/// A part's shards are about equal, so after one that is large the rest are not tried.
std::set<ShardId> Saver::add_small_shards(HeldCommit& commit, Parts parts) {
  const std::size_t large_bytes = store_.options.large_part_bytes / shards_per_part;
  std::set<ShardId> members;
  for (std::size_t container = 0; container < parts.size(); ++container) {
    const ShardId first = commit.manifest.first_shard(commit.origin, container);
    const bool may_be_coded = !seats_.empty() && container + 1 < parts.size();
    bool is_large = false;
    for (ShardId id = first; id < first + shards_per_part; ++id) {
      if (!is_large) {
        Bytes shard = make_shard(*parts[container], id);
        is_large = may_be_coded && shard.size() >= large_bytes;
        is_large ? store_.spares.give(std::move(shard)) : commit.shards[id].swap(shard);
      }
      if (is_large) members.insert(id);
    }
  }
  return members;
}

HeldCommit& Saver::enter(HeldCommit commit) {
  const std::uint64_t serial = commit.manifest.serial;
  return store_.commits.insert_or_assign(serial, std::move(commit)).first->second;
}

/// Call it while the commit has only this process's own shards.
std::set<Copy> Saver::copies_of(const HeldCommit& commit) const {
  std::set<Copy> copies;
  for (const auto& [id, shard] : commit.shards) {
    for (const Rank holder : holders_by_shard_[id % shards_per_part]) copies.insert({id, holder});
  }
  return copies;
}

RankSet Saver::partners_in(const HeldCommit& commit, bool has_members) const {
  RankSet partners;
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    for (const Rank holder : holders_by_shard_[shard]) partners.insert(holder);
    if (!has_members) continue;
    for (const Rank holder : seats_[shard].holders) partners.insert(holder);
  }
  for (const auto& [id, shard] : commit.shards) partners.insert(commit.manifest.origin_of(id));
  for (const auto& [id, parity] : commit.parities) {
    for (const Stripe::Member& member : parity.stripe.members)
      partners.insert(commit.manifest.origin_of(member.shard));
  }
  return partners;
}

void Saver::send_members(ParityExchange& parity, const HeldCommit& commit, Parts parts,
                         const std::set<ShardId>& members, const HeldCommit* earlier) {
  const ShardId first = commit.manifest.first_shard(commit.origin, 0);
  for (ShardId id = first; id < first + commit.manifest.shards_per_rank(); ++id) {
    const StripeSeat& seat = seats_[id % shards_per_part];
    const bool was_member = earlier != nullptr && last_members_->contains(id);
    const std::string_view before = was_member ? earlier->shards.at(id) : std::string_view{};
    if (members.contains(id)) {
      const detail::KeptPart& part = *parts[commit.manifest.container_of(id)];
      Bytes buffer = part.view ? Bytes{} : make_shard(part, id);
      ShardView shard{part.view ? part.view(id % shards_per_part, shards_per_part, buffer)
                                : std::vector<std::string_view>{buffer}};
      parity.send_shard(id, seat, &shard, before);
      store_.spares.give(std::move(buffer));
    } else if (was_member) {
      parity.send_shard(id, seat, nullptr, before);
    }
  }
}

HeldCommit& Saver::save(HeldCommit commit, Parts parts, const std::function<void()>& free_older) {
  std::set<ShardId> members = add_small_shards(commit, parts);
  const std::set<Copy> copies = copies_of(commit);
  // Only now, since a restore takes any shard that it finds for whole.
  HeldCommit& held = enter(std::move(commit));

  const auto found = store_.commits.find(last_serial_);
  const Base base{found != store_.commits.end() ? &found->second : nullptr, last_copies_};
  if (seats_.empty()) {
    send_copies(exchange_, store_.spares, held, copies, base, nullptr);
    exchange_.finish();
  } else {
    const HeldCommit* const earlier =
        exchange_.spans_hosts() && last_members_ ? base.commit : nullptr;
    ParityExchange parity{exchange_, store_.spares, held, earlier};
    send_copies(exchange_, store_.spares, held, copies, base, &parity);
    send_members(parity, held, parts, members, earlier);
    exchange_.finish();
    parity.finish();

    const auto keep_members = [&] {
      for (const ShardId id : members) {
        held.shards.emplace(id, make_shard(*parts[held.manifest.container_of(id)], id));
      }
    };
    // Whoever passes this frees the older commit. So whoever reaches it keeps the new one.
    try {
      exchange_.barrier();
    } catch (...) {
      keep_members();
      throw;
    }
    if (!members.empty()) free_older();
    keep_members();
  }
  for (const auto& [id, shard] : held.shards) {
    if (held.manifest.origin_of(id) != held.origin) continue;
    held.sizes[held.manifest.container_of(id)].bytes += shard.size();
  }
  go_on_from(held.manifest.serial, std::vector<Copy>{copies.begin(), copies.end()});
  store_.partners = partners_in(held, !members.empty());
  last_members_ = std::move(members);
  return held;
}

}  // namespace relay::state
