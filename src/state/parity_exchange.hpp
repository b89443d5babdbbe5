// The two epochs in which a commit's large shards become parity.
//
// In the first, each piece of a shard goes to one of its stripe's holders, who take turns. That one
// adds it to every row. In the second, the holders give each other their sums. So a shard travels
// once, however many rows there are. The code is linear, so where the holders have the parity of
// the last commit, a shard can travel as its difference from that.
//
// A holder keeps its sums for the other rows in its own row's buffer, in the places of the pieces
// that their holders collect. The second epoch swaps those, and so needs next to no more memory.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string_view>
#include <tuple>
#include <vector>

#include "state/exchange.hpp"
#include "state/shard_view.hpp"
#include "state/store.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {

class ParityExchange {
 public:
  /// It marks the messages that are for receive().
  static constexpr std::uint64_t flag = std::uint64_t{1} << 61;

  /// `earlier` is null in all processes, or in all the last commit, whose stripes had these seats.
  ParityExchange(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                 const HeldCommit* earlier);

  /// In the first epoch. `shard` is null if it is no member any more, and `before` is empty if
  /// it was none in the earlier commit.
  void send_shard(ShardId id, const StripeSeat& seat, ShardView* shard, std::string_view before);
  void receive(Rank from, std::uint64_t tag, std::string_view bytes);
  /// The second epoch. Once that is done, it adds this process's rows to the commit.
  void finish();

 private:
  /// It comes before a sender's pieces of one stripe. A member's Stripe::Member follows them.
  struct Heading {
    ShardId stripe = 0;
    std::vector<Rank> holders = {};
    std::uint64_t column = 0;
    std::uint64_t sent_bytes = 0;

    static auto fields(auto& self) {
      return std::tie(self.stripe, self.holders, self.column, self.sent_bytes);
    }
  };

  struct Sums {
    Stripe stripe;
    std::vector<Rank> holders;
    std::uint32_t own_row = 0;
    /// The most that any sender has.
    std::size_t sent_bytes = 0;
    /// Whole rounds of one piece for each row.
    Bytes bytes;
    /// By piece: whether it has been swapped out.
    std::vector<bool> is_vacated;
  };

  /// Sums that had to make room before their turn to be sent. They wait without their zeros, since
  /// no full link holds back a holder whose sums are mostly those.
  struct Outgoing {
    const Sums* sums = nullptr;
    std::size_t place = 0;
    Bytes bytes;
    /// As in a Message.
    std::size_t unpacked_size = 0;
  };

  struct Sender {
    Sums* sums = nullptr;
    std::uint64_t column = 0;
  };

  void send_piece(Rank target, std::size_t piece, std::string_view bytes);
  void take_heading(Rank from, const Heading& heading);
  void start_sums(Sums& sums, const Heading& heading);
  std::string_view earlier_row_of(ShardId stripe) const;
  void vacate(Sums& sums, std::size_t place);
  void send_outgoing();

  Exchange& exchange_;
  SpareBuffers& spares_;
  HeldCommit& commit_;
  const HeldCommit* earlier_;
  /// By stripe.
  std::map<ShardId, Sums> sums_;
  std::map<Rank, Sender> senders_;
  std::deque<Outgoing> outgoing_;
};

}  // namespace relay::state
