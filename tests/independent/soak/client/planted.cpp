// Shows that the check can fail. Rank 0 books one stream to the last rank and pushes another, which
// to the target and the checker looks just like a library that mishandles items.
#include "round.hpp"

namespace audit::soak {
namespace {

struct Flaw {
  Word booked;
  std::vector<Word> pushed;  ///< Positions in the stream.
};

/// By round, as ../soak_test.py expects them.
const std::array<Flaw, 4> flaws{{
    {2, {0}},        // The last is dropped, so no later item gives it away.
    {1, {0, 0}},     // Repeated.
    {2, {1, 0}},     // Reordered.
    {2, {0, 9999}},  // Altered.
}};

}  // namespace

bool run_planted_phase(Round& round) {
  if (round.job.generation() > 0 || round.number > flaws.size()) return false;
  const relay::Rank target = round.job.size() - 1;
  const Ledger ledger = round.open_ledger(0);
  const EpochPlan nothing_else{round.key, Mode::brief, Traffic::uniform, 16, 0, 0};
  relay::ByteConveyor& conveyor = round.conveyors[0];
  Epoch epoch{conveyor, nothing_else, ledger, round.diary};
  if (round.job.rank() == 0) {
    const Flaw& flaw = flaws.at(round.number - 1);
    ledger.accepted[target] = flaw.booked;
    for (const Word position : flaw.pushed) {
      while (!epoch.push_unbooked(target, position)) {
        if (conveyor.advance(false) == relay::Status::failed) break;
      }
    }
  }
  while (epoch.status() == relay::Status::working) epoch.turn(false);
  return true;
}

}  // namespace audit::soak
