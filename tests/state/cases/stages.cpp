// Programs that meet the commits of earlier jobs, or of their own other stages.
#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <deque>
#include <optional>

#include "cases.hpp"

namespace cases {
namespace {

using relay::Status;

relay::CheckpointOptions options_of(const std::string& stage) {
  const std::size_t colon = stage.find(':');
  return {.name = stage.substr(0, colon),
          .subfolder = colon == std::string::npos ? "" : stage.substr(colon + 1)};
}

Status count(relay::Job& job, relay::Checkpoints& checkpoints, std::uint64_t end) {
  relay::Updates updates{job};
  relay::Array<std::uint64_t> counts{updates, 4};
  relay::State state{checkpoints, updates};
  if (state.restore() == Status::failed) return Status::failed;
  say(job, fmt::format("restored {}", state.phase()));
  const char* const fatal = std::getenv("LOSE_IN_PHASE");
  return state.run(end, [&](std::uint64_t phase) {
    for (std::uint64_t& sum : counts.local().values()) {
      if (sum++ != phase) fmt::print("wrong counts\n");
    }
    if (updates.finish() == Status::failed || job.generation() > 0 || job.rank() != 1) return;
    if (fatal != nullptr && std::stoul(fatal) == phase) static_cast<void>(std::raise(SIGKILL));
  });
}

}  // namespace

int run_stages(const Arguments& arguments) try {
  const std::uint64_t end = std::stoul(arguments.at(1));
  const Arguments stages{arguments.begin() + 2, arguments.end()};
  std::deque<std::optional<relay::Checkpoints>> all(stages.size());
  const bool is_in_turn = arguments.at(0) == "in-turn";
  for (std::size_t stage = 0; stage < stages.size() && !is_in_turn; ++stage)
    all[stage].emplace(options_of(stages[stage]));
  return recover([&](relay::Job& job) {
    for (std::size_t stage = 0; stage < stages.size(); ++stage) {
      if (is_in_turn) all[stage].emplace(options_of(stages[stage]));
      if (count(job, *all[stage], end) == Status::failed) return Status::failed;
      if (is_in_turn) all[stage].reset();
    }
    return Status::done;
  });
} catch (const relay::MisuseError& error) {
  fmt::print("threw: {}\n", error.what());
  return 1;
}

int share_between_jobs(const Arguments& /*arguments*/) {
  relay::Checkpoints checkpoints;
  for (const std::uint64_t end : {1, 2}) {
    if (recover([&](relay::Job& job) { return count(job, checkpoints, end); }) != 0) return 1;
  }
  return 0;
}

int keep_named_values(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    long first = 0;
    long long second = 0;
    relay::State state{checkpoints, updates, relay::named(arguments.at(1), first),
                       relay::named(arguments.at(2), second)};
    const Status status = state.run(1, [&](std::uint64_t /*phase*/) {
      first = 1000;
      second = 3;
    });
    if (status == Status::done) say(job, fmt::format("{} and {}", first, second));
    return status;
  });
}

}  // namespace cases
