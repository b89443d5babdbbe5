#include "state/copies.hpp"

#include <array>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "os/text.hpp"
#include "state/delta.hpp"

namespace relay::state {
namespace {

/// In a message's tag, beside the number of its shard.
constexpr std::uint64_t delta_flag = std::uint64_t{1} << 62;
/// Deltas are made and sent in batches, so that they take little memory.
constexpr std::size_t batch_bytes = 1 << 20;

/// Against the copies that were made of the base's shard. Nothing if it should be sent whole.
std::optional<ChangedWords> changes_since(const HeldCommit& base, ShardId id, const Bytes& shard) {
  const auto earlier = base.shards.find(id);
  if (earlier == base.shards.end()) return std::nullopt;
  std::optional<ChangedWords> changes = find_changes(earlier->second, shard);
  return changes && does_delta_pay(*changes) ? changes : std::nullopt;
}

/// Returns the copies that have not been sent.
std::set<Copy> send_deltas(Exchange& exchange, const HeldCommit& commit, std::set<Copy> copies,
                           const Base& base) {
  if (base.commit == nullptr) return copies;
  std::map<ShardId, std::vector<Rank>> holders_by_id;
  for (const Copy& copy : copies) {
    if (base.copies.contains(copy))
      holders_by_id[copy.shard].push_back(static_cast<Rank>(copy.holder));
  }

  std::list<Bytes> deltas;
  std::vector<Message> messages;
  std::size_t batched_bytes = 0;
  for (const auto& [id, holders] : holders_by_id) {
    const Bytes& shard = commit.shards.at(id);
    const std::optional<ChangedWords> changes = changes_since(*base.commit, id, shard);
    if (!changes) continue;
    append_delta(deltas.emplace_back(), shard, *changes);
    for (const Rank holder : holders) {
      messages.push_back({holder, id | delta_flag, deltas.back()});
      copies.erase({id, holder});
    }
    batched_bytes += deltas.back().size();
    if (batched_bytes < batch_bytes) continue;
    exchange.send(std::exchange(messages, {}));
    deltas.clear();
    batched_bytes = 0;
  }
  exchange.send(messages);
  return copies;
}

Bytes rebuild(const Base& base, ShardId id, std::string_view delta, SpareBuffers& spares) {
  if (base.commit == nullptr || !base.commit->shards.contains(id)) {
    throw Error("changes have come for a part of a commit of which no copy is held");
  }
  const Bytes& earlier = base.commit->shards.at(id);
  Bytes shard = spares.take(earlier.size());
  apply_delta(earlier, delta, shard);
  return shard;
}

}  // namespace

void send_copies(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                 const std::set<Copy>& copies, const Base& base, ParityExchange* parity) {
  const Bytes manifest = detail::encode(commit.manifest);
  exchange.begin(Exchange::large_cell_bytes, [&, manifest, parity](Rank from, std::uint64_t tag,
                                                                   Bytes bytes) {
    if (tag == comparison_tag) {
      if (bytes == manifest) return;
      throw MisuseError(concat("its State differs from that of rank ", from,
                               ". All processes must keep the same containers, and equal values"));
    }
    if ((tag & ParityExchange::flag) != 0) return parity->receive(from, tag, bytes);
    const ShardId id = tag & ~delta_flag;
    if (tag == id) return void(commit.shards[id] = std::move(bytes));
    // A restore takes any shard that it finds for whole, so it is rebuilt before it is entered.
    commit.shards.insert_or_assign(id, rebuild(base, id, bytes, spares));
    spares.give(std::move(bytes));
  });
  const Rank next = (commit.origin + 1) % commit.manifest.ranks;
  exchange.send(std::array{Message{next, comparison_tag, manifest}});

  std::vector<Message> whole;
  for (const auto& [id, holder] : send_deltas(exchange, commit, copies, base)) {
    whole.push_back({static_cast<Rank>(holder), id, commit.shards.at(id)});
  }
  exchange.send_sparse(whole);
}

}  // namespace relay::state
