// A gateway's end of the lanes that lead through it. It takes in the blocks that its node's
// processes have sealed, gives them back once they have left, and wakes those who wait for one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/block_pool.hpp"
#include "link/lane_writer.hpp"

namespace relay {

/// A link that can be the exit of lanes.
class LaneExit : public Link {
 public:
  /// Takes the block over, after all that it has taken before. A full one counts as sent for that
  /// reason. Any other waits for the next send(), as a window does, and the result means nothing.
  virtual Holding adopt(Block& block, bool is_full) = 0;
};

class LaneIntake {
 public:
  struct Settings {
    /// Waking every writer for the same few blocks would waste all but one wake-up on a shared
    /// core.
    bool wakes_in_turn = false;
    /// How long a writer may be passed over: the one that was woken instead may be paused.
    Duration patience{};
    /// So may one that has promised more, which therefore counts only for this long.
    Duration promise_lasts{};
  };

  struct Delivery {
    Block* block = nullptr;
    int exit = 0;
    std::size_t items = 0;
    bool is_full = false;
  };

  /// `wakers` goes by writer.
  LaneIntake(std::shared_ptr<LanePool> pool, std::vector<std::function<void()>> wakers,
             const Settings& settings);

  /// A writer may begin earlier. Its blocks then keep.
  void begin(const Cargo& cargo) { cargo_ = cargo; }
  void set_leaving(int blocks) { pool_->set_leaving(blocks); }
  void set_burst(int blocks) { pool_->set_burst(blocks); }

  /// Finds out what has been sealed, and who has promised more.
  void look(Time now);
  /// The oldest block that look() has found.
  std::optional<Delivery> next();
  bool has_arrivals();
  Time expects_more_until() const { return expects_more_until_; }
  /// One that began this epoch with another item size.
  std::optional<int> mismatched_writer() const { return mismatched_writer_; }
  bool is_awaited(int exit) const { return pool_->waiting(exit).load() != 0; }

  int free_blocks() const { return pool_->free_blocks(); }
  int low_water() const { return pool_->low_water(); }
  /// Before giving back many, so that their cache misses overlap.
  void prefetch_label(const Block& block) const {
    __builtin_prefetch(&pool_->label_of(number_of(block)).exit);
  }
  void give_back(Block& block);
  /// Call at the end of each turn. Returns when to call again at the latest.
  Time wake_writers(Time now);

  // Its writers are also the gateways of this process's own lanes.

  /// Takes those outlets, by gateway, into its turns. Returns what their lanes are to share.
  std::shared_ptr<LaneWriter> serve_outlets(
      const std::vector<std::shared_ptr<LaneOutlet>>& outlets);
  /// Call once the lanes have been flushed.
  void wake_gateways();

 private:
  using Writers = LanePool::Writers;

  /// Returns the writers of what it has found.
  Writers collect();
  bool is_first_ready();
  LanePool::BlockNumber number_of(const Block& block) const {
    return static_cast<LanePool::BlockNumber>(&block - blocks_.data());
  }
  Writers choose_in_turn(Writers candidates);

  std::shared_ptr<LanePool> pool_;
  std::vector<std::function<void()>> wakers_;
  Settings settings_;
  Cargo cargo_;
  /// By number.
  std::vector<Block> blocks_;
  BlockChain arrived_;
  std::optional<int> mismatched_writer_;

  Writers streaming_ = 0;
  /// By writer, while it is streaming.
  std::vector<Time> promised_until_;
  Time expects_more_until_{};

  /// Since the last wake_writers(), a block has come back or a stream has ended.
  bool has_news_for_writers_ = false;
  Time passed_over_due_ = never;
  int last_woken_ = 0;
  Writers to_wake_ = 0;
  std::shared_ptr<LaneWriter> own_writer_;
};

}  // namespace relay
