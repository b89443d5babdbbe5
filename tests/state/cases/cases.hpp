// Small programs that each show one promise of docs/state.md. ../cases_test.py runs them.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "relay/relay.hpp"

namespace cases {

using Arguments = std::vector<std::string>;
using Attempt = std::function<relay::Status(relay::Job&)>;

/// A job goes on from whatever the directory itself has.
inline relay::CheckpointOptions resuming_any(const std::string& directory,
                                             relay::CheckpointOptions options = {}) {
  options.directory = directory;
  options.resume = relay::Resume::any();
  if (options.name.empty()) {
    options.name = "case";
    options.subfolder = ".";
  }
  return options;
}

/// Only rank 0 prints it.
void say(const relay::Job& job, const std::string& line);
/// Joins, and makes attempts. Every process prints the failure that ends them.
int recover(const Attempt& attempt);
/// Prints "waiting", and returns once the file is there.
void wait_for_file(const std::string& path);

int run_phases(const Arguments& arguments);

/// Argument: whether rank 2 is refused "memory", has "caught" that refusal, or throws an "other".
/// After it was caught, the phase may also be "finished-by-a-thread", or its failure "awaited".
/// The refusal may also come "outside" the body, or be of a "thread".
int throw_in_a_body(const Arguments& arguments);
/// Argument: whether the body of phase 1 calls "commit", "run", "resumable" or "rounds", or has a
/// "second-state".
int commit_in_a_body(const Arguments& arguments);
/// Arguments: whether all Checkpoints are made "at-once" or "in-turn", the phases of each stage,
/// and for each its NAME or NAME:SUBFOLDER. Rank 1 dies in the phase LOSE_IN_PHASE, if that is set.
int run_stages(const Arguments& arguments);
/// Arguments: how many phases, and "plain" or a quirk. Rank 1 dies in the stage LOSE_IN_STAGE.
int make_containers_later(const Arguments& arguments);
/// Two jobs in turn commit a phase each to one Checkpoints.
int share_between_jobs(const Arguments& arguments);
/// Arguments: DIRECTORY, and the names of two values that a commit records as one type.
int keep_named_values(const Arguments& arguments);
/// Arguments: what is done before or in a resumable phase, and whether there is "no-loss" or a
/// "loss" in that, or the deed comes "only-after-a-loss".
int touch_before_resuming(const Arguments& arguments);
/// Arguments: DIRECTORY ROUNDS. It loses rank 1 in round 1, and prints an entry for each slice.
int resume_in_rounds(const Arguments& arguments);
/// A slice whose updates are all skipped goes on for 10 s after a failure, unless it is ended.
/// Any argument is the number of quick updates with which it begins.
int dawdle_in_a_replay(const Arguments& arguments);

/// Each has a struct Node of its own, under the same name.
int keep_narrow_nodes(const Arguments& arguments);
int keep_wide_nodes(const Arguments& arguments);

/// Arguments: DIRECTORY, and whether the nodes are in a "container" or a "value".
template <typename Node>
int keep_nodes(const Arguments& arguments) {
  struct Keep {
    void operator()(Node& /*node*/, int /*argument*/) const {}
  };
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  const bool is_value = arguments.at(1) == "value";
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<Node, Keep, int> nodes{updates, 1024, {.is_scratch = is_value}};
    const auto run = [&](auto&... values) {
      return relay::State{checkpoints, updates, values...}.run(1, [](std::uint64_t) {});
    };
    std::vector<Node> value(2);
    return is_value ? run(value) : run();
  });
}

/// Each has a class Sample of its own, of the same name and size. The argument is a directory.
int keep_whole_samples(const Arguments& arguments);
int keep_real_samples(const Arguments& arguments);

template <typename Sample>
int keep_samples(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Lists<Sample> samples{updates, 8};
    return relay::State{checkpoints, updates}.run(1, [](std::uint64_t) {});
  });
}

}  // namespace cases
