// Questions about a job, put to a process at its usual listeners and under the usual handshake. A
// connection carries one question and one reply, so the process keeps nothing for a slow asker.
#pragma once

#include <variant>

#include "roster/order.hpp"
#include "roster/roster.hpp"
#include "stats/reading.hpp"

namespace relay::insight {

struct AskReading {
  static auto fields(auto&) { return std::tuple{}; }
};

struct AskRoster {
  static auto fields(auto&) { return std::tuple{}; }
};

using Question = std::variant<AskReading, AskRoster, Order>;
using Reply = std::variant<Reading, Roster, OrderReply>;

}  // namespace relay::insight
