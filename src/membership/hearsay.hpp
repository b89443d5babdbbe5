// Chooses among the lists that were drawn for a silence while this process slept. No I/O.
//
// If a link dies while every other host sleeps, each end names the other. A sleeper that took the
// first list it read might take another than its neighbour. So the sleepers pass round the best
// that they have heard of, as hearsay, and take it once no better has come for a while. Until then
// they put every message aside, just as if they still slept.
#pragma once

#include <utility>
#include <variant>
#include <vector>

#include "membership/gossip.hpp"
#include "os/clock.hpp"

namespace relay {

/// Whether a node has been named lost for a complaint.
bool is_any_complaint_settled(const View& view, const Shape& shape);
/// Whether any complaint is by or against that rank's node.
bool is_party_to_a_complaint(Rank rank, const View& view, const Shape& shape);

/// A list on offer, with the gossip that it came in.
struct Offer {
  Offer(Rank from, Gossip heard, bool has_quorum, const Shape& shape);

  bool is_better_than(const Offer& other) const;

  Gossip gossip;
  /// A process that is party to no complaint holds it already, so the choice has been made.
  bool is_taken = false;
  bool leaves_a_quorum = false;
};

class Hearsay {
 public:
  struct Letter {
    Rank from;
    std::variant<Gossip, Farewell> message;
    RankSet within_reach;
  };

  /// `patience` must let gossip cross the job.
  Hearsay(Offer first, Duration patience, Time now);

  /// Returns whether it is the new favourite.
  bool weigh(Offer offer, Time now);
  /// That rank is awake, and choosing too.
  void note_fellow(Rank rank) { fellows_.insert(rank); }
  void put_aside(Letter letter) { letters_.push_back(std::move(letter)); }

  const Gossip& favourite() const { return favourite_.gossip; }
  bool is_favourite_taken() const { return favourite_.is_taken; }
  const RankSet& fellows() const { return fellows_; }
  Time began_at() const { return began_at_; }
  Time due_at() const { return favoured_at_ + (favourite_.is_taken ? Duration{} : patience_); }
  const std::vector<Letter>& letters() const { return letters_; }

 private:
  Offer favourite_;
  Duration patience_;
  Time began_at_;
  Time favoured_at_;
  RankSet fellows_;
  std::vector<Letter> letters_;
};

}  // namespace relay
