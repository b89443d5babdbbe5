// One process's part in one epoch: it pushes, pulls and advances, and keeps a ledger of it all.
#pragma once

#include <random>
#include <vector>

#include "control.hpp"
#include "record.hpp"
#include "relay/byte_conveyor.hpp"

namespace audit {

enum class Traffic {
  uniform,
  hot,    ///< 30% goes to one rank.
  sink,   ///< All goes to one rank.
  token,  ///< One item goes round the ranks, and nobody closes before its second lap (P8).
  chain,  ///< Deliveries cause pushes, under Ending::when_quiet.
};

/// The same in every process, since it is drawn from a seed that they share.
struct EpochPlan {
  Word key;
  Mode mode;
  Traffic traffic;
  std::size_t item_bytes;
  Word most_items;
  relay::Rank hot_rank;
  bool packs = false;  ///< Nearly all items differ in only one byte of each word.

  static EpochPlan draw(Word key, Mode mode, int job_size, std::size_t max_item_bytes);
};

Word mix(Word first, Word second);

class Epoch {
 public:
  Epoch(relay::ByteConveyor& conveyor, const EpochPlan& plan, Ledger ledger, Books& record);

  /// One turn of the usual loop. A flood goes on while `flooding` is set.
  void turn(bool flooding);
  relay::Status status() const { return relay::Status{std::uint8_t(ledger_.head->status)}; }

  /// Books the next item as accepted without pushing it, to show that the checker notices.
  void drop_an_item() { ++ledger_.accepted[next_target_]; }

  /// Pushes any item of a stream without booking it, to the same end.
  bool push_unbooked(relay::Rank target, Word position) {
    return conveyor_.push(target, make_item(rank_, target, position));
  }

 private:
  void push_some();
  void pull_some();
  void advance();
  void check_item(std::span<const std::byte> item, relay::Rank sender);
  void check_ended();
  relay::Rank draw_target();
  std::span<const std::byte> make_item(relay::Rank sender, relay::Rank target, Word position);
  bool one_in(Word odds) { return random_() % odds == 0; }

  relay::ByteConveyor& conveyor_;
  EpochPlan plan_;
  Ledger ledger_;
  Books& record_;
  relay::Rank rank_;
  int job_size_;
  std::mt19937_64 random_;
  std::vector<Word> pulled_;
  std::vector<Word> scratch_;
  relay::Rank next_target_ = 0;
  Word owed_ = 0;     ///< Items to push now.
  Word reserve_ = 0;  ///< Items that deliveries may still cause.
  bool pulled_since_advance_ = false;
  bool flooding_ = false;
  bool dawdles_ = false;
};

}  // namespace audit
