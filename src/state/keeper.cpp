#include "state/keeper.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <set>
#include <utility>

#include "job/custody.hpp"
#include "os/text.hpp"
#include "state/placement.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;

namespace {

constexpr const char* must_resume_alike =
    "this phase was begun by run_resumable(). Call that again, with the same container and slices";

std::uint64_t digest_of_places(const std::map<std::size_t, const detail::KeptPart*>& by_number) {
  std::uint64_t digest = 0;
  for (const auto& [number, part] : by_number) digest = detail::hash_key(digest + 1) ^ (number + 1);
  return digest;
}

/// Of the slices that some attempt has applied in full.
std::uint64_t most_slices_done(std::span<const Attempt> attempts) {
  std::uint64_t most = 0;
  for (const Attempt& attempt : attempts) {
    most = std::max(most, attempt.progress.rounds_done * attempt.ranks);
  }
  return most;
}

void enter_into(Custody& custody, const std::shared_ptr<Store>& store) {
  std::erase_if(custody.stores,
                [&](const auto& known) { return known.expired() || known.lock() == store; });
  custody.stores.push_back(store);
}

}  // namespace

Keeper::Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values)
    : store_(*store),
      updates_(updates),
      job_(updates.job()),
      values_(std::move(values)),
      exchange_(job_, store_.options.conveyor, store_.spares),
      holders_by_shard_(place_copies(nodes_of(job_), job_.rank(), store_.options.copies)),
      makers_(order_makers(nodes_of(job_))),
      receipts_(makers_) {
  if (!store_.options.directory.empty()) directory_.emplace(store_.options.directory);
  enter_into(job_.custody(), store);
  // Any other process can't know what was committed before it came.
  if (!store_.confirmed_phases && job_.first_generation() == 0) store_.confirmed_phases = 0;
}

void Keeper::list_parts() {
  parts_by_number_ = updates_.kept_parts();
  for (const auto& [number, part] : parts_by_number_) {
    if (!part->save) {
      throw MisuseError(
          "a State can keep only plain values, strings, and vectors of those. Give the container "
          "that has others the option is_scratch");
    }
    parts_.push_back(part);
  }
  types_ = KeptTypes{values_.stored_type, parts_};
  if (directory_) types_.require_listed_fields();
  parts_.push_back(&receipts_.part());
}

void Keeper::align_values() {
  if (!values_.align) return;
  values_.align([this](Bytes bytes) { return exchange_.broadcast(std::move(bytes)); });
}

void Keeper::require_unchanged() const {
  if (restore_number_ != store_.restores) {
    throw MisuseError(
        "another State has restored from the same Checkpoints since this one did. Go on with the "
        "newer State, or give each its own Checkpoints");
  }
  if (updates_.kept_parts() == parts_by_number_) return;
  throw MisuseError(
      "a container has been made or destroyed since the restore, and is not scratch. Make it "
      "before, or give it the option is_scratch");
}

void Keeper::require_types_of(const WrittenCommit& written) const {
  types_.require_same_as(written);
  require_same_order(written.names);
}

/// A label may be added or changed between two jobs, but not leave its container for another.
void Keeper::require_same_order(std::span<const std::uint64_t> saved_names) const {
  if (saved_names.size() != parts_.size()) return;
  bool has_moved = false;
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    const std::uint64_t left = saved_names[index];
    if (left == 0 || left == parts_[index]->name) continue;
    for (std::size_t other = 0; other < parts_.size(); ++other)
      has_moved |= parts_[other]->name == left && saved_names[other] != left;
  }
  if (!has_moved) return;
  throw MisuseError(
      "the containers are made in another order than for the last commit, as their labels show. "
      "Make them in the same order, or use another directory");
}

void Keeper::restore() {
  job_.show_life_during([this] { run_restore(); });
}

void Keeper::run_restore() {
  restore_number_ = ++store_.restores;
  if (store_.untold_error) std::rethrow_exception(store_.untold_error);
  list_parts();
  for (const auto& [serial, held] : store_.commits) require_same_order(held.names);
  const Setup setup{types_.label(), digest_of_places(parts_by_number_), store_.options.copies,
                    directory_.has_value(), store_.options.may_start_afresh};
  Inventory own = take_inventory(store_, setup);
  own.knows_all_claims = own.commits.empty() && job_.first_generation() == 0;
  if (own.knows_all_claims) own.all_claims = job_.claims_heard();
  std::vector<Inventory> inventories;
  for (const Bytes& bytes : exchange_.gather(encode(own))) {
    inventories.push_back(decode<Inventory>(bytes));
  }
  // The next epoch is a scatter with or without a directory, so all hear of a difference there.
  if (job_.rank() == 0) require_same_setup(inventories);
  if (directory_) claim_directory(inventories);

  std::vector<Bytes> orders_by_rank;
  if (job_.rank() == 0) {
    RestorePlan plan = plan_restore(inventories, directory_, store_.options.may_start_afresh);
    const std::uint64_t generation = job_.generation();
    if (plan.choice.lineage == 0)
      plan.choice.lineage = generation << 32 | ++job_.custody().lineages;
    // After the choice, which may be a commit whose publisher did not live to sync its name.
    if (directory_) directory_->make_durable();
    for (Rank rank = 0; rank < job_.size(); ++rank) {
      orders_by_rank.push_back(encode(plan.choice) + encode(plan.copies_by_rank[rank]) +
                               encode(plan.tasks_by_rank[rank]));
    }
  }
  const Bytes orders = exchange_.scatter(orders_by_rank);
  Reader reader{orders};
  const auto choice = reader.take<RestorePlan::Choice>();
  const auto old_copies = reader.take<std::vector<Copy>>();
  const auto tasks = reader.take<std::vector<RestorePlan::Task>>();
  align_values();
  next_serial_ = choice.next_serial;
  has_gone_back_ = choice.goes_back;
  store_.lineage = choice.lineage;
  store_.first_state = choice.first_state;
  // A job that goes on from a directory makes no commit of no phases. Its values are still the
  // first ones, since a process that had loaded others would have passed those on.
  if (choice.source == Source::disk && store_.first_state.serial == 0) {
    Manifest first{choice.manifest.serial, 0, job_.size(), parts_.size(), types_.label(), {}, {}};
    values_.save(first.values);
    store_.first_state = std::move(first);
  }

  // Those that are newer are not whole, and never will be.
  store_.commits.erase(store_.commits.upper_bound(choice.manifest.serial), store_.commits.end());
  if (choice.source == Source::first_values) {
    types_.require_label_of(choice.manifest);
    values_.load(Reader{choice.manifest.values});
  } else if (choice.source != Source::nothing) {
    deal_out(choice, tasks);
  }
  // A job that was killed may have left two commits, and there may be no room for a third.
  if (directory_ && job_.rank() == 0) directory_->remove_older(claim_);

  // The loss took copies along, so make new ones.
  const auto restored = store_.commits.find(choice.manifest.serial);
  const Base base{restored != store_.commits.end() ? &restored->second : nullptr,
                  {old_copies.begin(), old_copies.end()}};
  HeldCommit& commit = save(choice.manifest.phases, choice.manifest.attempts);
  send_copies(commit, base);
  if (choice.source == Source::memory && !commit.manifest.is_untouched()) {
    if (choice.is_written) {
      try_to_replace_on_disk(commit);
    } else {
      write_to_disk(commit);
    }
  }
  if (choice.source == Source::both && !try_to_replace_on_disk(commit)) {
    keep_dealt(choice.manifest, tasks);
  }
  confirm(commit);
}

void Keeper::claim_directory(std::span<const Inventory> by_rank) {
  const bool is_lead = job_.rank() == 0;
  std::vector<Claim> predecessors;
  std::vector<Bytes> claim_by_rank;
  if (is_lead) {
    predecessors = find_predecessors(by_rank);
    claim_by_rank.assign(
        job_.size(), encode(directory_->is_read_only() ? no_claim : draw_claim(job_.run_key())));
  }
  claim_ = decode<Claim>(exchange_.scatter(claim_by_rank));
  // A job that can only read can undo nothing.
  if (claim_ == no_claim) return;
  store_.claims.push_back(claim_);
  job_.claims_heard().push_back(claim_);
  // Now any survivor will know the claim for its own job's. And rank 0 was still in the job after
  // it had looked, so none of its predecessors is the claim of those who went on without it.
  exchange_.barrier();
  if (is_lead) directory_->take_over(claim_, predecessors);
  exchange_.barrier();

  if (!directory_->has_claim(claim_)) {
    throw MisuseError(
        concat(directory_->path().string(),
               " is not the directory that rank 0 sees, or another job has just taken "
               "it over. Every process must see the same directory, so on a cluster "
               "it must be on a shared file system"));
  }
  store_.claims = {claim_};
  exchange_.barrier();
  if (is_lead) directory_->discard_unfinished(claim_);
}

/// It changes nothing, so a job that is refused here does not stop the one that has the directory.
std::vector<Claim> Keeper::find_predecessors(std::span<const Inventory> by_rank) const {
  directory_->require_own();
  std::set<Claim> claims;
  for (const Inventory& held : by_rank) claims.insert(held.claims.begin(), held.claims.end());
  // A job that holds nothing goes on from the directory, and so can undo nothing.
  if (std::ranges::all_of(by_rank, [](const Inventory& held) { return held.commits.empty(); })) {
    if (const auto written = directory_->newest()) require_types_of(*written);
    const Claim current = directory_->current_claim();
    const auto has_missed_it = [&](const Inventory& held) {
      return held.knows_all_claims && std::ranges::count(held.all_claims, current) == 0;
    };
    const bool is_of_another_side = job_.generation() > 0 && is_of_run(current, job_.run_key()) &&
                                    std::ranges::any_of(by_rank, has_missed_it);
    if (!is_of_another_side) claims.insert(current);
  }
  return {claims.begin(), claims.end()};
}

void Keeper::commit() {
  require_unchanged();
  if (!last_commit_->manifest.attempts.empty()) throw MisuseError(must_resume_alike);
  commit_phase();
}

void Keeper::run_feed(const detail::Feed& feed) {
  require_unchanged();
  Progress progress = start_feed(feed);
  require_same_feed(progress);
  try {
    require_same_updates(run_rounds(feed, progress));
    commit_phase();
  } catch (const EpochFailed&) {
    // An operation that threw may have left a value half changed.
    if (feed.applied_by_sender != nullptr && !updates_.has_met_error_) {
      salvage(progress, feed);
    }
    throw;
  }
  if (feed.applied_by_sender != nullptr) feed.applied_by_sender->clear();
}

Progress Keeper::start_feed(const detail::Feed& feed) const {
  const std::uint64_t container = index_of(*feed.part);
  if (container == parts_.size()) {
    throw MisuseError("run_resumable: the container is scratch, or belongs to another Updates");
  }
  for (const Attempt& attempt : last_commit_->manifest.attempts) {
    if (attempt.progress.container != container || attempt.progress.slices != feed.slices) {
      throw MisuseError(must_resume_alike);
    }
  }
  return {container, feed.slices, 0};
}

/// Its cells and its tag are those of send_copies(), so a process that commits instead is found.
void Keeper::require_same_feed(const Progress& progress) {
  const Bytes own = encode(progress);
  exchange_.begin(Exchange::large_cell_bytes, [&](Rank from, std::uint64_t, const Bytes& bytes) {
    if (bytes == own) return;
    throw MisuseError(concat("run_resumable: rank ", from,
                             " made another call. All processes must give the same container, and "
                             "the same number of slices"));
  });
  exchange_.send(std::array{Message{(job_.rank() + 1) % job_.size(), comparison_tag, own}});
  exchange_.finish();
}

std::uint64_t Keeper::run_rounds(const detail::Feed& feed, Progress& progress) {
  std::uint64_t sent = sent_at_last_commit_[progress.container];
  std::uint64_t skipped_digest = 0;
  const std::uint64_t place = std::ranges::find(makers_, job_.rank()) - makers_.begin();
  for (;; ++progress.rounds_done) {
    if (feed.applied_by_sender != nullptr) {
      feed.applied_by_sender->assign(job_.size(), {});
      if (feed.part->updates_sent() != sent) {
        throw MisuseError("run_resumable: its container got other updates since the last commit");
      }
    }
    const std::uint64_t first_slice = progress.rounds_done * job_.size();
    if (first_slice >= feed.slices) return skipped_digest;

    if (const std::uint64_t slice = first_slice + place; slice < feed.slices) {
      SkipCounts counts = receipts_.skips_for(slice, last_commit_->manifest.attempts);
      std::vector<detail::Skips> skips;
      for (auto& by_owner : counts) {
        skips.push_back({detail::fresh_map(static_cast<Rank>(by_owner.size())), by_owner.data()});
      }
      sent += feed.send_slice(slice, skips);
      if (!job_.failure() && is_any_left(counts)) {
        throw MisuseError(
            concat("run_resumable: slice ", slice, " gave other updates than before the loss"));
      }
      skipped_digest += digest_of_skipped(slice, counts);
    }
    if (updates_.finish() == Status::failed) throw EpochFailed{};
    if (feed.applied_by_sender != nullptr) {
      progress.digest += receipts_.digest_of_applied(progress.rounds_done, *feed.applied_by_sender);
      const std::uint64_t slices_done = first_slice + job_.size();
      if (slices_done > most_slices_done(last_commit_->manifest.attempts)) note_progress();
    }
  }
}

void Keeper::require_same_updates(std::uint64_t skipped_digest) {
  const std::vector<Attempt>& attempts = last_commit_->manifest.attempts;
  if (attempts.empty()) return;
  struct Report {
    std::uint64_t skipped_digest;
    std::uint64_t comparable_bits;
  };
  const Report own{skipped_digest, receipts_.comparable_bits(attempts.size())};
  std::uint64_t difference = 0;
  std::uint64_t comparable_bits = 0;
  for (const Bytes& bytes : exchange_.gather(encode(own))) {
    const auto report = decode<Report>(bytes);
    difference += report.skipped_digest;
    comparable_bits |= report.comparable_bits;
  }
  for (const Attempt& attempt : attempts) difference -= attempt.progress.digest;
  if ((difference & comparable_bits) != 0) {
    throw MisuseError(
        "run_resumable: a slice gave other updates than before the loss. Their fields must be the "
        "same, even the elements of an array that are not in use");
  }
}

/// The copies that others hold stay as they are. So a restore gets this part either as it is now,
/// with its receipts, or as it was, without them.
void Keeper::salvage(Progress progress, const detail::Feed& feed) {
  const std::span<const detail::Tally> applied_by_sender = *feed.applied_by_sender;
  const Manifest& manifest = last_commit_->manifest;
  receipts_.write(manifest, job_.rank(), progress.rounds_done, applied_by_sender);
  progress.digest += receipts_.digest_of_applied(progress.rounds_done, applied_by_sender);
  std::map<ShardId, Bytes> shards;
  save_part(manifest, *parts_[progress.container], shards);
  save_part(manifest, receipts_.part(), shards);
  std::map<ShardId, std::optional<ChangedWords>> changed;
  for (const auto& [id, shard] : shards) {
    changed[id] = find_changes(last_commit_->shards.at(id), shard);
  }
  last_commit_->salvaged.reserve(1);
  // Nothing from here on can fail.
  last_commit_->changed_by_salvage.swap(changed);
  for (auto& [id, shard] : shards) last_commit_->shards.at(id).swap(shard);
  last_commit_->salvaged.push_back({job_.rank(), progress});
}

void Keeper::commit_phase() {
  job_.show_life_during([this] {
    align_values();
    HeldCommit& commit = save(phases_ + 1, {});
    send_copies(commit,
                {last_commit_, copies_of(last_commit_->manifest, job_.rank(), holders_by_shard_)});
    write_to_disk(commit);
    confirm(commit);
  });
  note_progress();
}

/// A job that has started afresh only does again what it had done, and might for ever.
void Keeper::note_progress() {
  if (!has_gone_back_) job_.note_progress();
}

void Keeper::deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks) {
  const Manifest& manifest = choice.manifest;
  types_.require_label_of(manifest);
  for (const detail::KeptPart* const part : parts_) part->clear(0);
  values_.load(Reader{manifest.values});
  const bool is_known =
      store_.dealt.serial == manifest.serial && store_.dealt.writer == choice.writer;
  if (choice.source != Source::memory && !is_known) store_.dealt = {manifest.serial, choice.writer};

  exchange_.begin(Exchange::small_cell_bytes,
                  [this](Rank /*from*/, std::uint64_t container, const Bytes& entries) {
                    parts_[container]->load(Reader{entries});
                  });
  // Small shards go together, or a large job would send little but headers and padding.
  constexpr std::size_t batch_bytes = 1 << 20;
  std::vector<Bytes> by_owner(job_.size());
  std::size_t batched_bytes = 0;
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    const auto& [id, is_on_disk, extent] = tasks[index];
    const Bytes& shard = is_on_disk != 0 ? read_once(choice, id, extent)
                                         : store_.commits.at(manifest.serial).shards.at(id);
    const std::size_t container = manifest.container_of(id);
    if (!shard.empty()) parts_[container]->deal(Reader{shard}, {job_.rank(), by_owner});
    batched_bytes += shard.size();

    const bool has_more =
        index + 1 < tasks.size() && manifest.container_of(tasks[index + 1].shard) == container;
    if (has_more && batched_bytes < batch_bytes) continue;
    send_dealt(container, by_owner);
    batched_bytes = 0;
  }
  exchange_.finish();
}

const Bytes& Keeper::read_once(const RestorePlan::Choice& choice, ShardId id,
                               const Extent& extent) {
  const Manifest& manifest = choice.manifest;
  std::map<ShardId, Bytes>& shards = store_.dealt.shards;
  if (!shards.contains(id)) {
    shards.emplace(
        id, directory_->read_shard(manifest.serial, choice.writer, manifest.origin_of(id), extent));
  }
  return shards.at(id);
}

/// Of a commit that confirm() is about to free. A salvaged part is not what its file has.
void Keeper::keep_dealt(const Manifest& manifest, std::span<const RestorePlan::Task> tasks) {
  for (const RestorePlan::Task& task : tasks) {
    if (task.is_on_disk != 0) continue;
    HeldCommit& held = store_.commits.at(manifest.serial);
    const Rank origin = manifest.origin_of(task.shard);
    if (std::ranges::count(held.salvaged, origin, &Salvage::origin) > 0) continue;
    store_.dealt.shards.insert(held.shards.extract(task.shard));
  }
}

void Keeper::send_dealt(std::size_t container, std::span<Bytes> by_owner) {
  std::vector<Message> messages;
  for (Rank owner = 0; owner < job_.size(); ++owner) {
    if (!by_owner[owner].empty()) messages.push_back({owner, container, by_owner[owner]});
  }
  exchange_.send(messages);
  for (Bytes& entries : by_owner) Bytes{}.swap(entries);
}

HeldCommit& Keeper::save(std::uint64_t phases, std::vector<Attempt> attempts) {
  const std::uint64_t serial = next_serial_++;
  HeldCommit commit{
      {serial, phases, job_.size(), parts_.size(), types_.label(), {}, std::move(attempts)},
      job_.rank(),
      {},
      {}};
  commit.writer = claim_;
  for (const detail::KeptPart* const part : parts_) commit.names.push_back(part->name);
  values_.save(commit.manifest.values);
  for (const detail::KeptPart* const part : parts_)
    save_part(commit.manifest, *part, commit.shards);
  // Only now, since a restore takes any shard that it finds for whole.
  return store_.commits.insert_or_assign(serial, std::move(commit)).first->second;
}

std::size_t Keeper::index_of(const detail::KeptPart& part) const {
  return std::ranges::find(parts_, &part) - parts_.begin();
}

void Keeper::save_part(const Manifest& manifest, const detail::KeptPart& part,
                       std::map<ShardId, Bytes>& shards) const {
  const auto allocate = [this](std::size_t bytes) {
    Bytes buffer = store_.spares.take(bytes);
    buffer.clear();
    return buffer;
  };
  const ShardId first = manifest.first_shard(job_.rank(), index_of(part));
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    shards[first + shard] = part.save(shard, shards_per_part, allocate);
  }
}

void Keeper::send_copies(HeldCommit& commit, Base base) {
  // Within a host, to send all takes less time than to find and apply the changes.
  std::erase_if(base.copies, [this](const Copy& copy) {
    return job_.host_of(static_cast<Rank>(copy.holder)) == job_.host_of(job_.rank());
  });
  const std::set<Copy> copies = copies_of(commit.manifest, job_.rank(), holders_by_shard_);
  exchange_copies(exchange_, store_.spares, commit, copies, base);
}

std::vector<Extent> Keeper::write_own_shards(const HeldCommit& commit) const {
  std::vector<std::string_view> own;
  for (const auto& [id, shard] : commit.shards) {
    if (commit.manifest.origin_of(id) == job_.rank()) own.push_back(shard);
  }
  return directory_->write_shards(commit.manifest.serial, claim_, job_.rank(), own);
}

WrittenCommit Keeper::gather_written(const HeldCommit& commit, const std::vector<Extent>& extents) {
  WrittenCommit written{commit.manifest, claim_, {}};
  for (const Bytes& bytes : exchange_.gather(encode(extents))) {
    std::ranges::copy(decode<std::vector<Extent>>(bytes), std::back_inserter(written.extents));
  }
  written.descriptions = types_.descriptions();
  written.names = commit.names;
  return written;
}

void Keeper::write_to_disk(const HeldCommit& commit) {
  if (!directory_) return;
  const WrittenCommit written = gather_written(commit, write_own_shards(commit));
  if (job_.rank() == 0) directory_->publish(written);
  exchange_.barrier();
  store_.dealt = {};
  // Only now, or a rank 0 that was left behind could remove what the survivors are reading.
  if (job_.rank() == 0) directory_->remove_older(claim_);
}

/// The commit is now cut into other shards, and only files of those can fill the next gaps in
/// memory. But this job has written it before, so it must not fail for want of room. A commit of
/// another job is never replaced so: a program with wrong types would spoil it just by reading.
bool Keeper::try_to_replace_on_disk(const HeldCommit& commit) {
  std::vector<Extent> extents;
  try {
    extents = write_own_shards(commit);
  } catch (const Error&) {
    // Rank 0 will find them missing.
  }
  const WrittenCommit written = gather_written(commit, extents);
  bool is_published = false;
  if (job_.rank() == 0) {
    try {
      if (written.extents.size() == commit.manifest.shard_count()) {
        directory_->publish(written);
        is_published = true;
      }
    } catch (const Error&) {
      // If the trouble lasts, the next commit reports it.
    }
    try {
      if (!is_published) directory_->discard_unfinished(claim_);
    } catch (const Error&) {
      // The next commit or restore removes what is left.
    }
  }
  if (!decode<bool>(exchange_.broadcast(encode(is_published)))) return false;
  store_.dealt = {};
  if (job_.rank() == 0) directory_->remove_older(claim_);
  return true;
}

void Keeper::confirm(HeldCommit& commit) {
  last_commit_ = &commit;
  commit.is_confirmed = true;
  sent_at_last_commit_.clear();
  for (const auto* part : parts_) sent_at_last_commit_.push_back(part->updates_sent());
  store_.confirmed_phases = phases_ = commit.manifest.phases;
  if (phases_ == 0) store_.first_state = commit.manifest;
  receipts_.drop_those_before(phases_);
  store_.spares.clear();
  while (store_.commits.begin()->first != commit.manifest.serial) {
    auto older = store_.commits.extract(store_.commits.begin());
    for (auto& [id, shard] : older.mapped().shards) store_.spares.give(std::move(shard));
  }
}

}  // namespace relay::state
