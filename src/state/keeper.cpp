#include "state/keeper.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;

namespace {

constexpr const char* must_resume_alike =
    "this phase was begun by run_resumable(). Call that again, with the same container and slices";

std::vector<int> nodes_of(const Job& job) {
  std::vector<int> node_of_rank(job.size());
  for (Rank rank = 0; rank < job.size(); ++rank) node_of_rank[rank] = job.node_of(rank);
  return node_of_rank;
}

}  // namespace

Keeper::Keeper(Store& store, Updates& updates, detail::KeptValues values)
    : store_(store),
      updates_(updates),
      job_(updates.job()),
      values_(std::move(values)),
      exchange_(job_, store.options.conveyor, store.spares),
      holders_by_shard_(place_copies(nodes_of(job_), job_.rank(), store.options.copies)),
      makers_(order_makers(nodes_of(job_))),
      receipts_(makers_) {
  if (!store.options.directory.empty()) directory_.emplace(store.options.directory);
  const bool is_newcomer = job_.generation() > 0 && !job_.previous_rank(job_.rank());
  if (!std::exchange(store.was_used, true) && !is_newcomer) store.confirmed_phases = 0;
}

void Keeper::list_parts() {
  parts_by_number_ = updates_.kept_parts();
  label_ = values_.label;
  for (const auto& [number, part] : parts_by_number_) {
    if (!part->save) {
      throw MisuseError(
          "a State can keep only plain values, strings, and vectors of those. Give the container "
          "that has others the option is_scratch");
    }
    parts_.push_back(part);
    label_ = detail::hash_key(label_ + 1) ^ part->label;
  }
  parts_.push_back(&receipts_.part());
}

void Keeper::require_same_parts() const {
  if (updates_.kept_parts() == parts_by_number_) return;
  throw MisuseError(
      "a container has been made or destroyed since the restore, and is not scratch. Make it "
      "before, or give it the option is_scratch");
}

void Keeper::restore() {
  list_parts();
  std::vector<Inventory> inventories;
  for (const Bytes& bytes : exchange_.gather(encode(take_inventory(store_)))) {
    inventories.push_back(decode<Inventory>(bytes));
  }
  std::vector<Bytes> orders_by_rank;
  if (job_.rank() == 0) {
    const RestorePlan plan = plan_restore(inventories, directory_, store_.options.may_start_afresh);
    // After the choice, which may be a commit whose publisher did not live to sync its name.
    if (directory_) directory_->make_durable();
    for (const auto& tasks : plan.tasks_by_rank) {
      orders_by_rank.push_back(encode(plan.choice) + encode(tasks));
    }
  }
  const Bytes orders = exchange_.scatter(orders_by_rank);
  Reader reader{orders};
  const auto choice = reader.take<RestorePlan::Choice>();
  next_serial_ = choice.next_serial;
  writer_ = choice.next_writer;

  // Those that are newer are not whole, and never will be.
  store_.commits.erase(store_.commits.upper_bound(choice.manifest.serial), store_.commits.end());
  if (choice.source != Source::nothing) {
    deal_out(choice, reader.take<std::vector<RestorePlan::Task>>());
  }

  // The loss took copies along, so make new ones. A program makes its first state again by itself.
  HeldCommit& commit = open_commit(choice.manifest.phases, choice.manifest.attempts);
  if (choice.source != Source::nothing) save_parts(commit);
  send_copies(commit);
  if (choice.source != Source::disk) write_to_disk(commit);
  confirm(commit);
}

void Keeper::commit() {
  require_same_parts();
  if (!last_commit_->manifest.attempts.empty()) throw MisuseError(must_resume_alike);
  commit_phase();
}

void Keeper::run_feed(const detail::Feed& feed) {
  require_same_parts();
  Progress progress = start_feed(feed);
  try {
    run_rounds(feed, progress);
    commit_phase();
  } catch (const EpochFailed&) {
    if (feed.applied_by_sender != nullptr) salvage(progress, *feed.applied_by_sender);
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

void Keeper::run_rounds(const detail::Feed& feed, Progress& progress) {
  std::uint64_t sent = sent_at_last_commit_[progress.container];
  const std::uint64_t place = std::ranges::find(makers_, job_.rank()) - makers_.begin();
  for (;; ++progress.rounds_done) {
    if (feed.applied_by_sender != nullptr) {
      feed.applied_by_sender->assign(job_.size(), 0);
      if (feed.part->updates_sent() != sent) {
        throw MisuseError("run_resumable: its container got other updates since the last commit");
      }
    }
    const std::uint64_t first_slice = progress.rounds_done * job_.size();
    if (first_slice >= feed.slices) return;

    if (const std::uint64_t slice = first_slice + place; slice < feed.slices) {
      SkipCounts counts = receipts_.skips_for(slice, last_commit_->manifest.attempts);
      std::vector<detail::Skips> skips;
      for (auto& by_owner : counts) {
        skips.push_back({detail::Divisor{by_owner.size()}, by_owner.data()});
      }
      sent += feed.send_slice(slice, skips);
      if (!job_.failure() && is_any_left(counts)) {
        throw MisuseError("run_resumable: slice " + std::to_string(slice) +
                          " gave other updates than before the loss");
      }
    }
    if (updates_.finish() == Status::failed) throw EpochFailed{};
  }
}

/// The copies that others hold stay as they are. So a restore gets this part either as it is now,
/// with its receipts, or as it was, without them.
void Keeper::salvage(const Progress& progress, std::span<const std::uint64_t> applied_by_sender) {
  receipts_.write(last_commit_->manifest, job_.rank(), progress.rounds_done, applied_by_sender);
  save_part(*last_commit_, *parts_[progress.container]);
  save_part(*last_commit_, receipts_.part());
  last_commit_->salvaged = progress;
}

void Keeper::commit_phase() {
  HeldCommit& commit = open_commit(phases_ + 1, {});
  save_parts(commit);
  send_copies(commit);
  write_to_disk(commit);
  confirm(commit);
}

void Keeper::deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks) {
  const Manifest& manifest = choice.manifest;
  if (manifest.label != label_) {
    throw MisuseError(
        "the last commit has other containers or values than this State. Make the same types and "
        "sizes in the same order, or use another directory");
  }
  values_.load(Reader{manifest.values});

  exchange_.begin(Exchange::small_cell_bytes,
                  [this](Rank /*from*/, std::uint64_t container, const Bytes& entries) {
                    parts_[container]->load(Reader{entries});
                  });
  // Small shards go together, or a large job would send little but headers and padding.
  constexpr std::size_t batch_bytes = 1 << 20;
  std::vector<Bytes> by_owner(job_.size());
  std::size_t batched_bytes = 0;
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    const auto& [id, extent] = tasks[index];
    const bool is_on_disk = choice.source == Source::disk;
    Bytes read;
    if (is_on_disk) {
      read = directory_->read_shard(manifest.serial, choice.writer, manifest.origin_of(id), extent);
    }
    const Bytes& shard = is_on_disk ? read : store_.commits.at(manifest.serial).shards.at(id);
    const std::size_t container = manifest.container_of(id);
    if (!shard.empty()) parts_[container]->deal(Reader{shard}, by_owner);
    batched_bytes += shard.size();

    const bool has_more =
        index + 1 < tasks.size() && manifest.container_of(tasks[index + 1].shard) == container;
    if (has_more && batched_bytes < batch_bytes) continue;
    send_dealt(container, by_owner);
    batched_bytes = 0;
  }
  exchange_.finish();
}

void Keeper::send_dealt(std::size_t container, std::span<Bytes> by_owner) {
  std::vector<Message> messages;
  for (Rank owner = 0; owner < job_.size(); ++owner) {
    if (!by_owner[owner].empty()) messages.push_back({owner, container, by_owner[owner]});
  }
  exchange_.send(messages);
  for (Bytes& entries : by_owner) Bytes{}.swap(entries);
}

HeldCommit& Keeper::open_commit(std::uint64_t phases, std::vector<Attempt> attempts) {
  Manifest manifest{next_serial_++, phases, job_.size(),        parts_.size(),
                    label_,         {},     std::move(attempts)};
  values_.save(manifest.values);
  HeldCommit& commit = store_.commits[manifest.serial] = {manifest, job_.rank(), {}, {}};
  for (std::size_t shard = 0; shard < manifest.shards_per_rank(); ++shard) {
    commit.shards[manifest.first_shard(job_.rank(), 0) + shard] = {};
  }
  return commit;
}

std::size_t Keeper::index_of(const detail::KeptPart& part) const {
  return std::ranges::find(parts_, &part) - parts_.begin();
}

void Keeper::save_part(HeldCommit& commit, const detail::KeptPart& part) const {
  std::vector<Bytes> shards(shards_per_part);
  part.save(shards, [this](std::size_t bytes) {
    Bytes buffer = store_.spares.take(bytes);
    buffer.clear();
    return buffer;
  });
  ShardId id = commit.manifest.first_shard(job_.rank(), index_of(part));
  for (Bytes& shard : shards) commit.shards[id++] = std::move(shard);
}

void Keeper::save_parts(HeldCommit& commit) const {
  for (const detail::KeptPart* const part : parts_) save_part(commit, *part);
}

void Keeper::send_copies(HeldCommit& commit) {
  // Each process shows its manifest to the next, so any that differs is found.
  constexpr std::uint64_t manifest_tag = std::numeric_limits<std::uint64_t>::max();
  const Bytes manifest = encode(commit.manifest);
  std::vector<Message> messages{{(job_.rank() + 1) % job_.size(), manifest_tag, manifest}};

  for (const auto& [id, shard] : commit.shards) {
    for (const Rank holder : holders_by_shard_[id % shards_per_part]) {
      messages.push_back({holder, id, shard});
    }
  }

  exchange_.begin(Exchange::large_cell_bytes, [&](Rank from, std::uint64_t tag, Bytes bytes) {
    if (tag != manifest_tag) {
      commit.shards[tag] = std::move(bytes);
    } else if (bytes != manifest) {
      throw MisuseError("its State differs from that of rank " + std::to_string(from) +
                        ". All processes must keep the same containers, and equal values");
    }
  });
  exchange_.send(messages);
  exchange_.finish();
}

void Keeper::write_to_disk(const HeldCommit& commit) {
  if (!directory_) return;
  const Manifest& manifest = commit.manifest;
  std::vector<std::string_view> own;
  for (const auto& [id, shard] : commit.shards) {
    if (manifest.origin_of(id) == job_.rank()) own.push_back(shard);
  }
  const auto extents = directory_->write_shards(manifest.serial, writer_, job_.rank(), own);

  WrittenCommit written{manifest, writer_, {}};
  for (const Bytes& bytes : exchange_.gather(encode(extents))) {
    std::ranges::copy(decode<std::vector<Extent>>(bytes), std::back_inserter(written.extents));
  }
  if (job_.rank() == 0) directory_->publish(written);
  exchange_.barrier();
  // Only now, or a rank 0 that was left behind could remove what the survivors are reading.
  if (job_.rank() == 0) directory_->remove_before(manifest.serial);
}

void Keeper::confirm(HeldCommit& commit) {
  last_commit_ = &commit;
  sent_at_last_commit_.clear();
  for (const auto* part : parts_) sent_at_last_commit_.push_back(part->updates_sent());
  store_.confirmed_phases = phases_ = commit.manifest.phases;
  receipts_.drop_those_before(phases_);
  store_.spares.clear();
  while (store_.commits.begin()->first != commit.manifest.serial) {
    auto older = store_.commits.extract(store_.commits.begin());
    for (auto& [id, shard] : older.mapped().shards) store_.spares.give(std::move(shard));
  }
}

}  // namespace relay::state
