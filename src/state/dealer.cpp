#include "state/dealer.hpp"

#include <utility>

#include "os/mapping.hpp"
#include "state/receipts.hpp"

namespace relay::state {

using detail::Reader;
using From = RestorePlan::Task::From;

Dealer::Dealer(const Job& job, Store& store, std::span<const detail::KeptPart* const> parts,
               const RestorePlan::Choice& choice, std::span<const Task> tasks)
    : rank_(job.rank()),
      store_(store),
      parts_(parts),
      choice_(choice),
      tasks_(tasks),
      by_owner_(job.size()) {}

std::size_t Dealer::container_of(const Task& task) const {
  return choice_.manifest.container_of(task.shard);
}

bool Dealer::has_receipts_of_attempts(const Task& task) const {
  return !choice_.half_done.attempts.empty() && container_of(task) + 1 == parts_.size();
}

const Bytes& Dealer::bytes_of(const Task& task, const std::optional<Directory>& directory) {
  const Manifest& manifest = choice_.manifest;
  if (task.from == From::commit) return store_.commits.at(manifest.serial).shards.at(task.shard);
  std::map<ShardId, Bytes>& read = store_.dealt.shards;
  if (!read.contains(task.shard)) {
    read.emplace(task.shard,
                 directory.value().read_shard(manifest.serial, choice_.writer,
                                              manifest.origin_of(task.shard), task.extent));
  }
  return read.at(task.shard);
}

void Dealer::deal_out(Exchange& exchange, const std::optional<Directory>& directory) {
  const std::uint64_t serial = choice_.manifest.serial;
  const bool is_known = store_.dealt.serial == serial && store_.dealt.writer == choice_.writer;
  if (choice_.source != Source::memory && !is_known) store_.dealt = {serial, choice_.writer};

  exchange.begin(Exchange::small_cell_bytes,
                 [this](Rank /*from*/, std::uint64_t container, const Bytes& entries) {
                   parts_[container]->load(Reader{entries});
                 });
  // Small shards go together, or a large job would send little but headers and padding.
  constexpr std::size_t batch_bytes = 1 << 20;
  std::size_t batched_bytes = 0;
  std::size_t all_bytes = 0;
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    const Task& task = tasks_[index];
    if (has_receipts_of_attempts(task)) continue;
    const Bytes& shard = bytes_of(task, directory);
    const std::size_t container = container_of(task);
    if (!shard.empty()) parts_[container]->deal(Reader{shard}, {rank_, by_owner_});
    batched_bytes += shard.size();
    all_bytes += shard.size();

    const bool has_more = index + 1 < tasks_.size() && container_of(tasks_[index + 1]) == container;
    if (has_more && batched_bytes < batch_bytes) continue;
    send_dealt(exchange, container);
    batched_bytes = 0;
  }
  exchange.finish();
  if (!choice_.half_done.attempts.empty()) deal_receipts(exchange, directory);
  // The batches grew on the heap, and what that kept of them would come on top of every commit.
  if (all_bytes >= batch_bytes) os::trim_heap();
}

void Dealer::send_dealt(Exchange& exchange, std::size_t container) {
  std::vector<Message> messages;
  for (Rank owner = 0; owner < std::ssize(by_owner_); ++owner) {
    if (!by_owner_[owner].empty()) messages.push_back({owner, container, by_owner_[owner]});
  }
  exchange.send_sparse(messages);
  for (Bytes& entries : by_owner_) Bytes{}.swap(entries);
}

/// Each process has about one for every other, so in a large job they are most of what is dealt.
void Dealer::deal_receipts(Exchange& exchange, const std::optional<Directory>& directory) {
  const detail::KeptPart& receipts = *parts_.back();
  for (const Task& task : tasks_) {
    if (!has_receipts_of_attempts(task)) continue;
    receipts.deal(Reader{bytes_of(task, directory)}, {rank_, by_owner_});
  }
  exchange.all_to_all(by_owner_, Receipts::receipt_bytes,
                      [&](std::string_view receipt) { receipts.load(Reader{receipt}); });
  for (Bytes& entries : by_owner_) Bytes{}.swap(entries);
}

void Dealer::keep_dealt() {
  for (const Task& task : tasks_) {
    if (task.from != From::commit) continue;
    store_.dealt.shards.insert(
        store_.commits.at(choice_.manifest.serial).shards.extract(task.shard));
  }
}

}  // namespace relay::state
