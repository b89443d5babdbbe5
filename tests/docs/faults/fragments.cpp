// A program around each example of the headers, and each loop of docs/state.md. The argument names
// one. Rank 0 prints a digest of its result, which does not depend on the size of the job.
#include <cstdint>
#include <functional>
#include <iostream>
#include <map>
#include <relay/paths.hpp>
#include <relay/read_slices.hpp>
#include <relay/relay.hpp>
#include <string>
#include <vector>

namespace {

using relay::Job;
using relay::Status;
using Number = std::uint64_t;
using Counts = relay::Array<Number>;
using Map = relay::HashMap<Number, int>;

constexpr Number bins = 1000;
constexpr Number rounds = 6;

Number mix(Number key, Number value) {
  return (key + 1) * 0x9e3779b97f4a7c15 * (value + 1) >> 7;
}

/// This process's share of the same numbers.
std::vector<Number> share_of(Number round, const Job& job) {
  std::vector<Number> keys;
  for (Number number = job.rank(); number < 5 * bins; number += job.size())
    keys.push_back(mix(number, round) % bins);
  return keys;
}

Status report(const Job& job, Number own) {
  relay::Collectives all{job};
  const std::optional<Number> sum = all.all_reduce(own);
  if (sum && job.rank() == 0) std::cout << "answer " << *sum << std::endl;
  return all.barrier();
}

Status report(const Job& job, const auto& part) {
  Number sum = 0;
  part.for_each([&](Number key, Number value) { sum += mix(key, value); });
  return report(job, sum);
}

void ignore(const std::vector<relay::Rank>& /*lost*/) {}

// Those that leave the recovery to the program.

Status conveyor(Job& job, relay::Checkpoints& /*checkpoints*/) {
  using Update = Number;
  const std::vector<Update> updates = share_of(0, job);
  Number sum = 0;
  const auto owner = [&](Update update) { return static_cast<relay::Rank>(update % job.size()); };
  const auto apply = [&](Update update, relay::Rank /*from*/) { sum += mix(update, 0); };
  {
    const auto report = ignore;
#include "conveyor.hpp.inc"
  }
  return report(job, sum);
}

Status collectives(Job& job, relay::Checkpoints& /*checkpoints*/) {
  const long count = std::ssize(share_of(0, job));
  const auto report = ignore;
#include "collectives.hpp.inc"
  return total ? ::report(job, Number{job.rank() == 0 ? *total : 0UL}) : Status::failed;
}

Status updates_threads_and_gather(Job& job, relay::Checkpoints& /*checkpoints*/) {
  const std::vector<Number> samples = share_of(0, job);
  const std::vector<Number>& keys = samples;
  const std::vector<Number>& indices = samples;
  const auto report = ignore;
  Number sum = 0;
  const auto use = [&](const auto& answers) {
    for (std::size_t at = 0; at < indices.size(); ++at) sum += mix(indices[at], answers[at]);
  };
#include "thread_handle.hpp.inc"
#include "updates.hpp.inc"
  Counts& table = counts;
#include "gather.hpp.inc"
  return ::report(job, sum);
}

Status mailbox(Job& job, relay::Checkpoints& /*checkpoints*/) {
  using Step = Number;
  Number sum = 0;
  const auto owner = [&](Step step) { return static_cast<relay::Rank>(step % job.size()); };
  const auto follow = [&](Step step) {
    sum += mix(step, 0);
    return step > 0 ? std::optional{step / 2} : std::nullopt;
  };
  relay::Updates updates{job};
#include "mailbox.hpp.inc"
  for (const Step step : share_of(0, job)) walk.send(owner(step), step);
  return updates.finish() == Status::done ? report(job, sum) : Status::failed;
}

Status disjoint_sets(Job& job, relay::Checkpoints& /*checkpoints*/) {
  const Number vertices = 3 * bins;
  std::vector<std::pair<Number, Number>> edges;
  for (const Number key : share_of(0, job)) edges.emplace_back(key, mix(key, 1) % vertices);
  Number sum = 0;
  const auto use = [&](Number vertex, Number lowest) { sum += mix(vertex, lowest); };
  relay::Updates updates{job};
#include "disjoint_sets.hpp.inc"
  return report(job, sum);
}

Status paths(Job& job, relay::Checkpoints& /*checkpoints*/) {
  struct Node {
    Number id;
    std::optional<relay::PathStep> at_front;
    std::optional<relay::PathStep> at_back;
  };
  std::vector<Node> own_nodes;
  for (Number id = job.rank(); id < bins; id += job.size())
    own_nodes.push_back({id, {{id - 1, true}}, {{id + 1, id % 50 == 0}}});
  Number sum = 0;
#define ELLIPSIS sum += mix(path.steps.front().node, path.steps.size());
#include "paths.hpp.inc"
#undef ELLIPSIS
  return status == Status::done ? report(job, sum) : status;
}

Status until(Job& job, relay::Checkpoints& checkpoints) {
  relay::Collectives all{job};
  relay::Updates updates{job};
  Counts labels{updates, bins};
  labels.local().fill([](Number index) { return index; });
  const auto improve = [&](Counts& array) {
    Number changes = 0;
    for (Number& label : array.local().values()) {
      changes += label > 20 ? 1 : 0;
      if (label > 20) label /= 2;
    }
    return all.all_reduce(changes).value_or(0);
  };
#include "until.inc"
  return report(job, labels.local());
}

struct Input {
  static std::vector<Number> keys_of(Number round, Number slice) { return {slice, round + slice}; }
};

Status slices(Job& job, relay::Checkpoints& checkpoints) {
  constexpr Number slices = 12;
  constexpr Number end = 2;
  const Input input;
  relay::Updates updates{job};
  Map counts{updates};
#include "slices.inc"
  return report(job, counts.local());
}

// Those that call run_with_recovery() themselves.

bool rounds_in_the_manual(Job& job) {
  const char* const sample = "rounds";
  const auto use = [&](const auto& part) { report(job, part); };
#include "rounds.inc"
  return !failure;
}

/// It ends with its commit, so a second look finds the result.
bool state(Job& job) {
  const auto count = [&](Number round, Counts& table) {
    for (const Number key : share_of(round, job)) table.add(key, 1);
  };
#include "state.hpp.inc"
  return !failure && !job.run_with_recovery([&](Job& survivors) {
    relay::Updates updates{survivors};
    Counts counts{updates, bins};
    relay::State state{checkpoints, updates};
    return state.restore() == Status::done ? report(survivors, counts.local()) : Status::failed;
  });
}

void count(std::string_view bases, Counts& table) {
  table.add(std::hash<std::string_view>{}(bases) % bins, 1);
}

bool read_slices(Job& job) {
  relay::Checkpoints checkpoints;
#define ELLIPSIS                     \
  relay::Updates updates{survivors}; \
  Counts counts{updates, bins};      \
  relay::State state{checkpoints, updates};
#include "read_slices.hpp.inc"
  return !failure && !job.run_with_recovery([&](Job& survivors) {
    ELLIPSIS
    return state.restore() == Status::done ? report(survivors, counts.local()) : Status::failed;
  });
}

auto retried(Status (*attempt)(Job&, relay::Checkpoints&)) {
  return [attempt](Job& job) {
    relay::Checkpoints checkpoints;
    return !job.run_with_recovery([&](Job& survivors) { return attempt(survivors, checkpoints); });
  };
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, std::function<bool(Job&)>> examples{
      {"conveyor", retried(conveyor)},
      {"collectives", retried(collectives)},
      {"updates", retried(updates_threads_and_gather)},
      {"mailbox", retried(mailbox)},
      {"disjoint_sets", retried(disjoint_sets)},
      {"paths", retried(paths)},
      {"until", retried(until)},
      {"slices", retried(slices)},
      {"rounds", rounds_in_the_manual},
      {"state", state},
      {"read_slices", read_slices}};
  Job job = Job::join();
  return examples.at(argv[1])(job) ? 0 : 1;
}
