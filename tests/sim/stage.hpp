// What all the parts of one run share.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "paths.hpp"
#include "random.hpp"
#include "scenario.hpp"
#include "timeline.hpp"

namespace relay::sim {

struct FakeConnection;

struct Violation {
  /// "P1" to "P8", or the name of one of the rules for failures.
  std::string promise;
  std::string detail;
};

struct Stage {
  Stage(const Scenario& planned, bool traced)
      : scenario(planned),
        is_traced(traced),
        random(~planned.seed),
        paths(random, planned.longest_transit, planned.round_trip) {}

  Time now() const { return timeline.now(); }

  template <typename... Values>
  void trace(fmt::format_string<Values...> format, Values&&... values) const {
    if (!is_traced) return;
    fmt::print("{:11.6f} {}\n", to_seconds(now() - dawn),
               fmt::format(format, std::forward<Values>(values)...));
  }

  template <typename... Values>
  void report(const char* promise, fmt::format_string<Values...> format, Values&&... values) {
    violations.push_back({promise, fmt::format(format, std::forward<Values>(values)...)});
    trace("{} BROKEN: {}", promise, violations.back().detail);
  }

  /// True the first time that the scenario's planted bug has its chance.
  bool springs(Plant plant) {
    return scenario.plant == plant && !std::exchange(has_plant_sprung, true);
  }

  const Scenario& scenario;
  const bool is_traced;
  Random random;
  Timeline timeline;
  Paths paths;
  /// Told of each moment and the process that brought it about. It may strike there and then.
  std::function<void(Moment, int process)> on_moment;
  std::vector<Violation> violations;
  /// Of every kind, between all agents, so far.
  std::uint64_t messages = 0;
  int connection_faults = 0;
  /// By the ids of the dialler and the acceptor. Both have given them back.
  std::multimap<std::pair<int, int>, FakeConnection*> kept_connections;
  int offers = 0;
  bool has_plant_sprung = false;
};

}  // namespace relay::sim
