// What processes tell their neighbours once something has gone wrong, and as they enter a
// generation with newcomers. It is all that the teller knows, so a message may be lost, repeated or
// overtaken without harm.
#pragma once

#include <optional>
#include <tuple>

#include "membership/ledger.hpp"
#include "membership/verdict.hpp"
#include "membership/view.hpp"

namespace relay {

/// Who has been heard from under one view. It starts afresh whenever the view grows.
struct RollCall {
  /// They hold this view, and their ledgers are in Gossip::done and Gossip::possible.
  RankSet answered;
  /// They answered, or their kernel did for them.
  RankSet present;
  /// They would regroup under this view.
  RankSet ready;

  bool operator==(const RollCall&) const = default;
  static auto fields(auto& self) { return std::tie(self.answered, self.present, self.ready); }
};

struct Gossip {
  View view;
  RollCall roll_call;
  Cause cause;
  /// The first that anyone reached. Later losses change the view, but not this.
  std::optional<Verdict> verdict;
  /// The lost that were on a list that left a quorum. They stay beyond dispute when lists merge, or
  /// so many leave, that the rest are no quorum.
  RankSet upheld;
  /// Somebody has these epochs done, so everybody shall.
  EpochByConveyor done;
  /// Nobody has or ever will have a later epoch done.
  EpochByConveyor possible;
  /// They have entered this generation, and so can never enter a rival.
  RankSet entered;
  /// Nothing has gone wrong, and only `done`, `entered` and the sighting of a firewall count.
  bool is_calm = false;
  /// A process of this side has been refused a regroup, for want of a quorum.
  bool was_anyone_refused = false;
  /// It is another's gossip, which the teller has not taken yet. See hearsay.hpp.
  bool is_hearsay = false;

  bool is_well_formed(const Shape& shape) const {
    const auto fits = [&](const RankSet& set) { return set.fits(shape.size()); };
    return view.is_well_formed(shape) && fits(roll_call.answered) && fits(roll_call.present) &&
           fits(roll_call.ready) && fits(upheld) && fits(entered) &&
           (!verdict || fits(verdict->lost));
  }

  bool operator==(const Gossip&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.view, self.roll_call, self.cause, self.verdict, self.upheld, self.done,
                    self.possible, self.entered, self.is_calm, self.was_anyone_refused,
                    self.is_hearsay);
  }
};

/// The last words of a process that leaves in good order.
struct Farewell {
  EpochByConveyor done;
  std::optional<Gossip> gossip;

  static auto fields(auto& self) { return std::tie(self.done, self.gossip); }
};

}  // namespace relay
