// An agent's work as the third host of other processes' detours. See channel/detour.hpp.
//
// The bytes pass through a thread of their own, so that they never delay the failure detector. It
// is started for the first detour, which most jobs never need.
#pragma once

#include <memory>

#include "channel/reception.hpp"
#include "roster/roster.hpp"

namespace relay {

class Bridge {
 public:
  Bridge();
  Bridge(const Bridge&) = delete;
  Bridge& operator=(const Bridge&) = delete;
  /// Resets every detour.
  ~Bridge();

  /// Takes over a call whose introduction is a DetourRequest. It leads only to a member of
  /// `roster`, which is null until the job has formed.
  void serve(Caller caller, const Roster* roster);

 private:
  class Worker;

  /// Returns false if this agent can't afford another detour.
  bool has_room();

  std::unique_ptr<Worker> worker_;
};

}  // namespace relay
