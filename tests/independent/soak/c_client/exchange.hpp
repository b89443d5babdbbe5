// One process's traffic in one epoch of a lane. An item's size and bytes follow from its epoch,
// sender, target and position, so the target can tell a wrong one, even in a failed epoch.
#pragma once

#include "../../client/epoch.hpp"
#include "lane.hpp"

namespace audit::soak {

struct Plan {
  Word key = 0;
  std::size_t item_bytes = 16;  ///< Or any_size.
  Word items = 0;               ///< To push at first.
  int hot_rank = 0;
  Word hot_percent = 0;
  Word flood_until_ns = 0;
  Word caused_items = 0;  ///< If any, each delivery causes a push until that many are made.
};

class Exchange {
 public:
  Exchange(Lane& lane, const Plan& plan, const Roster& job, Ledger ledger, Diary& diary);

  bool is_working() const { return status() == relay::Status::working; }
  relay::Status status() const { return static_cast<relay::Status>(ledger_.head->status); }
  Word pulled_from(int sender) const { return pulled_[sender]; }

  /// Pushes, pulls and advances. With `replies`, an item stays unless it can be answered there.
  void turn(bool may_close = true, Exchange* replies = nullptr);
  bool push_to(int target);
  /// For planting faults: the ledger does not hear of this push.
  bool push_unbooked(int target, Word position);
  void book(int target, Word count) { ledger_.accepted[target] += count; }

 private:
  bool one_in(Word odds) { return random_() % odds == 0; }
  void append_item(std::vector<std::byte>& bytes, int sender, int target, Word position) const;
  bool is_item(const Arrival& arrival, Word position);
  void check_item(const Arrival& arrival);
  bool push_batch();
  bool pull_batch(Exchange* replies);
  void advance(bool is_closed);

  Lane& lane_;
  Plan plan_;
  const Roster& job_;
  Ledger ledger_;
  Diary& diary_;
  std::mt19937_64 random_;
  std::vector<Word> pulled_;
  std::vector<std::byte> scratch_;
  std::optional<Arrival> last_pulled_;  ///< Since the last advance.
  Word owed_;
  Word reserve_;
  Word pushes_ = 0;
  bool has_pulled_ = false;  ///< Since the last advance.
};

}  // namespace audit::soak
