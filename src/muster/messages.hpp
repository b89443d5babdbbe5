// What is said in a muster: start-up without `relay run`, where the processes serve each other.
// Rank 0 is the convener, and the first process to come on each node is that node's steward. Both
// roles end when the job has formed.
//
//   process            steward             convener
//                      Greeting      ->
//                                    <-    Noted
//   Arrival      ->    Arrival       ->
//   Noted        <-
//   Welcome      <-    Welcome       <-    once every rank has arrived
//   Member       ->    Member        ->
//   Formed       <-                  <-    Roster, once every rank has enrolled
//
// A StartFailure may take the place of any answer.
#pragma once

#include "rendezvous/messages.hpp"

namespace relay::muster {

using rendezvous::Absence;
using rendezvous::Formed;
using rendezvous::GivingUp;
using rendezvous::StartFailure;

inline constexpr const char* ended_early = "ended, or gave up, before the job formed";

struct Greeting {
  Rank steward = 0;
  std::string host;
  /// The address by which its host reached the convener.
  std::string ip;

  static auto fields(auto& self) { return std::tie(self.steward, self.host, self.ip); }
};

/// The invitation is good, and the caller has its place. Until then it may have to call again.
struct Noted {
  Rank by = 0;

  static auto fields(auto& self) { return std::tie(self.by); }
};

struct Arrival {
  Rank rank = 0;
  int job_size = 0;
  /// Equal for processes that compete for the same cores.
  std::uint64_t cores_key = 0;

  static auto fields(auto& self) { return std::tie(self.rank, self.job_size, self.cores_key); }
};

struct Welcome {
  Rank rank = 0;
  std::uint64_t node_key = 0;
  std::string suggested_ip;
  int core_sharers = 1;

  static auto fields(auto& self) {
    return std::tie(self.rank, self.node_key, self.suggested_ip, self.core_sharers);
  }
};

using ToSteward = std::variant<Arrival, Member, GivingUp>;
using FromSteward = std::variant<Noted, Welcome, Formed, StartFailure>;
using ToConvener = std::variant<Greeting, Arrival, Member, Absence, GivingUp>;
using FromConvener = std::variant<Noted, Welcome, Roster, StartFailure>;

}  // namespace relay::muster
