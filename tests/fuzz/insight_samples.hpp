// Well-formed readings and accounts, for the fuzzers of `relay status` and of statistics to start
// from.
#pragma once

#include "stats/account.hpp"
#include "stats/enquiry.hpp"

namespace relay::fuzz {

inline insight::Reading sample_reading(insight::Microseconds age) {
  return {
      .age = age,
      .counts = {age, age, age},
      .conveyors = {{0, 1, insight::Phase::open, {{0, 1, age}}}, {1, 2, insight::Phase::closed}}};
}

inline insight::Account sample_account() {
  insight::Account account{.flows = {{0, 100, 5}, {3, 900, 0}},
                           .absences = {{5'100'000, 300'000}},
                           .incidents = {{0, 5'300'000, "lost rank 2", {2}}}};
  account.timeline.spread(5'000'000, 5'050'000, {{9, 9, 90}, {.working = 50'000}});
  account.timeline.spread(5'050'000, 5'400'000, {{}, {.blocked = 350'000}});
  return account;
}

}  // namespace relay::fuzz
