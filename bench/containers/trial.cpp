#include "containers/trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <stdexcept>

#include "common/clock.hpp"
#include "common/job_failed.hpp"

namespace bench {

Trial::Trial(const relay::Job& job, const Settings& settings)
    : all_(job), updates_(job), settings_(settings), keys_(settings.items * settings.threads) {
  std::mt19937_64 random{std::random_device{}()};
  std::ranges::generate(keys_, [&, limit = key_limit()] { return random() % limit; });
}

void Trial::time(const std::string& call, const std::function<void()>& work, std::uint64_t units) {
  sum_over_job(0);
  const Clock::time_point start = Clock::now();
  work();
  const std::chrono::duration<double, std::nano> own = Clock::now() - start;
  const double longest = result_of(all_, all_.all_reduce(own.count(), relay::Max{}));

  auto row = std::ranges::find_if(samples_, [&](const auto& other) { return other.first == call; });
  if (row == samples_.end()) row = samples_.insert(row, {call, {}});
  row->second.push_back(longest / static_cast<double>(units > 0 ? units : settings_.items));
  last_call_ = call;
}

void Trial::time_phase(const std::string& call, const std::function<void()>& work,
                       std::uint64_t units) {
  const auto phase = [&] {
    work();
    finish();
  };
  time(call, phase, units);
}

void Trial::finish() {
  if (updates_.finish() == relay::Status::failed) throw JobFailed(updates_.failure().value());
}

Word Trial::sum_over_job(Word own) {
  return result_of(all_, all_.all_reduce(own));
}

void Trial::check(Word own, Word expected) {
  const Word found = sum_over_job(own);
  if (found == expected) return;
  throw std::runtime_error(fmt::format("{} gave {} in place of {}", last_call_, found, expected));
}

void Trial::print() {
  if (job().rank() != 0) return;
  for (auto& [call, times] : samples_) {
    std::ranges::sort(times);
    fmt::print("{:<36}\t{:10.2f}\t{:10.2f}\n", call, times[times.size() / 2], times.back());
  }
}

}  // namespace bench
