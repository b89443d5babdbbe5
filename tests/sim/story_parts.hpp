// What most stories are made of.
#pragma once

#include <utility>

#include "random.hpp"
#include "scenario.hpp"

namespace relay::sim {

/// A job that is still at work when its faults strike, and whose survivors all regroup.
inline Scenario job_on(std::vector<int> host_of_rank, std::uint64_t seed) {
  const int host_count = std::ranges::max(host_of_rank) + 1;
  Random random{seed};
  return {.seed = seed,
          .host_of_rank = std::move(host_of_rank),
          .host_count = host_count,
          .epochs = 4,
          .most_items = 2,
          .regrouping_percent = 100,
          .longest_transit = random.pick<Duration>({20us, 1ms, 20ms}),
          .longest_wake_up = random.pick<Duration>({5us, 200us, 5ms}),
          .longest_exit = 10ms};
}

/// It strikes when rank 0 has its first epoch done.
inline Fault cut_between(std::vector<int> side_of_host, Cut::Manner manner) {
  return {.kind = Fault::Kind::dead_link,
          .moment = Moment::done,
          .victim = 0,
          .side_of_host = std::move(side_of_host),
          .manner = manner};
}

inline Fault after_first_epoch(Fault::Kind kind, Rank victim, std::optional<Duration> length = {}) {
  return {.kind = kind, .moment = Moment::done, .victim = victim, .length = length};
}

}  // namespace relay::sim
