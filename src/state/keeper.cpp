#include "state/keeper.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <set>
#include <utility>

#include "job/custody.hpp"
#include "os/text.hpp"
#include "state/known_manifests.hpp"
#include "state/owners.hpp"
#include "state/placement.hpp"
#include "state/repair.hpp"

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

/// Whether the attempts after the first few have applied a fiftieth of all. Losses may come more
/// often than a round ends, but work that is only done again and again soon falls below that.
bool have_added_much(std::span<const Attempt> attempts, std::size_t first_few) {
  std::uint64_t all = 0;
  std::uint64_t added = 0;
  for (const Attempt& attempt : attempts) all += attempt.updates;
  for (const Attempt& attempt : attempts.subspan(first_few)) added += attempt.updates;
  return added > all / 50;
}

void enter_into(Custody& custody, const std::shared_ptr<Store>& store) {
  std::erase_if(custody.stores,
                [&](const auto& known) { return known.expired() || known.lock() == store; });
  custody.stores.push_back(store);
}

struct TakeOver {
  Claim claim = no_claim;
  /// Rank 0 may be a newcomer, which sees only a copy of the directory.
  Rank claimer = 0;
  std::vector<Claim> predecessors;

  static auto fields(auto& self) { return std::tie(self.claim, self.claimer, self.predecessors); }
};

void take_up_inheritance(Custody& custody, Store& store) {
  const std::shared_ptr<Store> inherited = std::exchange(custody.inherited, nullptr);
  if (!inherited) return;
  inherited->options = std::move(store.options);
  inherited->weight = store.weight;
  inherited->restores = store.restores;
  store = std::move(*inherited);
}

void require_witness(std::span<const Inventory> by_rank, const Directory& directory) {
  if (!std::ranges::all_of(by_rank, &Inventory::is_disk_unproven)) return;
  throw Error(concat("only new hosts are left, which can't tell whether ",
                     directory.path().string(),
                     " has the job's last commit. Check that it is the shared directory, and "
                     "start a new job, which will go on from it"));
}

}  // namespace

Keeper::Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values)
    : shared_store_(store),
      store_(*store),
      updates_(updates),
      job_(updates.job()),
      values_(std::move(values)),
      exchange_(job_, store_.options.conveyor, store_.spares),
      saver_(job_, store_, exchange_),
      makers_(order_makers(nodes_of(job_))),
      receipts_(makers_) {
  times_.note("connecting");
  if (!store_.options.directory.empty()) directory_.emplace(store_.options.directory);
  enter_into(job_.custody(), store);
  updates_.has_had_state_ = true;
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
  values_.align([this](const Bytes& bytes) { return exchange_.broadcast(bytes); });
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
  times_.resume();
  if (!store_.untold_error) take_up_inheritance(job_.custody(), store_);
  restore_number_ = ++store_.restores;
  if (store_.untold_error) std::rethrow_exception(store_.untold_error);
  list_parts();
  for (const auto& [serial, held] : store_.commits) require_same_order(held.names);
  if (restore_once()) restore_once();
  updates_.are_owners_settled_ = true;
  times_.report(job_, "the restore");
}

Inventory Keeper::own_inventory() {
  const Setup setup{types_.label(), digest_of_places(parts_by_number_), store_.options.copies,
                    directory_.has_value(), store_.options.may_start_afresh};
  Inventory own = take_inventory(store_, setup);
  own.knows_all_claims = own.commits.empty() && job_.first_generation() == 0;
  if (own.knows_all_claims) own.all_claims = job_.claims_heard();
  own.is_disk_unproven = job_.custody().is_host_new && job_.custody().lineages == 0;
  own.needs_same_owners = updates_.are_owners_settled_;
  for (const auto& [number, part] : updates_.kept_parts(/*is_scratch=*/true)) {
    own.needs_same_owners |= part->follows_map && part->entries() > 0;
  }
  return own;
}

std::pair<RestorePlan::Choice, RestorePlan::Orders> Keeper::agree_on_plan() {
  Inventory own = own_inventory();
  leave_out_known_manifests(exchange_, {&own, 1});
  std::vector<Inventory> inventories;
  for (const Bytes& bytes : exchange_.gather(encode(own))) {
    inventories.push_back(decode<Inventory>(bytes));
  }
  // The next epoch is a broadcast with or without a directory, so all hear of a difference there.
  if (job_.rank() == 0) {
    require_same_setup(inventories);
    if (directory_ && !store_.options.may_start_afresh) require_witness(inventories, *directory_);
  }
  try {
    if (directory_) claim_directory(inventories);
  } catch (const Error& error) {
    // Its host may have an old or empty disk in place of the shared one.
    job_.drop_out_if_new(error.what());
    throw;
  }

  Bytes choice;
  std::vector<Bytes> orders_by_rank;
  if (job_.rank() == 0) {
    const Circumstances job{nodes_of(job_), store_.options,
                            encode_owners(*updates_.partition_map())};
    RestorePlan plan = plan_restore(inventories, directory_, job);
    const std::uint64_t generation = job_.generation();
    if (plan.choice.lineage == 0)
      plan.choice.lineage = generation << 32 | (job_.custody().lineages + 1);
    // After the choice, which may be a commit whose publisher did not live to sync its name.
    if (directory_) directory_->make_durable();
    choice = encode(plan.choice);
    for (const auto& orders : plan.by_rank) orders_by_rank.push_back(encode(orders));
  }
  choice = exchange_.broadcast(choice);
  return {decode<RestorePlan::Choice>(choice),
          decode<RestorePlan::Orders>(exchange_.scatter(orders_by_rank))};
}

void Keeper::adopt(const RestorePlan::Choice& choice) {
  next_serial_ = choice.next_serial;
  has_gone_back_ |= choice.goes_back;
  store_.lineage = choice.lineage;
  std::uint32_t& lineages = job_.custody().lineages;
  lineages = std::max(lineages, static_cast<std::uint32_t>(choice.lineage));
  store_.first_state = choice.first_state;
  // A job that goes on from a directory makes no commit of no phases. Its values are still the
  // first ones, since a process that had loaded others would have passed those on.
  if (choice.source == Source::disk && store_.first_state.serial == 0) {
    Manifest first{choice.manifest.serial, 0, job_.size(), parts_.size(), types_.label(), {}, {}};
    values_.save(first.values);
    store_.first_state = std::move(first);
  }

  // Those that are newer are not whole, and never will be. A sequel may still say who had which
  // keys.
  const std::uint64_t newest = std::max(choice.manifest.serial, choice.sequel.serial);
  std::erase_if(store_.commits, [&](const auto& numbered) {
    return numbered.first > newest &&
           !(choice.keeps_commit && numbered.second.manifest.is_sequel());
  });
}

bool Keeper::restore_once() {
  const auto [choice, orders] = agree_on_plan();
  align_values();
  adopt(choice);
  times_.note("planning");

  Dealer dealer{job_, store_, parts_, choice, orders.tasks};
  if (choice.source != Source::nothing) {
    types_.require_label_of(choice.manifest);
    values_.load(Reader{choice.manifest.values});
  }
  if (choice.source != Source::nothing && choice.source != Source::first_values) {
    empty_containers(choice);
    if (choice.source != Source::disk) repair(exchange_, store_, choice.manifest, orders.repair);
    times_.note("repairing");
    dealer.deal_out(exchange_, directory_);
    times_.note("dealing");
  }
  // A job that was killed may have left two commits, and there may be no room for a third.
  if (directory_ && job_.rank() == 0) directory_->remove_older(claim_);

  saver_.go_on_from(choice.manifest.serial, orders.copies);
  if (choice.keeps_commit) {
    drop_surplus(store_, choice.manifest, orders.repair);
    add_sequel(choice, dealer);
  } else {
    commit_anew(choice, dealer);
  }
  times_.note("saving");
  if (choice.commits_attempts &&
      have_added_much(choice.attempts, choice.manifest.attempts.size())) {
    note_progress();
  }
  return choice.must_weigh_again;
}

void Keeper::empty_containers(const RestorePlan::Choice& choice) {
  store_.spares.clear();
  const detail::SharedPartitionMap map = decode_owners(choice.owners, job_.size());
  updates_.partition_map_ = map;
  for (const bool is_scratch : {false, true}) {
    for (const auto& [number, part] : updates_.kept_parts(is_scratch)) {
      if (part->follows_map) part->follow(map);
    }
  }
  // A little less, or a table that was nearly full would come back twice as large.
  const double share = map->share_of(job_.rank()) * 7 / 8;
  for (std::size_t container = 0; container < parts_.size(); ++container) {
    const auto entries =
        static_cast<double>(choice.entries.empty() ? 0 : choice.entries[container]);
    const auto room = static_cast<std::uint64_t>(entries * share);
    const SavedTable& saved = store_.tables[container];
    const bool has_room = saved.entries <= room + room / 5;
    parts_[container]->clear(room, has_room ? saved.slot_order : 0);
  }
}

void Keeper::add_sequel(const RestorePlan::Choice& choice, Dealer& dealer) {
  const std::map<std::size_t, SavedTable> tables = store_.tables;
  HeldCommit started = start_commit(choice.manifest.phases, choice.attempts);
  // The containers still lack what was salvaged.
  store_.tables = tables;
  started.manifest.sequel_of = choice.manifest.serial;
  HeldCommit& sequel = saver_.save_sequel(std::move(started), parts_);
  dealer.take_back_salvage();
  confirm(sequel);
  if (choice.attempts.size() == choice.manifest.attempts.size()) return;

  const detail::KeptPart& part = *parts_[choice.attempts.back().progress.container];
  unresumed_ = part.life;
  seen_at_restore_ = part.updates_seen();
  if (!choice.commits_attempts) return;
  HeldCommit& commit = save(phases_, choice.attempts);
  if (directory_) try_to_replace_on_disk(commit);
  confirm(commit);
}

void Keeper::commit_anew(const RestorePlan::Choice& choice, Dealer& dealer) {
  // What has been dealt out is not freed before the disk has had its turn.
  HeldCommit& commit =
      saver_.save(start_commit(choice.manifest.phases, choice.attempts), parts_, [] {});
  if (choice.source == Source::memory && !commit.manifest.is_untouched()) {
    if (choice.is_written) {
      try_to_replace_on_disk(commit);
    } else {
      write_to_disk(commit);
    }
  }
  if (choice.source == Source::both && !try_to_replace_on_disk(commit)) dealer.keep_dealt();
  confirm(commit);
}

void Keeper::claim_directory(std::span<const Inventory> by_rank) {
  const bool is_lead = job_.rank() == 0;
  TakeOver order;
  if (is_lead) {
    order.predecessors = find_predecessors(by_rank);
    if (!directory_->is_read_only()) order.claim = draw_claim(job_.run_key());
    const auto is_veteran = [](const Inventory& held) { return !held.commits.empty(); };
    const auto veteran = std::ranges::find_if(by_rank, is_veteran);
    if (veteran != by_rank.end()) order.claimer = static_cast<Rank>(veteran - by_rank.begin());
  }
  order = decode<TakeOver>(exchange_.broadcast(encode(order)));
  claim_ = order.claim;
  // A job that can only read can undo nothing.
  if (claim_ == no_claim) return;
  store_.claims.push_back(claim_);
  job_.claims_heard().push_back(claim_);
  // Now any survivor will know the claim for its own job's. And rank 0 was still in the job after
  // it had looked, so none of its predecessors is the claim of those who went on without it.
  exchange_.barrier();
  if (job_.rank() == order.claimer) directory_->take_over(claim_, order.predecessors);
  exchange_.barrier();

  if (!directory_->has_claim(claim_)) {
    throw MisuseError(concat(directory_->path().string(), " is not the directory that rank ",
                             order.claimer,
                             " sees, or another job has just taken "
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
  unresumed_.reset();
  updates_applied_ = 0;
  try {
    require_same_updates(run_rounds(feed, progress));
    commit_phase();
  } catch (const EpochFailed&) {
    // An operation that threw may have left a value half changed.
    if (feed.applied_by_sender != nullptr && !updates_.has_met_error_) {
      salvage(progress, *feed.applied_by_sender);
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
  std::vector<detail::Skips> skips;
  for (const Attempt& attempt : last_commit_->manifest.attempts) {
    skips.push_back({decode_owners(attempt.owner_rule, attempt.ranks), attempt.was_lost(),
                     attempt.attempts_kept});
  }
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
      for (std::size_t attempt = 0; attempt < skips.size(); ++attempt) {
        skips[attempt].left_by_owner = counts[attempt].data();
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
      for (const detail::Tally& tally : *feed.applied_by_sender) updates_applied_ += tally.count;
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

/// The commit stays as it is. So a restore gets this part either as it is now, with its receipts,
/// or as it was, without them.
void Keeper::salvage(Progress progress, std::span<const detail::Tally> applied_by_sender) {
  // The next commit is whole then.
  if (last_commit_ == nullptr) return;
  const Manifest& manifest = last_commit_->manifest;
  const detail::KeptPart& part = *parts_[progress.container];
  receipts_.write(manifest, job_.rank(), progress.rounds_done, applied_by_sender);
  progress.digest += receipts_.digest_of_applied(progress.rounds_done, applied_by_sender);
  SalvagedPart salvaged{{.origin = job_.rank(),
                         .progress = progress,
                         .updates = updates_applied_,
                         .size = {part.entries()},
                         .follows_map = part.follows_map ? 1U : 0U}};
  for (const detail::Tally& tally : applied_by_sender) salvaged.salvage.updates += tally.count;

  store_.tables[progress.container] = {part.entries(), part.slot_order()};
  const ShardId first = manifest.first_shard(job_.rank(), progress.container);
  const ShardId first_receipts = manifest.first_shard(job_.rank(), parts_.size() - 1);
  const bool may_release = part.release && job_.failure();
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    const Bytes& bytes = salvaged.shards[first + shard] = saver_.make_shard(part, shard);
    salvaged.salvage.size.bytes += bytes.size();
    if (may_release) part.release(shard, shards_per_part);
    salvaged.shards[first_receipts + shard] = saver_.make_shard(receipts_.part(), shard);
  }
  last_commit_->salvaged.emplace(job_.rank(), std::move(salvaged));
}

/// It counts as an attempt that has applied nothing.
void Keeper::salvage_unresumed() noexcept {
  if (std::exchange(unresumed_, {}).expired()) return;
  if (last_commit_ == nullptr || restore_number_ != store_.restores) return;
  const Progress& earlier = last_commit_->manifest.attempts.back().progress;
  // Updates of another kind may have come, which a resumable phase would have refused.
  if (parts_[earlier.container]->updates_seen() != seen_at_restore_) return;
  try {
    salvage({earlier.container, earlier.slices}, std::vector<detail::Tally>(job_.size()));
  } catch (const std::exception&) {
    store_.untold_error = std::current_exception();
  }
}

void Keeper::commit_phase() {
  job_.show_life_during([this] {
    align_values();
    HeldCommit& commit = save(phases_ + 1, {});
    write_to_disk(commit);
    confirm(commit);
  });
  note_progress();
  job_.note_commit();
}

/// A job that has started afresh only does again what it had done, and might for ever.
void Keeper::note_progress() {
  if (!has_gone_back_) job_.note_progress();
}

HeldCommit Keeper::start_commit(std::uint64_t phases, std::vector<Attempt> attempts) {
  HeldCommit commit{{next_serial_++,
                     phases,
                     job_.size(),
                     parts_.size(),
                     types_.label(),
                     {},
                     std::move(attempts),
                     encode_owners(*updates_.partition_map())},
                    job_.rank()};
  commit.writer = claim_;
  receipts_.save_only_from(phases);
  for (const detail::KeptPart* const part : parts_) {
    store_.tables[commit.names.size()] = {part->entries(), part->slot_order()};
    commit.names.push_back(part->name);
    commit.sizes.push_back({part->entries()});
  }
  values_.save(commit.manifest.values);
  return commit;
}

HeldCommit& Keeper::save(std::uint64_t phases, std::vector<Attempt> attempts) {
  const std::uint64_t serial = next_serial_;
  return saver_.save(start_commit(phases, std::move(attempts)), parts_,
                     [&] { free_all_but(serial); });
}

std::size_t Keeper::index_of(const detail::KeptPart& part) const {
  return std::ranges::find(parts_, &part) - parts_.begin();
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
  unresumed_.reset();
  commit.is_confirmed = true;
  sent_at_last_commit_.clear();
  for (const auto* part : parts_) sent_at_last_commit_.push_back(part->updates_sent());
  store_.confirmed_phases = phases_ = commit.manifest.phases;
  if (phases_ == 0) store_.first_state = commit.manifest;
  receipts_.drop_those_before(phases_);
  free_all_but(commit.manifest.serial);
}

void Keeper::free_all_but(std::uint64_t serial) {
  const std::uint64_t base = store_.commits.at(serial).manifest.sequel_of;
  bool has_freed = false;
  for (auto next = store_.commits.begin(); next != store_.commits.end();) {
    const auto held = next++;
    if (held->first == base) held->second.salvaged.clear();
    if (held->first == serial || held->first == base) continue;
    if (!std::exchange(has_freed, true)) store_.spares.clear();
    if (&held->second == last_commit_) last_commit_ = nullptr;
    auto older = store_.commits.extract(held);
    for (auto& [id, shard] : older.mapped().shards) store_.spares.give(std::move(shard));
    for (auto& [id, parity] : older.mapped().parities) store_.spares.give(std::move(parity.bytes));
  }
  job_.note_secured(store_);
}

}  // namespace relay::state
