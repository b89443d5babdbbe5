// The job that the fuzzers of control messages play in, and what its members might really say.
#pragma once

#include "harness.hpp"
#include "job/messages.hpp"

namespace relay::fuzz {

/// The process under test is rank 0.
inline constexpr int job_size = 4;
inline constexpr int node_width = 2;

/// The last rank has crashed, and all the others are ready to regroup.
inline Gossip gossip_of_a_crash() {
  Gossip gossip{.cause = {Reason::lost, "crashed"}, .done = {1}, .possible = {1}};
  gossip.view.exited.insert(job_size - 1);
  gossip.view.lost = gossip.view.exited;
  for (Rank rank = 0; rank < job_size - 1; ++rank) gossip.roll_call.answered.insert(rank);
  gossip.roll_call.present = gossip.roll_call.ready = gossip.roll_call.answered;
  gossip.verdict = {gossip.cause, gossip.view.lost};
  return gossip;
}

inline std::vector<Message> sample_messages() {
  const Gossip crash = gossip_of_a_crash();
  Gossip replacement = crash;
  replacement.view.add(sample_member(job_size, node_width));
  Gossip dead_link{.cause = {Reason::lost, "was silent"}};
  dead_link.view.add(Complaint{0, 1});
  const Roster next = successor_of(sample_roster(job_size, node_width), crash.view);
  return {crash,         replacement,
          dead_link,     Farewell{{1}, crash},
          Farewell{{1}}, Elsewhere{next},
          Ping{},        Pong{5},
          Receipt{},     Accepted{},
          Later{},       Knock{},
          Here{},        Succession{crash.view.lost}};
}

}  // namespace relay::fuzz
