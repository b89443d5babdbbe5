// Works out what a survey means: rates, epochs, full queues, hot targets and whom the job waits
// for. No I/O. docs/observing.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "status/survey.hpp"

namespace relay::tool {

using Json = nlohmann::ordered_json;

/// Lists at most `top` queues and targets. The readings may hold any values.
Json digest(const Survey& survey, std::size_t top);

}  // namespace relay::tool
