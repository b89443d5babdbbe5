// How an epoch ends, and what a process is told when it ends badly.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

enum class Status : std::uint8_t {
  working,  ///< Keep pushing, pulling and advancing.
  done,     ///< Every item of this epoch, from every process, has been delivered.
  failed,   ///< Some items may never arrive. failure() says why.
};

/// When an epoch is over.
enum class Ending : std::uint8_t {
  /// advance(true) closes this process for good, and the epoch ends once all have closed and
  /// everything pushed has been delivered.
  when_closed,
  /// A delivery may cause more pushes. advance(true) then means "no more pushes unless I pull
  /// something", and the epoch ends once that holds everywhere with nothing on its way.
  /// So a cascade takes one epoch; the gain was not measured. It is not the default because the
  /// program must then keep what it can't push, or deadlock (docs/reference.md). Choose it if pulls
  /// cause pushes. See journal/04-endgame.md.
  when_quiet,
};

/// Why an epoch failed. Where several apply, the one listed first is reported:
/// a process that fails for any other reason lets go of its links, so a broken link comes last.
enum class Reason : std::uint8_t {
  excluded,     ///< The others named this very process lost, and went on without it.
  misuse,       ///< Item sizes, options or containers differ, or a process gave up an epoch.
  aborted,      ///< A process called Job::abort().
  overflow,     ///< Handlers filled their overflow memory; see UpdateOptions::overflow_bytes.
  lost,         ///< Processes crashed, left, became unreachable or passed the pause limit.
  regrouping,   ///< A process called Job::regroup() on a healthy job.
  broken_link,  ///< A link between two live processes has ended, and could not be mended.
};

std::string_view to_string(Reason reason);

struct Failure {
  Reason reason = Reason::lost;
  /// In ascending order, as ranks of the job that failed. Empty if nobody was lost.
  std::vector<Rank> lost;
  /// One line for a person: what happened, to which ranks, on which hosts.
  std::string message;
};

}  // namespace relay
