// How a process that leaves gives the commits it holds to those that stay.
//
// Every member takes part in a hand-over, so it needs a moment at which all are in Relay. For a
// host with notice that is the next commit, which leaves it little or nothing to give. It then
// goes, and the rest regroup once. See journal/2040-leaving-at-a-commit.md.
//
// A leaver that can't wait makes such a moment. It regroups with the others, and the new generation
// begins with the hand-over. See journal/96-leaving-with-a-commit.md.
//
// A generation that admits newcomers begins in the same way, so that they catch up: they learn of
// every Store, and get whatever copies it lacks. See journal/800-which-store-is-it.md.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "job/custody.hpp"
#include "relay/job.hpp"

namespace relay::state {

class Exchange;

/// How one try has ended, which is the same in all processes that stay in the job.
struct HandOver {
  enum class Outcome : std::uint8_t {
    /// The leavers may go.
    done,
    /// After these three the generation is healthy, and the leavers still hold every shard.
    no_heir,
    no_room,
    /// All that stay are new, and the leavers can wait until a restore has shown that those fit.
    untried_heirs,
    /// The generation has failed.
    interrupted
  };

  Outcome outcome = Outcome::done;
  /// Only a leaver is told.
  std::string why_not = {};
  /// Ascending, if it was done.
  std::vector<Rank> leavers = {};
};

/// Every member calls it first in a generation that begins with a hand-over or a catch-up.
HandOver take_part_in_hand_over(const Job& job, Custody& custody, bool is_leaving);

/// Every member calls it at the same step of a State, with that one's Exchange. The generation must
/// fail afterwards, whatever the outcome, since blocks have moved under that State.
HandOver hand_over_in_place(Exchange& exchange, Custody& custody, bool is_leaving);

/// False if this process holds nothing that others would miss. One that has not finished hands over
/// even if a directory has its commits, since only that shows whether the job goes on.
bool must_hand_over(const Job& job, const Custody& custody, bool has_finished);

/// Returns once this process may leave, which is at once if it holds nothing that others would
/// miss. `regroup` must return the next generation, having asked for a hand-over in it.
/// Throws Error if nobody can take a commit that the program may still need.
void hand_over(const Job& job, Custody& custody, bool has_finished,
               const std::function<Job()>& regroup);

}  // namespace relay::state
