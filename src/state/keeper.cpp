#include "state/keeper.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;
using detail::Reader;

Keeper::Keeper(Store& store, const Job& job, detail::Kept kept)
    : store_(store), job_(job), kept_(std::move(kept)), exchange_(job, store.options.conveyor) {
  if (!store.options.directory.empty()) directory_.emplace(store.options.directory);
  const bool is_newcomer = job.generation() > 0 && !job.previous_rank(job.rank());
  if (!std::exchange(store.was_used, true) && !is_newcomer) store.confirmed_phases = 0;
}

void Keeper::restore() {
  std::vector<Inventory> inventories;
  for (const Bytes& bytes : exchange_.gather(encode(take_inventory(store_)))) {
    inventories.push_back(decode<Inventory>(bytes));
  }
  std::vector<Bytes> orders_by_rank;
  if (job_.rank() == 0) {
    const RestorePlan plan = plan_restore(inventories, directory_);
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
  HeldCommit& commit = open_commit(choice.manifest.phases);
  if (choice.source != Source::nothing) save_containers(commit);
  send_copies(commit);
  if (choice.source != Source::disk) write_to_disk(commit);
  confirm(commit);
}

void Keeper::commit() {
  HeldCommit& commit = open_commit(phases_ + 1);
  save_containers(commit);
  send_copies(commit);
  write_to_disk(commit);
  confirm(commit);
}

void Keeper::deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks) {
  const Manifest& manifest = choice.manifest;
  if (manifest.label != kept_.label) {
    throw MisuseError(
        "the last commit has other containers or values than this State. Name the same types and "
        "sizes in the same order, or use another directory");
  }
  Reader values{manifest.values};
  for (const detail::KeptValue& value : kept_.values) value.load(values);

  exchange_.begin([this](Rank /*from*/, std::uint64_t container, const Bytes& entries) {
    kept_.containers[container].load(Reader{entries});
  });
  for (const auto& [id, extent] : tasks) {
    const bool is_on_disk = choice.source == Source::disk;
    Bytes read;
    if (is_on_disk) {
      read = directory_->read_shard(manifest.serial, choice.writer, manifest.origin_of(id), extent);
    }
    const Bytes& shard = is_on_disk ? read : store_.commits.at(manifest.serial).shards.at(id);
    if (shard.empty()) continue;

    const std::size_t container = manifest.container_of(id);
    std::vector<Bytes> by_owner(job_.size());
    kept_.containers[container].deal(Reader{shard}, by_owner);
    std::vector<Message> messages;
    for (Rank owner = 0; owner < job_.size(); ++owner) {
      if (!by_owner[owner].empty()) messages.push_back({owner, container, by_owner[owner]});
    }
    exchange_.send(messages);
  }
  exchange_.finish();
}

HeldCommit& Keeper::open_commit(std::uint64_t phases) {
  Manifest manifest{next_serial_++, phases, job_.size(), kept_.containers.size(), kept_.label, {}};
  for (const detail::KeptValue& value : kept_.values) value.save(manifest.values);
  HeldCommit& commit = store_.commits[manifest.serial] = {manifest, job_.rank(), {}};
  for (std::size_t shard = 0; shard < manifest.shards_per_rank(); ++shard) {
    commit.shards[manifest.first_shard(job_.rank(), 0) + shard] = {};
  }
  return commit;
}

void Keeper::save_container(HeldCommit& commit, std::size_t container) const {
  std::vector<Bytes> shards(shards_per_part);
  kept_.containers[container].save(shards);
  ShardId id = commit.manifest.first_shard(job_.rank(), container);
  for (Bytes& shard : shards) commit.shards[id++] = std::move(shard);
}

void Keeper::save_containers(HeldCommit& commit) const {
  for (std::size_t container = 0; container < kept_.containers.size(); ++container) {
    save_container(commit, container);
  }
}

void Keeper::send_copies(HeldCommit& commit) {
  // Each process shows its manifest to the next, so any that differs is found.
  constexpr std::uint64_t manifest_tag = std::numeric_limits<std::uint64_t>::max();
  const Bytes manifest = encode(commit.manifest);
  std::vector<Message> messages{{(job_.rank() + 1) % job_.size(), manifest_tag, manifest}};

  std::vector<int> node_of_rank(job_.size());
  for (Rank rank = 0; rank < job_.size(); ++rank) node_of_rank[rank] = job_.node_of(rank);
  const auto holders = place_copies(node_of_rank, job_.rank(), store_.options.copies);
  for (const auto& [id, shard] : commit.shards) {
    for (const Rank holder : holders[id % shards_per_part]) messages.push_back({holder, id, shard});
  }

  exchange_.begin([&](Rank from, std::uint64_t tag, Bytes bytes) {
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

void Keeper::confirm(const HeldCommit& commit) {
  store_.confirmed_phases = phases_ = commit.manifest.phases;
  store_.commits.erase(store_.commits.begin(), store_.commits.find(commit.manifest.serial));
}

}  // namespace relay::state
