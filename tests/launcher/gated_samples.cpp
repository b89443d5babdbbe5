// launcher-gated-samples GATES MODE counts three samples, each with a Checkpoints of its own, in
// containers of the same types. The modes are:
//   again        All three exist from the start, and each attempt begins with the first.
//   told         The same, but an attempt begins with the sample that the veterans are at.
//   in-turn      As that, and each Checkpoints is made when the one before has been destroyed.
//   late         As `again`, but each Checkpoints is made when its sample first comes.
//   nested       Each sample is a phase of an outer State, and makes its Checkpoints there.
//   one-phase    As that, but one phase has all samples.
//   side-by-side One sample, whose Checkpoints is made after another has committed. Both go on.
//   untold       As `told`, but a newcomer is not told, and begins with the first.
//   filled-once  As `again`, but only generation 0 fills the map before its restore.
//   skipping     As `late`, but it skips each sample that has a file "finished-SAMPLE".
// Other files among the gates have these effects:
//   unnamed                    No Checkpoints has a name.
//   exits-with-0               Even after a failure.
//   minority                   A minority may go on.
//   differs-LAUNCH_RANK        That process has other options.
//   differs-later-LAUNCH_RANK  The same, from the second sample on.
//   maxima-LAUNCH_RANK         It has another operation.
//   reals-LAUNCH_RANK          Its first collective has another type.
//   narrow-PHASE               All make a scratch map then, which differs from launch rank 4 on.
//   throws-LAUNCH_RANK         It throws an exception in the middle of a phase.
//   leave-first-LAUNCH_RANK    It leaves as an attempt begins.
//   linger-SAMPLE              All run empty epochs before they sum that sample up.
// Its gates are numbered 10 times the sample, which counts from 0, plus:
//   making       the phase
//   restoring    the generation
//   counted      nothing. A process that finds a file "leave-LAUNCH_RANK" then leaves.
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr int samples = 3;
constexpr int phases = 3;
constexpr int keys = 1000;
constexpr long prefilled = 7;

class Program {
 public:
  Program(std::filesystem::path gates, std::string mode)
      : gates_(std::move(gates)), mode_(std::move(mode)) {
    if (mode_ == "in-turn" || mode_ == "late" || mode_ == "skipping" || has_outer_state()) return;
    for (int sample = 0; sample < samples; ++sample) {
      checkpoints_.at(sample).emplace(options_of(sample));
    }
  }

  int run() {
    const auto failure = job_.run_with_recovery(
        [&](relay::Job& /*job*/) { return attempt(); },
        {.regrouping = {.allow_minority = std::filesystem::exists(gates_ / "minority")}});
    if (failure) fmt::print("failed: {}\n", failure->message);
    if (!failure && mode_ == "told") {
      for (std::optional<relay::Checkpoints>& checkpoints : checkpoints_) checkpoints.reset();
      job_.leave();
    }
    return failure && !std::filesystem::exists(gates_ / "exits-with-0") ? 1 : 0;
  }

 private:
  bool has_outer_state() const {
    return mode_ == "nested" || mode_ == "one-phase" || mode_ == "side-by-side";
  }

  relay::CheckpointOptions options_of(int sample) const {
    relay::CheckpointOptions options;
    if (std::filesystem::exists(gates_ / fmt::format("differs-{}", launch_rank_)) ||
        (sample > 0 &&
         std::filesystem::exists(gates_ / fmt::format("differs-later-{}", launch_rank_))))
      options.copies = 5;
    if (!std::filesystem::exists(gates_ / "unnamed"))
      options.name = fmt::format("reads/{}", sample);
    return options;
  }

  void pass(const char* moment, std::uint64_t number) const {
    number += std::uint64_t{10} * sample_;
    const auto gate = gates_ / fmt::format("{}-{}-{}", moment, number, launch_rank_);
    if (std::filesystem::exists(gate)) fmt::print("held {} {}\n", moment, number);
    while (std::filesystem::exists(gate))
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }

  Status attempt() {
    if (std::filesystem::exists(gates_ / fmt::format("leave-first-{}", launch_rank_))) {
      job_.leave();
      return Status::done;
    }
    relay::Collectives all{job_};
    if (std::filesystem::exists(gates_ / fmt::format("reals-{}", launch_rank_)) &&
        !all.all_reduce(0.0))
      return Status::failed;
    if (has_outer_state()) return count_in_phases(all);
    const bool is_told = mode_ == "told" || mode_ == "in-turn";
    const std::optional<int> first = all.all_reduce(is_told ? sample_ : 0, relay::Max{});
    if (!first) return Status::failed;
    if (mode_ != "untold") sample_ = *first;
    for (; sample_ < samples; ++sample_) {
      std::optional<relay::Checkpoints>& checkpoints = checkpoints_.at(sample_);
      if (!checkpoints && std::filesystem::exists(gates_ / fmt::format("finished-{}", sample_)))
        continue;
      if (!checkpoints) checkpoints.emplace(options_of(sample_));
      if (count(*checkpoints, all) == Status::failed) return Status::failed;
      pass("counted", 0);
      if (std::filesystem::exists(gates_ / fmt::format("leave-{}", launch_rank_))) {
        job_.leave();
        return Status::done;
      }
      if (mode_ == "in-turn") checkpoints.reset();
    }
    return all.barrier();
  }

  Status count_in_phases(relay::Collectives& all) {
    if (!of_samples_) of_samples_.emplace(relay::CheckpointOptions{.name = "samples"});
    relay::Updates none{job_};
    relay::State outer{*of_samples_, none};
    if (mode_ == "side-by-side") {
      if (outer.run(1, [](std::uint64_t /*phase*/) {}) == Status::failed) return Status::failed;
      relay::Checkpoints checkpoints{options_of(sample_)};
      return count(checkpoints, all, &outer);
    }
    const int each = mode_ == "nested" ? 1 : samples;
    return outer.run(samples / each, [&](std::uint64_t phase) {
      const int first = static_cast<int>(phase) * each;
      for (sample_ = first; sample_ < first + each; ++sample_) {
        std::optional<relay::Checkpoints>& checkpoints = checkpoints_.at(sample_);
        if (!checkpoints) checkpoints.emplace(options_of(sample_));
        if (count(*checkpoints, all) == Status::failed) return;  // So will the outer commit.
      }
    });
  }

  void make_scratch_map(std::shared_ptr<void>& map, relay::Updates& updates,
                        std::uint64_t phase) const {
    if (!std::filesystem::exists(gates_ / fmt::format("narrow-{}", phase))) return;
    const relay::UpdateOptions options{.is_scratch = true};
    if (launch_rank_ < 4) {
      map = std::make_shared<relay::HashMap<int, long>>(updates, options);
    } else {
      map = std::make_shared<relay::HashMap<int, short>>(updates, options);
    }
  }

  Status count(relay::Checkpoints& checkpoints, relay::Collectives& all,
               relay::State* beside = nullptr) {
    pass("restoring", job_.generation());
    relay::Updates updates{job_};
    if (std::filesystem::exists(gates_ / fmt::format("maxima-{}", launch_rank_))) {
      const relay::HashMap<std::uint64_t, long, relay::Max> maxima{updates};
      return relay::State{checkpoints, updates}.restore();
    }
    relay::HashMap<std::uint64_t, long> counts{updates};
    if (job_.rank() == 0 && (mode_ != "filled-once" || job_.generation() == 0)) {
      counts.add(keys, prefilled);
    }
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    if (job_.rank() == 0) fmt::print("restored {} at {}\n", sample_, state.phase());
    std::shared_ptr<void> scratch;
    const auto add = [&](std::uint64_t phase) {
      pass("making", phase);
      make_scratch_map(scratch, updates, phase);
      for (int key = job_.rank(); key < keys; key += job_.size()) counts.add(key, sample_ + 1);
      if (std::filesystem::exists(gates_ / fmt::format("throws-{}", launch_rank_)))
        throw std::runtime_error("its own error");
    };
    while (state.phase() < phases) {
      if (beside != nullptr && beside->commit() == Status::failed) return Status::failed;
      add(state.phase());
      if (state.commit() == Status::failed) return Status::failed;
    }
    for (std::optional<int> lingerers = 1; lingerers > 0;)
      lingerers = all.all_reduce(
          std::filesystem::exists(gates_ / fmt::format("linger-{}", sample_)) ? 1 : 0);
    long own = 0;
    for (const auto& [key, value] : counts.local()) own += value;
    const std::optional<long> total = all.all_reduce(own);
    if (total && job_.rank() == 0) fmt::print("total {} is {}\n", sample_, *total);
    return total ? Status::done : Status::failed;
  }

  std::filesystem::path gates_;
  std::string mode_;
  relay::Job job_ = relay::Job::join();
  relay::Rank launch_rank_ = job_.launch_rank(job_.rank());
  std::array<std::optional<relay::Checkpoints>, samples> checkpoints_;
  std::optional<relay::Checkpoints> of_samples_;
  int sample_ = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    return Program{argv[1], argv[2]}.run();
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 2;
  }
}
