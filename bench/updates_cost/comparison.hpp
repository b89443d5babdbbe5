// Times phases of the whole job, and two ways of doing one thing in turn.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "common/clock.hpp"
#include "common/job_failed.hpp"
#include "relay/relay.hpp"

namespace bench {

inline void finish(relay::Updates& updates) {
  if (updates.finish() == relay::Status::failed) throw JobFailed(updates.failure().value());
}

inline double median(std::vector<double> numbers) {
  std::ranges::sort(numbers);
  return numbers[numbers.size() / 2];
}

class Comparison {
 public:
  Comparison(const relay::Job& job, int runs) : runs_(runs), barrier_(job) {}

  const relay::Job& job() const { return barrier_.job(); }
  int runs() const { return runs_; }

  /// Runs the two in turn, and prints their medians and the second's time over the first's.
  void print(std::string_view name, auto first, auto second) {
    print(name, first, second, [] {});
  }

  /// `prepare` comes before each turn, and is not timed.
  void print(std::string_view name, auto first, auto second, auto prepare) {
    std::vector<double> first_s;
    std::vector<double> second_s;
    std::vector<double> ratios;
    for (int run = 0; run < runs_; ++run) {
      prepare();
      first_s.push_back(seconds_of(first));
      second_s.push_back(seconds_of(second));
      ratios.push_back(second_s.back() / first_s.back());
    }
    if (job().rank() != 0) return;
    fmt::print("{}: {:.3f} s, {:.3f} s; ratio {:.2f} ({:.2f} to {:.2f})\n", name, median(first_s),
               median(second_s), median(ratios), std::ranges::min(ratios),
               std::ranges::max(ratios));
  }

  /// A phase ends with a `done`, so one process's clock speaks for the job.
  double seconds_of(auto& phase) {
    barrier_.begin();
    while (still_working(barrier_, true)) {
    }
    const Clock::time_point start = Clock::now();
    phase();
    return Seconds{Clock::now() - start}.count();
  }

 private:
  int runs_;
  relay::Conveyor<char> barrier_;
};

}  // namespace bench
