// Draws paths and cycles, scatters their nodes, and checks that relay::Paths finds just those.
// With the argument `twice`, one process adds a node twice, and with `shared` each adds it once.
#include <algorithm>
#include <iostream>
#include <map>
#include <random>
#include <relay/paths.hpp>
#include <relay/relay.hpp>
#include <string_view>

namespace {

using relay::PathStep;

struct Drawn {
  std::vector<PathStep> steps;
  bool is_cycle = false;
};

PathStep turned(PathStep step) {
  return {step.node, !step.is_reversed};
}

/// It begins as relay::Path promises.
Drawn draw_path(std::mt19937_64& random) {
  Drawn path{std::vector<PathStep>(1 + random() % (1U << random() % 12)), random() % 3 == 0};
  for (PathStep& step : path.steps) step = {random(), random() % 2 == 0};
  if (path.is_cycle || path.steps.size() == 1) {
    std::swap(path.steps.front(), *std::ranges::min_element(path.steps, {}, &PathStep::node));
    path.steps.front().is_reversed = false;
  } else if (path.steps.back().node < path.steps.front().node) {
    std::swap(path.steps.front(), path.steps.back());
  }
  return path;
}

/// An outer end names nothing, itself, a node that does not exist, or one that does not name it.
std::optional<PathStep> draw_loose_end(std::mt19937_64& random, PathStep leaving,
                                       PathStep stranger) {
  return std::array<std::optional<PathStep>, 4>{std::nullopt, turned(leaving), PathStep{random()},
                                                stranger}[random() % 4];
}

void scatter(const relay::Job& job, std::mt19937_64& random, const Drawn& path, PathStep stranger,
             relay::Paths& paths) {
  const std::vector<PathStep>& steps = path.steps;
  const std::uint64_t stickiness = 1U << random() % 8;
  std::uint64_t owner = random();
  for (std::size_t at = 0; at < steps.size(); ++at) {
    if (random() % stickiness == 0) owner = random();
    std::optional<PathStep> behind = turned(steps[(at + steps.size() - 1) % steps.size()]);
    std::optional<PathStep> ahead = steps[(at + 1) % steps.size()];
    if (!path.is_cycle && at == 0) behind = draw_loose_end(random, turned(steps[at]), stranger);
    if (!path.is_cycle && at + 1 == steps.size())
      ahead = draw_loose_end(random, steps[at], stranger);
    if (steps[at].is_reversed) std::swap(behind, ahead);
    if (static_cast<int>(owner % job.size()) == job.rank())
      paths.add(steps[at].node, behind, ahead);
  }
}

bool finds_all(const relay::Job& job, relay::Collectives& all, std::uint64_t count) {
  std::mt19937_64 random{count};
  std::map<std::uint64_t, Drawn> drawn;
  relay::Paths paths;
  for (PathStep stranger; drawn.size() < count;) {
    const Drawn path = draw_path(random);
    scatter(job, random, path, stranger, paths);
    stranger = path.steps[random() % path.steps.size()];
    drawn[path.steps.front().node] = path;
  }
  std::vector<std::uint64_t> found(count + 1);
  const relay::Status status = paths.contract(job, [&](const relay::Path& path) {
    const auto match = drawn.find(path.steps.front().node);
    const bool is_right = match != drawn.end() && match->second.is_cycle == path.is_cycle &&
                          std::ranges::equal(match->second.steps, path.steps);
    ++found[is_right ? std::distance(drawn.begin(), match) : count];
  });
  std::vector<std::uint64_t> expected(count, 1);
  expected.push_back(0);
  return status == relay::Status::done && all.all_reduce(found) == expected;
}

}  // namespace

int main(int argc, char** argv) {
  const relay::Job job = relay::Job::join();
  relay::Collectives all{job};
  if (argc > 1) {
    relay::Paths paths;
    const int times = std::string_view{argv[1]} == "shared" ? 1 : job.rank() == 0 ? 2 : 0;
    for (int time = 0; time < times; ++time) paths.add(7, {}, {});
    if (paths.contract(job, [](const relay::Path&) {}) == relay::Status::done) return 0;
    std::cerr << job.failure()->message << '\n';
    return 1;
  }
  for (const std::uint64_t count : {0, 1, 2, 1000}) {
    if (finds_all(job, all, count)) continue;
    std::cerr << "wrong among " << count << " paths\n";
    return 1;
  }
}
