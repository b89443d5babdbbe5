#include "recovery.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <limits>
#include <set>
#include <string_view>

#include "crew/collectives.hpp"
#include "libraries.hpp"
#include "output/wording.hpp"
#include "pipeline.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

/// In place of the first generation of a process that has not caught up.
constexpr int stranger = std::numeric_limits<int>::max();

std::optional<Step> fatal_step_of(const relay::Job& job, const Settings& settings) {
  const bool is_replacement = job.generation() > 0;
  for (const Drill& drill : settings.drills) {
    if (drill.launch_rank == job.launch_rank(job.rank()) && !is_replacement) return drill.step;
  }
  return std::nullopt;
}

bool is_under_the_first_launcher() {
  const char* const node_rank = std::getenv("RELAY_NODE_RANK");
  return node_rank != nullptr && std::string_view{node_rank} == "0";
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
    relay::RecoveryOptions options{.report = print_notice};
    options.regrouping.objection_to_drain = std::bind_front(&Recovery::objection_to_drain, this);
    const auto failure = job_.run_with_recovery(phase, options);
    const bool has_moved =
        failure ? failure->reason == relay::Reason::excluded : is_printer_elsewhere_;
    // Other launchers than `relay run` would end the job for the code of a process that was
    // drained.
    const bool is_drained = has_moved && has_agreed_to_leave_;
    if (!owes_output_ || !has_moved) return failure && !is_drained ? EXIT_FAILURE : EXIT_SUCCESS;
    print_notice("rank 0 has left this host, so its standard output may lack the result");
    // After a drain, `relay run` passes on no other code.
    return EX_TEMPFAIL;
  }

 private:
  relay::Status attempt() {
    has_agreed_to_leave_ = false;
    errors_.note_elders(first_generation_ > 0);
    std::optional<Team> team;
    try {
      errors_.run(job_, [&] {
        team.emplace(job_, memory_, errors_, fatal_step_, settings_.is_quiet);
        const MemoryGate gate{memory_, team->processes_on_host()};
        compare_with_the_eldest(*team);
        if (settings_.outputs_to_print() > 0) find_the_printer(*team);
        Summary summary = run_pipeline(*team, settings_, kept_);
        add_job(summary);
        if (team->is_lead() && !settings_.is_quiet) summary.print();
      });
    } catch (const JobFailed&) {
      return relay::Status::failed;
    }
    return relay::Status::done;
  }

  std::optional<std::string> objection_to_drain(const relay::Job& job,
                                                std::span<const relay::Rank> leavers) {
    if (kept_.inputs.files.size() < settings_.reads.size())
      return "the host has yet to look for its inputs";
    if (!does_one_stay_that_is_caught_up(job, leavers))
      return "no host that stays knows the input yet";
    const auto path = kept_.inputs.last_copies.find_one(kept_.inputs.files, job, leavers);
    has_agreed_to_leave_ = !path;
    if (!path) return std::nullopt;
    return fmt::format("no host that stays is known to have {}", *path);
  }

  [[noreturn]] void drop_out(const std::string& message) {
    print_notice(message + ". This process drops out, and the job goes on without it if it can");
    job_.leave_at_exit();
    std::_Exit(EXIT_FAILURE);
  }

  /// A newcomer gets the digests only after its options have been compared.
  bool is_caught_up() const {
    return first_generation_ == 0 || !kept_.inputs.first.digests.empty();
  }

  /// Once there are digests, a newcomer has them before LastCopies learns of its files.
  bool does_one_stay_that_is_caught_up(const relay::Job& job,
                                       std::span<const relay::Rank> leavers) const {
    for (relay::Rank rank = 0; rank < job.size(); ++rank) {
      const bool stays = job.previous_rank(rank) && !std::ranges::binary_search(leavers, rank);
      if (stays && caught_up_.contains(job.launch_rank(rank))) return true;
    }
    return !kept_.inputs.first.digests.empty();
  }

  void compare_with_the_eldest(Team& team) {
    const std::vector<int> by_rank =
        broadcast(team, gather(team, is_caught_up() ? first_generation_ : stranger));
    caught_up_.clear();
    for (relay::Rank rank = 0; rank < team.size(); ++rank) {
      if (by_rank[rank] != stranger) caught_up_.insert(job_.launch_rank(rank));
    }
    const auto eldest =
        static_cast<relay::Rank>(std::ranges::min_element(by_rank) - by_rank.begin());
    errors_.note_elders(by_rank[eldest] < by_rank[team.rank()]);
    if (caught_up_.empty()) {
      throw std::runtime_error(
          "every process that knew the job's input is lost, and those that joined later may have "
          "other files. Start again");
    }
    const std::uint64_t own = settings_.fingerprint();
    if (result_of(team, team.collectives().broadcast(own, eldest)) != own) {
      throw std::runtime_error(fmt::format(
          "rank {} on {} has other options than rank {}. Give every host the same command",
          team.rank(), job_.host_of(team.rank()), eldest));
    }
    barrier(team);
  }

  /// It is the lead of this attempt, unless that of an earlier one has printed.
  void find_the_printer(Team& team) {
    const bool has_printed_elsewhere = kept_.printing == Printing::done && is_printer_elsewhere_;
    const bool knows_so = has_printed_elsewhere || (team.is_lead() && !owes_output_);
    const auto votes = gather(team, static_cast<int>(knows_so));
    is_printer_elsewhere_ = broadcast(team, std::ranges::count(votes, 1)) > 0;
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
  Carryover kept_{
      .checkpoints = relay::Checkpoints{checkpoint_options(settings_.checkpoint_directory)},
      .inputs = KnownInputs{job_}};
  MemoryGuard memory_;
  ErrorGuard errors_{[this](const std::string& message) { drop_out(message); }};
  std::optional<Step> fatal_step_;
  /// A pipeline awaits the result from this process's launcher.
  bool owes_output_ = settings_.outputs_to_print() > 0 && is_under_the_first_launcher();
  bool is_printer_elsewhere_ = false;
  bool has_agreed_to_leave_ = false;
  int first_generation_ = job_.generation();
  /// Launch ranks, as of the last attempt that compared them.
  std::set<relay::Rank> caught_up_;
  Clock::time_point began_ = Clock::now();
};

}  // namespace

int run_with_recovery(relay::Job& job, const Settings& settings) {
  return Recovery{job, settings}.run();
}

}  // namespace kmer
