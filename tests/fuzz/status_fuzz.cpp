// `relay status` reads any card (the first step), and gets any readings from a job's processes (the
// rest, two for each). It still prints a status.

#include "harness.hpp"
#include "insight_samples.hpp"
#include "status/status_text.hpp"

namespace relay::fuzz {

using namespace insight;

constexpr int job_size = 4;

std::vector<Script> seeds() {
  Script script{{0, encode_card({Secret{"secret"}, sample_member(0, 2)})}};
  for (int rank = 0; rank < job_size; ++rank) {
    script.push_back(step_of(0, sample_reading(1'000'000)));
    script.push_back(step_of(0, sample_reading(2'000'000)));
  }
  Reading failed = sample_reading(2'000'000);
  failed.failure = sample_account().incidents.front();
  return {script, {script[0], script[1], step_of(0, failed)}};
}

void play(Script script) {
  if (const auto card = decode_card(script.front().bytes)) {
    require(decode_card(encode_card(*card)).value().member == card->member, "a card reads back");
  }

  tool::Survey survey{sample_roster(job_size, 2), std::vector<tool::Observation>(job_size)};
  for (std::size_t rank = 0; rank < job_size && 2 * rank + 2 < script.size(); ++rank) {
    Step& first = script[2 * rank + 1];
    survey.observations[rank] = {
        static_cast<Response>(first.choose(4)),
        wire::decode<Reading>(first.bytes).value_or(Reading{}),
        wire::decode<Reading>(script[2 * rank + 2].bytes).value_or(Reading{})};
  }
  tool::Json status = tool::digest(survey, 3);
  status["program"] = "program";
  require(!tool::status_text(status).empty(), "there is a status");
}

}  // namespace relay::fuzz
