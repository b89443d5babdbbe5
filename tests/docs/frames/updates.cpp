// A program around the fragments of updates.md, for four processes.
#include <algorithm>
#include <cassert>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <relay/relay.hpp>
#include <vector>

namespace {

struct Step {
  std::uint64_t vertex;
};

void expect_four_in_each(const relay::ArrayPart<std::uint64_t>& part) {
  assert(part.size() > 0);
  assert(std::ranges::count(part.values(), 4) == std::ssize(part));
}

void count(const relay::Job& job) {
  const std::uint64_t bins = 4;
  const std::vector<std::uint64_t> samples{0, 1, 2, 3};
  const auto report = [](const std::vector<relay::Rank>& /*lost*/) { std::abort(); };
  const auto use = expect_four_in_each;

#include "counts.inc"
}

void walk_a_path(const relay::Job& job) {
  const std::uint64_t vertices = 100;
  const auto owner = [&](Step step) { return static_cast<relay::Rank>(step.vertex % job.size()); };
  const auto follow = [&](Step step) {
    return step.vertex + 1 < vertices ? std::optional{Step{step.vertex + 1}} : std::nullopt;
  };
  relay::Updates updates{job};

#include "walk.inc"

  walk.send(0, Step{0});
  if (updates.finish() == relay::Status::failed) std::abort();
  expect_four_in_each(visits.local());
}

}  // namespace

int main() {
  const auto job = relay::Job::join();
  count(job);
  walk_a_path(job);
}
