// How a commit's large shards become parity, within the epoch that also has its copies.
//
// Each chunk of a shard goes to one of its stripe's holders, who take turns. That one adds it to
// every row, and gives the others their sums once it has that chunk of all members. So a shard
// travels once, however many rows there are.
//
// A round is one chunk for each row. A holder keeps a round's sums for the other rows in its own
// row's buffer, in the places of the chunks that their holders collect. Those are then swapped,
// which needs next to no more memory.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "state/exchange.hpp"
#include "state/store.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {

class ParityExchange {
 public:
  /// It marks the messages that are for receive().
  static constexpr std::uint64_t flag = std::uint64_t{1} << 62;

  struct Member {
    ShardId id = 0;
    std::string_view bytes;
  };

  /// Every process must send all its shards of the `coded_pieces`, which are the manifest's.
  ParityExchange(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                 const StripePlaces& places, std::span<const std::size_t> coded_pieces);

  /// They go side by side, so that many routes are busy.
  void send(std::span<const Member> members);
  void receive(Rank from, std::uint64_t tag, Bytes bytes);
  /// Returns once this process's rows are in the commit, and it has nothing left to send.
  void finish_rows();

 private:
  /// How all shards of one piece are cut.
  struct Chunks {
    std::size_t bytes = 0;

    std::size_t count_in(std::size_t length) const { return (length + bytes - 1) / bytes; }
    /// It is empty past the end.
    std::string_view of(std::string_view block, std::size_t chunk) const;
  };

  struct Row {
    const RowPlace* place = nullptr;
    Stripe stripe;
    Chunks chunks;
    std::map<Rank, std::uint64_t> column_of_rank = {};
    /// Whole rounds.
    Bytes bytes = {};
    /// By round: how many members' chunks have been announced and have not come.
    std::vector<std::uint32_t> missing = {};
    std::size_t rounds_swapped = 0;
    /// By chunk: sums that have come before their place was free.
    std::map<std::size_t, Bytes> early = {};
    std::size_t sums_come = 0;

    /// In each round, the chunk that this row's holder collects.
    std::size_t chunk_of(std::size_t row, std::size_t round) const;
    bool has_all_members() const { return stripe.members.size() == place->seats; }
    bool is_whole() const;
  };

  Chunks chunks_of(ShardId shard, std::size_t rows) const;
  ShardId stripe_of(ShardId member) const;
  void take_member(Row& row, Rank from, const Stripe::Member& member);
  void swap_finished_rounds();
  void swap_round(Row& row);

  Exchange& exchange_;
  SpareBuffers& spares_;
  HeldCommit& commit_;
  const StripePlaces& places_;
  /// By stripe.
  std::map<ShardId, Row> rows_;
};

}  // namespace relay::state
