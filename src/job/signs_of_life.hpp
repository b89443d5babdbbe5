// Tells the agent that this process is not paused while Relay itself keeps it busy, as with a disk.
#pragma once

#include <future>
#include <thread>

#include "roster/ledger.hpp"

namespace relay {

/// A thread gives the signs for as long as this exists, so a process that is stopped gives none.
/// Nor does one that has given none of its own for some pause limits: its disk may never answer.
class SignsOfLife {
 public:
  SignsOfLife(Attendance& attendance, Duration pause_limit);
  SignsOfLife(const SignsOfLife&) = delete;
  SignsOfLife& operator=(const SignsOfLife&) = delete;
  ~SignsOfLife();

 private:
  std::promise<void> end_;
  std::thread thread_;
};

}  // namespace relay
