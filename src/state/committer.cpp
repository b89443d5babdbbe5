#include "state/committer.hpp"

#include <utility>

#include "job/custody.hpp"
#include "state/failing.hpp"
#include "state/owners.hpp"

namespace relay::state {

Keeper::Committer::Committer(Job& job, Store& store, Exchange& exchange, Contents& contents,
                             DiskWriter& disk, CommitForecast& forecast)
    : job_(job),
      store_(store),
      exchange_(exchange),
      contents_(contents),
      disk_(disk),
      forecast_(forecast),
      saver_(job, store, exchange) {}

void Keeper::Committer::go_on_with(std::uint64_t next_serial, bool goes_back,
                                   const FirstContents& first) {
  first_ = first;
  next_serial_ = next_serial;
  has_gone_back_ |= goes_back;
}

void Keeper::Committer::commit_phase() {
  job_.show_life_during([this] {
    contents_.align_values(exchange_);
    complete(start(phases_ + 1, {}));
  });
  job_.note_commit();
}

void Keeper::Committer::commit_slices(HalfDone half_done) {
  job_.show_life_during([&] {
    HeldCommit started = start(phases_, std::move(half_done));
    started.manifest.values = last_commit_->manifest.values;
    complete(std::move(started));
  });
  job_.note_commit();
}

void Keeper::Committer::see_leavers_off() {
  forecast_.hold_leavers();
  job_.custody().seen_off_in = job_.generation();
  JobAccess{job_}.see_leavers_off(exchange_);
  throw EpochFailed{};
}

HeldCommit& Keeper::Committer::save(HeldCommit started) {
  const std::uint64_t serial = started.manifest.serial;
  // What a sequel follows was cut for other owners.
  const HeldCommit* const last = last_commit_->manifest.is_sequel() ? nullptr : last_commit_;
  const bool is_leaving = JobAccess{job_}.leaves_at_commit();
  if (is_leaving) forecast_.hold_leavers();
  const auto free_older = [&] { free_all_but(serial); };
  saver_.pieces().carry(contents_.later().carry(exchange_));
  try {
    return saver_.save(std::move(started), contents_.parts(), last, free_older, is_leaving);
  } catch (const std::bad_alloc&) {
    // Another's notice must not cost this process its place.
    if (last_commit_ == nullptr || !saver_.drop_shards_of_leavers(serial)) throw;
    decline_share(job_);
    throw EpochFailed{};
  }
}

HeldCommit& Keeper::Committer::save_anew(HeldCommit started) {
  saver_.pieces().carry(contents_.later().carry(exchange_));
  return saver_.save(std::move(started), contents_.parts(), nullptr, [] {});
}

void Keeper::Committer::complete(HeldCommit started) {
  HeldCommit& commit = save(std::move(started));
  disk_.write(commit);
  confirm(commit);
  // A job that has started afresh only does again what it had done, and might for ever.
  if (!has_gone_back_) job_.note_progress();
}

HeldCommit Keeper::Committer::start(std::uint64_t phases, HalfDone half_done) {
  HeldCommit commit{{next_serial_++,
                     phases,
                     job_.size(),
                     contents_.parts().size(),
                     contents_.types().label(),
                     {},
                     std::move(half_done),
                     encode_owners(*contents_.updates().partition_map())},
                    job_.rank()};
  commit.manifest.first_digest = first_.digest;
  commit.manifest.was_filled = first_.is_filled;
  commit.manifest.operations = contents_.types().operations();
  commit.manifest.value_names = contents_.types().value_names();
  commit.manifest.later = contents_.later().records();
  commit.writer = disk_.claim();
  contents_.receipts().save_only_from(phases);
  for (const detail::KeptPart* const part : contents_.parts()) {
    if (part != &LaterContainers::stand_in())
      store_.tables[commit.manifest.names.size()] = {part->entries(), part->slot_order()};
    commit.manifest.names.push_back(part->name);
    commit.entries.push_back(part->entries());
  }
  contents_.values().save(commit.manifest.values);
  return commit;
}

void Keeper::Committer::confirm(HeldCommit& commit) {
  last_commit_ = &commit;
  commit.is_confirmed = true;
  digests_.clear();
  if (!commit.manifest.is_sequel()) contents_.later().note_commit();
  sent_at_last_commit_.clear();
  for (const auto* part : contents_.parts()) sent_at_last_commit_.push_back(part->updates_sent());
  store_.confirmed_phases = phases_ = commit.manifest.phases;
  const HalfDone& half = commit.manifest.half_done;
  JobAccess{job_}.progress().note_commit(phases_, half.slices - half.slices_left());
  if (phases_ == 0) store_.first_state = commit.manifest;
  contents_.receipts().drop_those_before(phases_);
  free_all_but(commit.manifest.serial);
}

void Keeper::Committer::free_all_but(std::uint64_t serial) {
  const std::uint64_t base = store_.commits.at(serial).manifest.sequel_of;
  bool has_freed = false;
  for (auto next = store_.commits.begin(); next != store_.commits.end();) {
    const auto held = next++;
    if (held->first == serial || held->first == base) continue;
    if (!std::exchange(has_freed, true)) store_.spares.clear();
    if (&held->second == last_commit_) last_commit_ = nullptr;
    auto older = store_.commits.extract(held);
    for (auto& [id, shard] : older.mapped().shards) shard.give_if_last(store_.spares);
    for (auto& [id, parity] : older.mapped().parities) parity.bytes.give_if_last(store_.spares);
  }
  job_.custody().is_new = store_.is_new = false;
  job_.note_secured(store_);
}

void Keeper::Committer::note_restored_contents() {
  if (!last_commit_->manifest.is_sequel()) return;
  for (const std::size_t container : contents_.containers())
    digests_[container] = contents_.parts()[container]->digest();
}

void Keeper::Committer::note_added(std::size_t container) {
  const detail::KeptPart& part = *contents_.parts()[container];
  digests_[container] = part.digest();
  sent_at_last_commit_.resize(contents_.parts().size());
  sent_at_last_commit_[container] = part.updates_sent();
  saver_.pieces().disown_chain(container);
}

bool Keeper::Committer::is_as_committed(std::size_t container) {
  const detail::KeptPart& part = *contents_.parts()[container];
  const auto digest = digests_.find(container);
  if (digest != digests_.end()) return part.digest() == digest->second;
  return saver_.pieces().is_as_in(*last_commit_, container, part);
}

}  // namespace relay::state
