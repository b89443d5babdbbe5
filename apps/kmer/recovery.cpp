#include "recovery.hpp"

#include <fmt/format.h>

#include "output/wording.hpp"
#include "pipeline.hpp"

namespace kmer {
namespace {

/// A fault that strikes every attempt, such as a link that damages frames, must not loop for ever.
constexpr int max_regroups = 20;

std::optional<Step> fatal_step_of(const relay::Job& job, const Settings& settings) {
  const bool is_replacement = job.generation() > 0;
  for (const Drill& drill : settings.drills) {
    if (drill.launch_rank == job.launch_rank(job.rank()) && !is_replacement) return drill.step;
  }
  return std::nullopt;
}

bool is_worth_redoing(const relay::Failure& failure) {
  return failure.reason == relay::Reason::lost || failure.reason == relay::Reason::broken_link ||
         failure.reason == relay::Reason::regrouping;
}

/// The lowest survivor does, and a process that the others have left behind.
bool speaks_of(const relay::Failure& failure, relay::Rank rank) {
  relay::Rank lowest = 0;
  for (const relay::Rank lost : failure.lost) {
    if (lost == lowest) ++lowest;
  }
  return rank == lowest || failure.reason == relay::Reason::excluded;
}

class Recovery {
 public:
  Recovery(relay::Job& job, const Settings& settings)
      : job_(job),
        settings_(settings),
        memory_(settings.max_memory_bytes),
        fatal_step_(fatal_step_of(job, settings)) {}

  bool run() {
    while (const std::optional<relay::Failure> failure = attempt()) {
      const bool speaks = speaks_of(*failure, job_.rank());
      const bool goes_on = is_worth_redoing(*failure) && job_.generation() < max_regroups;
      if (speaks) print_notice(failure->message + (goes_on ? ". Regrouping to start again" : ""));
      if (!goes_on) return false;
      try {
        job_ = job_.regroup();
      } catch (const relay::RegroupRefused& refusal) {
        if (speaks) print_notice(refusal.what());
        return false;
      }
    }
    return true;
  }

 private:
  std::optional<relay::Failure> attempt() {
    std::optional<Team> team;
    try {
      abort_job_on_error(job_, [&] {
        team.emplace(job_, memory_, fatal_step_, settings_.is_quiet);
        Summary summary = run_pipeline(*team, settings_);
        add_job(summary);
        if (team->is_lead() && !settings_.is_quiet) summary.print();
      });
    } catch (const JobFailed& failed) {
      return failed.failure;
    }
    return std::nullopt;
  }

  void add_job(Summary& summary) const {
    std::string text =
        fmt::format("{:.2f} s, {} on {}", Seconds{Clock::now() - began_}.count(),
                    counted(job_.size(), "process"), counted(job_.node_count(), "node"));
    if (job_.generation() > 0) text += ", after " + counted(job_.generation(), "regroup");
    summary.add("job", text);
  }

  relay::Job& job_;
  const Settings& settings_;
  MemoryGuard memory_;
  std::optional<Step> fatal_step_;
  Clock::time_point began_ = Clock::now();
};

}  // namespace

bool run_with_recovery(relay::Job& job, const Settings& settings) {
  return Recovery{job, settings}.run();
}

}  // namespace kmer
