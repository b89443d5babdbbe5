#include "state/restored_shards.hpp"

#include <algorithm>
#include <utility>

namespace relay::state {

void RestoredShards::take(const RestorePlan::Choice& choice, std::vector<Dealer::Task> tasks) {
  choice_ = {};
  if (choice.has_shards())
    choice_ = {.source = Source::memory, .manifest = choice.manifest, .entries = choice.entries};
  tasks_ = std::move(tasks);
}

void RestoredShards::keep_only(const Filter& is_needed) {
  const Manifest& manifest = choice_.manifest;
  std::erase_if(tasks_, [&](const Dealer::Task& task) {
    return !is_needed(manifest.pieces[manifest.piece_of(task.shard)]);
  });
}

bool RestoredShards::has_slices_in(std::size_t container) const {
  return std::ranges::any_of(choice_.manifest.pieces, [&](const Piece& piece) {
    return piece.container == container && piece.is_of_slices != 0;
  });
}

bool RestoredShards::would_crowd_carriers(std::size_t container, Rank ranks) const {
  const auto has_changes = [&](const Piece& piece) {
    return piece.container == container && piece.depth > 0;
  };
  return ranks > 2 * choice_.manifest.ranks && has_slices_in(container) &&
         std::ranges::any_of(choice_.manifest.pieces, has_changes);
}

void RestoredShards::deal(Exchange& exchange, Store& store, Parts parts, std::vector<bool> is_dealt,
                          Stage stage, const detail::PartitionMap& owners) const {
  Dealer dealer{exchange.job(), store, parts, std::move(is_dealt), stage, choice_, tasks_};
  dealer.make_room(owners);
  dealer.deal_out(exchange, std::nullopt);
}

/// A reader applies changes to the pieces of the same process, so all shards of one origin stay
/// together if they are of a chain with changes.
std::map<std::size_t, std::vector<CarriedPiece>> RestoredShards::carry(
    Exchange& exchange, const Filter& is_wanted) const {
  const Manifest& manifest = choice_.manifest;
  std::map<std::size_t, std::vector<CarriedPiece>> chains;
  std::map<std::size_t, std::size_t> link_by_piece;
  for (std::size_t place = 0; place < manifest.pieces.size(); ++place) {
    const Piece& piece = manifest.pieces[place];
    if (!is_wanted(piece)) continue;
    link_by_piece[place] = chains[piece.container].size();
    chains[piece.container].push_back({piece, std::vector<Bytes>(shards_per_part)});
  }
  if (chains.empty()) return chains;

  std::vector<Message> messages;
  for (const Dealer::Task& task : tasks_) {
    const auto link = link_by_piece.find(manifest.piece_of(task.shard));
    if (link == link_by_piece.end()) continue;
    const std::vector<CarriedPiece>& chain = chains.at(manifest.container_of(task.shard));
    const std::size_t next = link->second + 1;
    const bool is_alone = chain[link->second].piece.depth == 0 &&
                          (next == chain.size() || chain[next].piece.depth == 0);
    const ShardId leader = is_alone ? task.shard : task.shard - task.shard % shards_per_part;
    const auto carrier = static_cast<Rank>(spread_shard(manifest, leader, exchange.job().size()));
    messages.push_back({carrier, task.shard, task.bytes->view()});
  }
  exchange.begin(Exchange::large_cell_bytes, [&](Rank /*from*/, ShardId id, const Bytes& shard) {
    const std::size_t link = link_by_piece.at(manifest.piece_of(id));
    chains.at(manifest.container_of(id)).at(link).shards[id % shards_per_part] += shard;
  });
  exchange.send_sparse(messages);
  exchange.finish();
  return chains;
}

}  // namespace relay::state
