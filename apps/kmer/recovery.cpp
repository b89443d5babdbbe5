#include "recovery.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include <cstdlib>

#include "output/wording.hpp"
#include "pipeline.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

std::optional<Step> fatal_step_of(const relay::Job& job, const Settings& settings) {
  const bool is_replacement = job.generation() > 0;
  for (const Drill& drill : settings.drills) {
    if (drill.launch_rank == job.launch_rank(job.rank()) && !is_replacement) return drill.step;
  }
  return std::nullopt;
}

class Recovery {
 public:
  Recovery(relay::Job& job, const Settings& settings)
      : job_(job),
        settings_(settings),
        memory_(settings.max_memory_bytes),
        fatal_step_(fatal_step_of(job, settings)) {}

  int run() {
    const auto phase = [this](const relay::Job&) { return attempt(); };
    const auto failure = job_.run_with_recovery(phase, {.report = print_notice});
    if (!failure) return EXIT_SUCCESS;
    if (failure->reason != relay::Reason::excluded || !was_beside_the_printer_) return EXIT_FAILURE;
    print_notice("this host has left the job, so its standard output may lack the result");
    // After a drain, `relay run` passes on no other code.
    return EX_TEMPFAIL;
  }

 private:
  relay::Status attempt() {
    was_beside_the_printer_ |=
        settings_.outputs_to_print() > 0 && job_.node_of(job_.rank()) == job_.node_of(0);
    std::optional<Team> team;
    try {
      errors_.run(job_, [&] {
        team.emplace(job_, memory_, errors_, fatal_step_, settings_.is_quiet);
        const MemoryGate gate{memory_, team->processes_on_host()};
        Summary summary = run_pipeline(*team, settings_, kept_);
        add_job(summary);
        if (team->is_lead() && !settings_.is_quiet) summary.print();
      });
    } catch (const JobFailed&) {
      return relay::Status::failed;
    }
    return relay::Status::done;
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
  Carryover kept_{.graph = GraphCheckpoint{settings_.checkpoint_directory},
                  .inputs = KnownInputs{job_}};
  MemoryGuard memory_;
  ErrorGuard errors_;
  std::optional<Step> fatal_step_;
  /// Its node was to print the result, in some attempt.
  bool was_beside_the_printer_ = false;
  Clock::time_point began_ = Clock::now();
};

}  // namespace

int run_with_recovery(relay::Job& job, const Settings& settings) {
  return Recovery{job, settings}.run();
}

}  // namespace kmer
