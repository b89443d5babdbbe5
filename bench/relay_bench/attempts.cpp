#include "relay_bench/attempts.hpp"

#include <fmt/format.h>

#include <exception>
#include <utility>
#include <vector>

#include "common/job_failed.hpp"
#include "relay_bench/figures.hpp"
#include "relay_bench/output.hpp"
#include "relay_bench/resumable_run.hpp"
#include "relay_bench/timed_run.hpp"

namespace bench {
namespace {

/// `lost` is in ascending order.
relay::Rank lowest_survivor(const std::vector<relay::Rank>& lost) {
  relay::Rank lowest = 0;
  for (const relay::Rank rank : lost) {
    if (rank == lowest) ++lowest;
  }
  return lowest;
}

class Attempts {
 public:
  Attempts(relay::Job& job, const Settings& settings) : job_(job), settings_(settings) {
    outcome_.rank = job.launch_rank(job.rank());
    outcome_.seed = settings.seed;
  }

  Outcome run() && {
    try {
      if (settings_.recover || settings_.resume) {
        try_with_recovery();
      } else {
        try_phase();
      }
    } catch (const relay::MisuseError& error) {
      give_up(relay::Reason::misuse, error);
    } catch (const std::exception& error) {
      give_up(relay::Reason::aborted, error);
    }
    return std::move(outcome_);
  }

 private:
  void try_with_recovery() {
    relay::Job previous = job_;
    const auto phase = [&](const relay::Job& job) {
      if (job.generation() > previous.generation()) note_those_left_out(previous);
      previous = job;
      return try_phase();
    };
    if (const auto failure = job_.run_with_recovery(phase, {.report = print_notice})) {
      outcome_.message = failure->message;
      outcome_.time = std::chrono::system_clock::now();
    }
  }

  relay::Status try_phase() {
    outcome_.processes = job_.size();
    outcome_.nodes = job_.node_count();
    outcome_.generation = job_.generation();
    try {
      const TimedRun run = settings_.resume ? resumable_.attempt(job_, outcome_.seed)
                                            : run_timed_epochs(job_, settings_, outcome_.seed);
      const bool is_right = got_exactly_its_items(job_, settings_, run);
      relay::Collectives all{job_, settings_.conveyor};
      if (job_.generation() > 0) share_losses(all);
      outcome_.figures = verify_and_add_up(all, settings_, run, is_right);
      outcome_.speaks_for_job = job_.rank() == 0;
      outcome_.time = std::chrono::system_clock::now();
      return relay::Status::done;
    } catch (const JobFailed& failed) {
      note(failed);
      return relay::Status::failed;
    }
  }

  void note(const JobFailed& failed) {
    const relay::Failure& failure = failed.failure;
    for (const relay::Rank rank : failure.lost) outcome_.lost.insert(job_.launch_rank(rank));
    outcome_.reason = to_string(failure.reason);
    outcome_.message = failure.message;
    outcome_.time = failed.learned_at;
    outcome_.speaks_for_job =
        failure.reason != relay::Reason::excluded && job_.rank() == lowest_survivor(failure.lost);
  }

  /// After an error in this process alone, the abort takes its message to the one that prints.
  void give_up(relay::Reason reason, const std::exception& error) {
    job_.abort(error.what());
    note(JobFailed{{.reason = reason, .message = error.what()}});
  }

  /// More may have been lost since the failure was settled.
  void note_those_left_out(const relay::Job& previous) {
    for (relay::Rank rank = 0; rank < previous.size(); ++rank) {
      if (!job_.rank_of_previous(rank)) outcome_.lost.insert(previous.launch_rank(rank));
    }
  }

  /// Tells replacements and spares who was lost before their time.
  void share_losses(relay::Collectives& all) {
    const auto own = [this] { return std::vector(outcome_.lost.begin(), outcome_.lost.end()); };
    for (const auto& ranks : result_of(all, all.gather(own()))) {
      outcome_.lost.insert(ranks.begin(), ranks.end());
    }
    for (const relay::Rank rank : result_of(all, all.broadcast(own()))) outcome_.lost.insert(rank);
  }

  relay::Job& job_;
  const Settings& settings_;
  ResumableRun resumable_{settings_};
  Outcome outcome_;
};

}  // namespace

Outcome attempt_phase(relay::Job& job, const Settings& settings) {
  return Attempts{job, settings}.run();
}

Outcome outcome_of(const relay::StartupError& error) {
  Outcome outcome;
  outcome.rank = relay::Job::rank_from_launcher().value_or(0);
  outcome.lost.insert(error.missing().begin(), error.missing().end());
  outcome.speaks_for_job =
      outcome.rank == lowest_survivor({outcome.lost.begin(), outcome.lost.end()});
  outcome.reason = "startup";
  outcome.message = error.what();
  outcome.time = std::chrono::system_clock::now();
  return outcome;
}

}  // namespace bench
