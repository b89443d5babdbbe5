#include "state/dealer.hpp"

#include <algorithm>
#include <utility>

#include "os/broken_invariant.hpp"
#include "os/mapping.hpp"
#include "state/piece_maker.hpp"
#include "state/receipts.hpp"

namespace relay::state {

using detail::Reader;
using detail::Section;

namespace {

/// Small sections go together, or a large job would send little but headers and padding.
constexpr std::size_t batch_bytes = 1 << 20;

}  // namespace

Dealer::Dealer(const Job& job, Store& store, std::span<const detail::KeptPart* const> parts,
               std::vector<bool> is_dealt, Stage stage, const RestorePlan::Choice& choice,
               std::span<const Task> tasks)
    : rank_(job.rank()),
      store_(store),
      parts_(parts),
      is_dealt_(std::move(is_dealt)),
      choice_(choice),
      tasks_(tasks) {
  dealt_.fill(std::vector<Bytes>(job.size()));
  for (std::size_t container = 0; container < parts.size(); ++container) {
    chains_.push_back(is_dealt_[container] ? chain_of(choice.manifest.pieces, container, stage)
                                           : PieceRange{});
  }
  const std::uint64_t serial = choice.manifest.serial;
  const bool is_known = store.dealt.serial == serial && store.dealt.writer == choice.writer;
  if (choice.uses_disk() && !is_known) store.dealt = {serial, choice.writer};
}

void Dealer::make_room(const detail::PartitionMap& owners) {
  // A little less, or a table that was nearly full would come back twice as large.
  const double share = owners.share_of(rank_) * 7 / 8;
  for (std::size_t container = 0; container < parts_.size(); ++container) {
    if (!is_dealt_[container]) continue;
    const auto entries =
        static_cast<double>(container < choice_.entries.size() ? choice_.entries[container] : 0);
    const auto room = static_cast<std::uint64_t>(entries * share);
    const SavedTable& saved = store_.tables[container];
    const bool has_room = saved.entries <= room + room / 5;
    parts_[container]->clear(room, has_room ? saved.slot_order : 0);
  }
}

std::size_t Dealer::container_of(const Task& task) const {
  return choice_.manifest.container_of(task.shard);
}

bool Dealer::has_receipts_of_attempts(const Task& task) const {
  return !choice_.half_done.attempts.empty() && container_of(task) == choice_.manifest.receipts();
}

const FrozenBytes& Dealer::bytes_of(const Task& task, const std::optional<Directory>& directory) {
  const Manifest& manifest = choice_.manifest;
  if (task.bytes) return *task.bytes;
  if (!task.extent) return store_.commits.at(manifest.serial).shards.at(task.shard);
  std::map<ShardId, FrozenBytes>& read = store_.dealt.shards;
  if (!read.contains(task.shard)) {
    read.emplace(task.shard,
                 directory.value().read_shard(manifest.serial, choice_.writer,
                                              manifest.origin_of(task.shard), *task.extent));
  }
  return read.at(task.shard);
}

void Dealer::deal(const Task& task, const std::optional<Directory>& directory,
                  const std::function<void(std::size_t plain_bytes)>& dealt) {
  const auto deal_section = [&](Section kind, std::string_view plain) {
    std::vector<Bytes>& by_owner = dealt_[static_cast<std::size_t>(kind)];
    if (!plain.empty()) parts_[container_of(task)]->deal(Reader{plain}, {kind, rank_, by_owner});
    dealt(plain.size());
    return true;
  };
  const std::string_view shard = bytes_of(task, directory).view();
  choice_.manifest.is_plain ? deal_section(Section::entries, shard)
                            : detail::for_each_section(shard, deal_section);
}

void Dealer::deal_out(Exchange& exchange, const std::optional<Directory>& directory) {
  // A later piece overrides an earlier one, which another process may deal.
  std::size_t depths = 0;
  for (const PieceRange& chain : chains_) depths = std::max(depths, chain.count);
  std::size_t all_bytes = 0;
  for (std::size_t depth = 0; depth < depths; ++depth)
    all_bytes += deal_pieces_at(depth, exchange, directory);
  if (!choice_.half_done.attempts.empty()) deal_receipts(exchange, directory);
  // The batches grew on the heap, and what that kept of them would come on top of every commit.
  if (all_bytes >= batch_bytes) os::trim_heap();
  check_contents(exchange);
}

void Dealer::check_contents(Exchange& exchange) {
  std::vector<const Piece*> lasts;
  std::vector<Fingerprint> sums;
  for (const PieceRange& chain : chains_) {
    if (chain.count == 0) continue;
    const Piece& last = choice_.manifest.pieces[chain.end() - 1];
    if (last.contents.entries == 0) continue;
    lasts.push_back(&last);
    sums.push_back(fingerprint_of(*parts_[last.container]));
    if (parts_[last.container]->is_digest_exact) digests_[last.container] = sums.back().digest;
  }
  if (sums.empty()) return;
  exchange.add_up_words(std::as_writable_bytes(std::span{sums}));
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const Fingerprint& saved = lasts[index]->contents;
    if (saved.matches(sums[index])) continue;
    throw Error(broken_invariant("a restore gives what was committed", "container ",
                                 lasts[index]->container, " had ", saved.entries,
                                 " entries with the digest ", saved.digest, ", and now has ",
                                 sums[index].entries, " with ", sums[index].digest));
  }
}

std::size_t Dealer::deal_pieces_at(std::size_t depth, Exchange& exchange,
                                   const std::optional<Directory>& directory) {
  exchange.begin(Exchange::small_cell_bytes,
                 [this](Rank /*from*/, std::uint64_t tag, const Bytes& records) {
                   const Section kind = detail::all_sections[tag % dealt_.size()];
                   parts_[tag / dealt_.size()]->load(kind, Reader{records});
                 });
  const Manifest& manifest = choice_.manifest;
  std::size_t all_bytes = 0;
  for (const PieceRange& chain : chains_) {
    if (depth >= chain.count) continue;
    const std::size_t piece = chain.first + depth;
    std::size_t sent_at = all_bytes;
    const auto send_if_due = [&](std::size_t plain_bytes) {
      all_bytes += plain_bytes;
      if (all_bytes - sent_at < batch_bytes) return;
      send_dealt(exchange, manifest.pieces[piece].container);
      sent_at = all_bytes;
    };
    for (const Task& task : tasks_) {
      if (manifest.piece_of(task.shard) == piece && !has_receipts_of_attempts(task))
        deal(task, directory, send_if_due);
    }
    send_dealt(exchange, manifest.pieces[piece].container);
  }
  exchange.finish();
  return all_bytes;
}

void Dealer::send_dealt(Exchange& exchange, std::size_t container) {
  for (std::size_t kind = 0; kind < dealt_.size(); ++kind) {
    std::vector<Bytes>& by_owner = dealt_[kind];
    std::vector<Message> messages;
    for (Rank owner = 0; owner < std::ssize(by_owner); ++owner) {
      if (!by_owner[owner].empty())
        messages.push_back({owner, container * dealt_.size() + kind, by_owner[owner]});
    }
    exchange.send_sparse(messages);
    for (const Message& message : messages) Bytes{}.swap(by_owner[message.target]);
  }
}

/// Each process has about one for every other, so in a large job they are most of what is dealt.
void Dealer::deal_receipts(Exchange& exchange, const std::optional<Directory>& directory) {
  for (const Task& task : tasks_) {
    if (has_receipts_of_attempts(task)) deal(task, directory, [](std::size_t /*plain_bytes*/) {});
  }
  std::vector<Bytes>& by_owner = dealt_[static_cast<std::size_t>(Section::entries)];
  exchange.all_to_all(by_owner, Receipts::receipt_bytes, [&](std::string_view receipt) {
    parts_[choice_.manifest.receipts()]->load(Section::entries, Reader{receipt});
  });
  for (Bytes& entries : by_owner) Bytes{}.swap(entries);
}

void Dealer::keep_dealt() {
  for (const Task& task : tasks_) {
    if (task.extent) continue;
    store_.dealt.shards.insert(
        store_.commits.at(choice_.manifest.serial).shards.extract(task.shard));
  }
}

}  // namespace relay::state
