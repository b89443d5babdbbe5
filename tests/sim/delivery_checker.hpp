// Makes the items of one epoch of one conveyor, and holds what comes out against P1, P2 and P3.
// An item's bytes are a hash of its epoch, its pair and its number within the pair.
#pragma once

#include <map>
#include <span>
#include <utility>
#include <vector>

#include "stage.hpp"

namespace relay::sim {

class DeliveryChecker {
 public:
  static constexpr std::size_t max_item_bytes = 32;

  /// `key` differs from that of every other epoch.
  DeliveryChecker(Stage& stage, std::uint64_t key, int job_size);

  std::size_t item_bytes() const { return item_bytes_; }
  std::vector<std::byte> next_item(Rank from, Rank to);

  void note_push(Rank from, Rank to);
  /// For an item that is not put back.
  void note_pull(Rank from, Rank to, std::span<const std::byte> item);
  void note_advance(Rank rank, bool no_more_pushes);
  void note_done(Rank rank);
  /// At the end of the run.
  void check_for_gaps();

  bool have_all_arrived_from(Rank rank) const { return ranks_[rank].on_their_way == 0; }

 private:
  struct Pair {
    /// For each item pushed.
    std::vector<bool> was_pulled;
    /// One past the latest that was pulled.
    std::size_t expected = 0;
  };

  struct Participant {
    int on_their_way = 0;
    int pulled_since_advance = 0;
    bool is_closed = false;
  };

  /// How the second words of two-word items are alike, which decides how they are narrowed.
  struct Mix {
    /// One in so many has a word of its own.
    int exceptions = 1;
    bool differs_by_sender = false;
    /// The constant changes after so many items of a pair.
    std::size_t spell = SIZE_MAX;
  };

  static Mix draw_mix(std::uint64_t seed);
  std::vector<std::byte> item_of(Rank from, Rank to, std::size_t number) const;

  Stage& stage_;
  std::uint64_t key_;
  std::size_t item_bytes_;
  Mix mix_;
  std::map<std::pair<Rank, Rank>, Pair> pairs_;
  std::vector<Participant> ranks_;
  int undelivered_ = 0;
  int closed_ = 0;
  bool is_done_ = false;
};

}  // namespace relay::sim
