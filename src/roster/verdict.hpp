// Why a generation failed, and who was lost.
#pragma once

#include <string>
#include <tuple>

#include "relay/base/outcome.hpp"
#include "roster/cause.hpp"
#include "roster/rank_set.hpp"
#include "roster/roster.hpp"

namespace relay {

inline Cause leaving_cause() {
  return {Reason::lost, "left the job while others still needed it"};
}

/// It comes last among the causes of a loss, so that any other shows.
inline Cause drain_cause() {
  return {Reason::lost, "went on notice, and handed over first"};
}

inline Cause crash_cause() {
  return {Reason::lost, "exited without leaving the job"};
}

/// As by exit(), with no epoch under way. Any crash comes before it in the order of causes.
inline Cause exit_cause() {
  return {Reason::lost, crash_cause().detail + ", but did not crash"};
}

inline Cause shortage_cause() {
  return {Reason::lost, "ran out of memory"};
}

inline Cause interim_cause() {
  return {Reason::lost, "dropped out between the last failure and the regroup"};
}

inline Cause deafness_cause() {
  return {Reason::lost,
          "had links that went deaf again after a regroup. Check the MTU and the fabric"};
}

inline Cause abandonment_cause(Rank rank) {
  return {Reason::misuse,
          "rank " + std::to_string(rank) + " destroyed a conveyor in the middle of an epoch"};
}

inline Cause regroup_cause() {
  return {Reason::regrouping, "a process called regroup()"};
}

/// Whether Relay itself has ended the generation, only so that processes can come or go.
inline bool is_orderly(const Cause& cause, bool began_with_hand_over) {
  if (cause.reason == Reason::regrouping) return cause != regroup_cause();
  return cause == drain_cause() || (began_with_hand_over && cause == leaving_cause());
}

struct Verdict {
  Cause cause;
  RankSet lost;
  /// Those of them that had left in good order.
  RankSet left;

  bool operator==(const Verdict&) const = default;
  static auto fields(auto& self) { return std::tie(self.cause, self.lost, self.left); }
};

/// "ranks 4-7 (on alpha, beta)".
template <typename AnyRoster>
std::string name_ranks(const AnyRoster& roster, const std::vector<Rank>& ranks);

/// The verdict as a user sees it.
template <typename AnyRoster>
Failure explain(const Verdict& verdict, const AnyRoster& roster);

}  // namespace relay
