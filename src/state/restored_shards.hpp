// The shards that this process was to deal out in the last restore, for as long as they may be
// needed again: for a container that is made later, for the slices that a resumable phase takes up,
// and for a commit that must carry them along unread.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <vector>

#include "state/dealer.hpp"
#include "state/piece_maker.hpp"

namespace relay::state {

class RestoredShards {
 public:
  using Filter = std::function<bool(const Piece&)>;

  /// Each task has its bytes.
  void take(const RestorePlan::Choice& choice, std::vector<Dealer::Task> tasks);
  void keep_only(const Filter& is_needed);

  /// Whether the commit has slices that have changed that container.
  bool has_slices_in(std::size_t container) const;
  /// Whether it has slices and changes, which a few of so many would have to carry.
  bool would_crowd_carriers(std::size_t container, Rank ranks) const;

  /// Some epochs, unless no container is to be dealt. It replaces the contents of those that are.
  void deal(Exchange& exchange, Store& store, Parts parts, std::vector<bool> is_dealt, Stage stage,
            const detail::PartitionMap& owners) const;
  /// An epoch, if any is wanted. By container: those pieces, cut for this job.
  std::map<std::size_t, std::vector<CarriedPiece>> carry(Exchange& exchange,
                                                         const Filter& is_wanted) const;

 private:
  RestorePlan::Choice choice_;
  std::vector<Dealer::Task> tasks_;
};

}  // namespace relay::state
