// Callers that hold the secret put any enquiries to a process. It answers with a reply or not at
// all.

#include "bootstrap/shared_ledger.hpp"
#include "harness.hpp"
#include "job/observer.hpp"

namespace relay::fuzz {

using namespace insight;

std::vector<Script> seeds() {
  return {{step_of(0, Question{AskReading{}}), step_of(0, Question{AskRoster{}})}};
}

void play(Script script) {
  const Roster roster = sample_roster(4, 2);
  const Attendance attendance;
  Observer observer{attendance};
  observer.open(Secret{"secret"},
                std::make_shared<Generation>(SharedRoster{roster}, 0,
                                             std::make_shared<SharedLedger>(), [] {}));

  for (const Step& step : script) {
    const auto reply = observer.answer(step.bytes, Clock::now());
    if (!reply) continue;
    require(wire::decode<Reply>(*reply).has_value(), "an answer is a reply");
  }
}

}  // namespace relay::fuzz
