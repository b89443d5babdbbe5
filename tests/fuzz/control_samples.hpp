// The job that the fuzzers of control messages play in, and what its members might really say.
#pragma once

#include "harness.hpp"
#include "membership/messages.hpp"

namespace relay::fuzz {

/// The process under test is rank 0, and the agent under test is its agent.
inline constexpr int job_size = 6;
inline constexpr int node_width = 2;

/// The last rank has crashed.
inline Ruling sample_ruling() {
  Ruling ruling{.verdict = {crash_cause()}, .done = {1}};
  ruling.verdict.lost.insert(job_size - 1);
  return ruling;
}

/// A spare on a node of its own takes its place.
inline Succession sample_succession() {
  const Member spare = sample_member(job_size, node_width);
  return {sample_ruling().verdict.lost, {spare}, {sample_address(spare.agent)}};
}

inline std::vector<FromProcess> samples_from_a_process() {
  return {Cause{Reason::aborted, "gave up"},
          DeadLink{1},
          DeadLink{2, true},
          FailureSeen{},
          RegroupRequest{500, true},
          QueueQuery{1},
          QueueQuery{2},
          SilentLink{2},
          QueueEmptied{},
          UnansweredCall{2},
          Leave{}};
}

}  // namespace relay::fuzz
