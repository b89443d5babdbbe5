// Attends to the job during work that sends nothing.
#pragma once

#include "crew/epoch.hpp"

namespace relay::crew {

/// Keeps an empty epoch open during work that sends nothing. So a failure ends the work, and a
/// pause limit does not take it for a pause.
class Pulse final : public Attendant {
 public:
  explicit Pulse(Crew& crew) : epoch_(crew, [](char /*item*/, Rank /*from*/) {}) {}

  void attend() override { epoch_.poll_while_busy(); }
  void finish() { epoch_.finish(); }

 private:
  Epoch<char, void (*)(char, Rank)> epoch_;
};

}  // namespace relay::crew
