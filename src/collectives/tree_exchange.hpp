// One epoch in which each edge of the tree carries at most one message each way. Messages of any
// size travel as cells, and each says which call its sender is in.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "collectives/code_location.hpp"
#include "relay/byte_conveyor.hpp"
#include "relay/collectives/detail/call.hpp"
#include "route/rank_tree.hpp"

namespace relay::collectives {

using Bytes = std::vector<std::byte>;

/// Thrown by receive(), send() and finish().
struct EpochFailed {};

class TreeExchange : private ByteConveyor {
 public:
  TreeExchange(const Job& job, const ConveyorOptions& options,
               std::size_t max_item_bytes = cell_bytes);

  using ByteConveyor::enter;
  using ByteConveyor::job;
  using ByteConveyor::statistics;

  /// Another thread was in a call. That one fails the job, and this one may touch nothing.
  void note_refused_thread() { has_refused_thread_ = true; }
  std::optional<Failure> failure() const;

  const RankTree& tree() const { return tree_; }
  /// For other epochs between the collectives.
  ByteConveyor& conveyor() { return *this; }

  void begin(const detail::CollectiveCall& call);
  Bytes receive(Rank neighbour);
  void send(std::span<const Rank> neighbours, std::span<const std::byte> bytes);
  void finish();
  /// Fails the job for the exception that is being handled, and waits until the epoch has failed.
  void abandon();

 private:
  static constexpr std::size_t cell_bytes = 64;

  /// A message's first cell starts with this.
  struct Header {
    /// The lowest byte is the kind of call, and the rest a hash of what must be alike in it.
    std::uint64_t signature = 0;
    std::uint64_t size = 0;
    CodeLocation operation;
  };

  struct Inbox {
    Rank from = 0;
    /// Nothing until the first cell has come.
    std::optional<std::size_t> size;
    Bytes bytes;
  };

  Inbox& inbox_of(Rank neighbour);
  /// Returns whether the epoch goes on.
  bool take_turn(bool no_more_pushes);
  void take_cell(Rank from, std::span<const std::byte> cell);
  void reject(Rank from, std::uint64_t signature);

  Job job_to_abort_;
  RankTree tree_;
  /// By ascending rank.
  std::vector<Inbox> inboxes_;
  std::uint64_t signature_ = 0;
  CodeLocation operation_;
  bool has_aborted_ = false;
  std::atomic<bool> has_refused_thread_ = false;
};

/// The rest of a collective after begin(). If it throws, the caller must see that the job fails.
Bytes complete(TreeExchange& exchange, const detail::CollectiveCall& call);

}  // namespace relay::collectives
