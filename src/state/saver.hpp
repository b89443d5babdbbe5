// Packs the pieces that a commit adds, and has other nodes hold copies of the small ones and parity
// of the large ones. All of that is one epoch.
//
// A shard is packed once, unless it replaces so much that both would not fit into the room of one
// plain commit. Then it is dropped when it has been sent, and packed again when the last commit has
// been freed. In between the container itself stands in for it.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "state/commit_places.hpp"
#include "state/parity_exchange.hpp"
#include "state/piece_maker.hpp"

namespace relay::state {

class Saver {
 public:
  Saver(const Job& job, Store& store, Exchange& exchange);

  /// Fills the commit, puts it into the Store, and returns once it outlives `copies` losses. For
  /// `last`, see PieceMaker::agree(). It may call `free_older` at a time when every process has all
  /// that it needs of this one. Those that say that they are leaving get nothing new to hold.
  HeldCommit& save(HeldCommit started, Parts parts, const HeldCommit* last,
                   const std::function<void()>& free_older, bool is_leaving = false);
  /// Whether any process has said so in the last save().
  bool has_leavers() const { return has_leavers_; }
  /// The serial of the last commit whose epoch was done.
  std::uint64_t last_sent() const { return last_sent_; }
  /// Returns whether this process was to hold anything of the leavers'. They still have it.
  bool drop_shards_of_leavers(std::uint64_t serial);

  PieceMaker& pieces() { return pieces_; }

 private:
  void place_around_leavers(bool is_leaving);
  bool is_coded(const Manifest& manifest, const NewPiece& added) const;
  /// It is valid until the next call.
  std::string_view pack(const HeldCommit& commit, Parts parts, ShardId id);
  /// Adds what pack() has last returned to the commit.
  std::string_view keep_packed(HeldCommit& commit, ShardId id);
  void add_own_shards(HeldCommit& commit, Parts parts, NewPiece& added);

  void begin_epoch(HeldCommit& commit, ParityExchange& parity);
  void send_copies(const HeldCommit& commit, std::span<const std::size_t> pieces);
  void send_members(ParityExchange& parity, std::span<const ParityExchange::Member> batch);
  /// Returns the shards that it has dropped.
  std::vector<ShardId> send_large(ParityExchange& parity, HeldCommit& commit, Parts parts,
                                  std::span<const std::size_t> pieces);
  void pass_on_adopted(const HeldCommit& commit, std::span<const std::size_t> pieces);
  RankSet partners_in(const HeldCommit& commit) const;

  Job job_;
  Store& store_;
  Exchange& exchange_;
  CommitPlaces places_;
  PieceMaker pieces_;
  bool has_made_parity_ = false;
  bool has_leavers_ = false;
  std::uint64_t last_sent_ = 0;
  Bytes packed_;
};

}  // namespace relay::state
