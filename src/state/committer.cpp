#include "state/committer.hpp"

#include <set>
#include <utility>

#include "job/custody.hpp"
#include "state/failing.hpp"
#include "state/owners.hpp"
#include "state/part_copy.hpp"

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

void Keeper::Committer::go_on_with(const RestorePlan::Choice& choice, const FirstContents& first) {
  first_ = first;
  next_serial_ = choice.next_serial;
  has_gone_back_ |= choice.goes_back;
  call_ = choice.manifest.call;
}

void Keeper::Committer::commit_phase(const CallRecord& call) {
  call_ = call;
  contents_.align_values(exchange_);
  complete(start(phases_ + 1, {}));
  job_.note_commit();
}

void Keeper::Committer::commit_slices(HalfDone half_done) {
  HeldCommit started = start(phases_, std::move(half_done));
  started.manifest.values = last_commit_->manifest.values;
  const std::uint64_t serial = started.manifest.serial;
  // The next attempt needs that room. After a loss, the commit may have been done for the lost.
  const auto free_if_never_done = [&] {
    if (saver_.last_sent() == serial || !await_failure(job_).lost.empty()) return;
    store_.commits.erase(serial);
    store_.spares.clear();
  };
  try {
    complete(std::move(started));
  } catch (const EpochFailed&) {
    if (const auto failure = job_.failure(); failure && failure->reason == Reason::regrouping)
      free_if_never_done();
    throw;
  } catch (const std::bad_alloc&) {
    // It keeps the phase's start too, so it may need more than the phase's own commit.
    if (std::exchange(store_.phase_without_room, phases_) == phases_) throw;
    give_way(job_, "has no room to commit slices, so the phase commits only at its end");
    free_if_never_done();
    throw EpochFailed{};
  }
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
  // A directory outlives the job, so its commit is worth finishing even for a host without heirs.
  const bool is_worth_awaiting =
      disk_.directory() && JobAccess{job_}.age_of_notice() < forecast_.notice_wait();
  if (is_leaving || is_worth_awaiting) forecast_.hold_leavers();
  const auto free_older = [&] { free_all_but(serial); };
  std::map<std::size_t, Handling> handlings;
  if (started.manifest.half_done.has_start) handlings = plan_to_keep_start();
  const auto is_awaited = [this](const Piece& piece) {
    return piece.is_of_slices == 0 && contents_.later().is_unmade(piece.container);
  };
  std::set<std::size_t> starts;
  for (const auto& [container, handling] : handlings) starts.insert(container);
  carry(std::move(handlings), [&](const Piece& piece) {
    return starts.contains(piece.container) ? piece.is_of_slices == 0 && last == nullptr
                                            : is_awaited(piece);
  });
  contents_.restored().keep_only(is_awaited);
  try {
    return saver_.save(std::move(started), contents_.parts(), last, free_older, is_leaving);
  } catch (const std::bad_alloc&) {
    // Another's notice must not cost this process its place.
    if (last_commit_ == nullptr || !saver_.drop_shards_of_leavers(serial)) throw;
    decline_share(job_);
    throw EpochFailed{};
  }
}

/// A container whose chain was cut for other owners must be saved whole. If the slices have left it
/// alone, that serves as its start too.
std::map<std::size_t, Handling> Keeper::Committer::plan_to_keep_start() {
  const Parts parts = contents_.parts();
  std::map<std::size_t, Handling> handlings;
  for (std::size_t container = 0; container < parts.size(); ++container) {
    handlings[container] = {.keeps_start = true,
                            .saves_part = parts[container] != &LaterContainers::stand_in(),
                            .is_new_in_phase = contents_.later().is_new_in_phase(container)};
  }
  std::vector<std::size_t> foreign;
  std::vector<std::uint64_t> changed;
  for (const auto& [container, digest] : digests_) {
    if (!handlings[container].saves_part || handlings[container].is_new_in_phase) continue;
    foreign.push_back(container);
    changed.push_back(parts[container]->digest() != digest ? 1 : 0);
  }
  if (!foreign.empty()) exchange_.add_up_words(std::as_writable_bytes(std::span{changed}));
  for (std::size_t index = 0; index < foreign.size(); ++index) {
    if (changed[index] == 0) handlings.erase(foreign[index]);
  }
  return handlings;
}

void Keeper::Committer::carry(std::map<std::size_t, Handling> handlings,
                              const RestoredShards::Filter& is_carried) {
  for (auto& [container, chain] : contents_.restored().carry(exchange_, is_carried)) {
    Handling& handling = handlings[container];
    handling.carried = std::move(chain);
    handling.saves_part = handling.saves_part && handling.keeps_start;
  }
  saver_.pieces().handle(std::move(handlings));
}

std::vector<CarriedPiece> Keeper::Committer::cut_anew(std::size_t container) {
  const detail::KeptPart& part = *contents_.parts()[container];
  const auto describe = [&](std::uint32_t is_of_slices) {
    struct {
      std::uint64_t plain_bytes;
      Fingerprint contents;
    } sums{part.plain_bytes(), fingerprint_of(part)};
    exchange_.add_up_words(std::as_writable_bytes(std::span{&sums, 1}));
    return Piece{.container = container,
                 .plain_bytes = sums.plain_bytes,
                 .contents = sums.contents,
                 .is_of_slices = is_of_slices};
  };
  PartCopy start{part};
  const Piece of_start = describe(0);
  std::vector<bool> is_dealt(contents_.parts().size());
  is_dealt[container] = true;
  contents_.restored().deal(exchange_, store_, contents_.parts(), std::move(is_dealt),
                            Stage::with_slices, *contents_.updates().partition_map());
  CarriedPiece slices{describe(1), PartCopy{part}.take_shards()};
  start.put_back(job_.rank(), job_.size());
  std::vector<CarriedPiece> chain;
  if (of_start.plain_bytes > 0) chain.push_back({of_start, std::move(start).take_shards()});
  chain.push_back(std::move(slices));
  return chain;
}

/// What the restore has not dealt out goes along as it is, and so does what that builds on.
HeldCommit& Keeper::Committer::save_anew(HeldCommit started) {
  RestoredShards& restored = contents_.restored();
  const auto is_carried = [&](const Piece& piece) {
    return contents_.parts()[piece.container] == &LaterContainers::stand_in() ||
           restored.has_slices_in(piece.container);
  };
  std::map<std::size_t, Handling> recut;
  for (const std::size_t container : contents_.containers()) {
    if (!restored.would_crowd_carriers(container, job_.size())) continue;
    recut[container] = {.carried = cut_anew(container), .saves_part = false};
  }
  std::set<std::size_t> are_cut;
  for (const auto& [container, handling] : recut) are_cut.insert(container);
  carry(std::move(recut), [&](const Piece& piece) {
    return is_carried(piece) && !are_cut.contains(piece.container);
  });
  restored.keep_only(is_carried);
  return saver_.save(std::move(started), contents_.parts(), nullptr, [] {});
}

void Keeper::Committer::complete(HeldCommit started) {
  disk_.claim_if_writable_again();
  started.writer = disk_.claim();
  HeldCommit& commit = save(std::move(started));
  disk_.write(commit);
  confirm(commit);
  if (disk_.directory() && !has_leavers()) forecast_.expect_soon();
  contents_.later().note_commit(commit.manifest.half_done.has_start);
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
  commit.manifest.call = call_;
  commit.manifest.was_filled = first_.is_filled;
  commit.manifest.operations = contents_.types().operations();
  commit.manifest.value_names = contents_.types().value_names();
  commit.manifest.later = contents_.later().records(commit.manifest.half_done.has_start);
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
  call_ = commit.manifest.call;
  digests_.clear();
  sent_at_last_commit_.clear();
  store_.bytes_of_parts = 0;
  store_.sharers = job_.size();
  for (const auto* part : contents_.parts()) {
    sent_at_last_commit_.push_back(part->updates_sent());
    store_.bytes_of_parts += part->memory_bytes();
  }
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

void Keeper::Committer::note_restored_contents(
    const std::map<std::size_t, std::uint64_t>& digests) {
  for (const std::size_t container : contents_.containers()) {
    if (!last_commit_->manifest.is_sequel() && !saver_.pieces().is_chain_disowned(container))
      continue;
    const auto known = digests.find(container);
    digests_[container] =
        known != digests.end() ? known->second : contents_.parts()[container]->digest();
  }
}

void Keeper::Committer::note_added(std::size_t container) {
  const detail::KeptPart& part = *contents_.parts()[container];
  digests_[container] = part.digest();
  sent_at_last_commit_.resize(contents_.parts().size());
  sent_at_last_commit_[container] = part.updates_sent();
  saver_.pieces().disown_chain(container);
}

bool Keeper::Committer::has_sent_updates(std::size_t container) const {
  return contents_.parts()[container]->updates_sent() != sent_at_last_commit_[container];
}

bool Keeper::Committer::is_as_committed(std::size_t container) {
  const detail::KeptPart& part = *contents_.parts()[container];
  if (has_sent_updates(container)) return false;
  if (part.is_changed_only_by_updates) return true;
  const auto digest = digests_.find(container);
  if (digest != digests_.end()) return part.digest() == digest->second;
  return saver_.pieces().is_as_in(*last_commit_, container, part);
}

}  // namespace relay::state
