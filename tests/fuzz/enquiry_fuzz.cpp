// Callers that hold the secret put any enquiries to a process, and hand in any accounts. It answers
// with a reply or not at all, and the sum of the accounts can still be written out.

#include <cstdlib>
#include <sstream>

#include "bootstrap/shared_ledger.hpp"
#include "harness.hpp"
#include "insight_samples.hpp"
#include "job/observer.hpp"

namespace relay::fuzz {

using namespace insight;

std::vector<Script> seeds() {
  Script script;
  for (const Question& question :
       std::vector<Question>{AskReading{}, AskRoster{}, AskAccount{1}, sample_account(2),
                             sample_account(4), PassedOn{{sample_account(3)}}}) {
    script.push_back(step_of(0, question));
  }
  return {script};
}

void play(Script script) {
  ::setenv("RELAY_STATS", "/dev/null", 1);
  const Roster roster = sample_roster(4, 2);
  const Attendance attendance;
  Observer observer{attendance};
  observer.open(Secret{"secret"},
                std::make_shared<Generation>(roster, 0, std::make_shared<SharedLedger>(), [] {}));

  Summary summary{roster};
  for (const Step& step : script) {
    const auto reply = observer.answer(step.bytes, Clock::now());
    if (!reply) continue;
    require(wire::decode<Reply>(*reply).has_value(), "an answer is a reply");
    const Question question = wire::decode<Question>(step.bytes).value();
    if (const auto* const account = std::get_if<Account>(&question)) summary.add(*account);
  }
  require(summary.timeline().is_well_formed(), "a sum of timelines is bounded");
  std::ostringstream file;
  write_stats(file, {}, summary);
}

}  // namespace relay::fuzz
