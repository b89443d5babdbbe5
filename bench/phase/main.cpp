// Whole phases of a k-mer job as a user writes them: a large table, skewed keys and a commit.
//
//   relay run -n 16 --emulate-nodes 4 relay-phase --work count --keep resume
//
// It uses only what Relay installs, so the same source builds against other versions.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <relay/relay.hpp>
#include <string>

#include "phase/memory.hpp"
#include "phase/report.hpp"
#include "phase/works.hpp"

namespace bench::phase {
namespace {

using relay::Status;

struct RelaySettings : Settings {
  std::string keep = "none";
  std::string directory;
  std::optional<std::uint64_t> kill_in_phase;
  std::uint64_t slices_per_process = 16;
};

/// What outlives a regroup.
struct Run {
  Run(const RelaySettings& chosen, const relay::Job& job)
      : settings(chosen), launched(job.size() + static_cast<int>(job.missing_ranks().size())) {}

  const RelaySettings& settings;
  const int launched;
  WarmMemory memory{settings.warm_megabytes};
  relay::Checkpoints checkpoints{{.directory = settings.directory}};
  Timeline timeline;
  bool is_right = true;
};

/// One generation's part of the run. Its steps return false once the job has failed.
class Attempt {
 public:
  Attempt(Run& run, relay::Job& job) : run_(run), job_(job) {}

  template <typename Work>
  bool fill_table() {
    typename Work::Map map{updates_, map_options<relay::UpdateOptions>()};
    std::optional<relay::State> state;
    if (settings_.keep != "none") state.emplace(run_.checkpoints, updates_);
    end_step(StepKind::connect);
    if (state && !end_step(StepKind::restore, state->restore())) return false;
    if (!meet()) return false;
    for (phase_ = state ? state->phase() : 0; phase_ < settings_.phases; ++phase_) {
      const bool is_done = settings_.keep == "resume" ? run_resumable<Work>(map, *state)
                                                      : run_plain<Work>(map, state);
      if (!is_done) return false;
    }
    return report(check<Work>(map));
  }

  /// Sends the same updates to a mailbox that only adds them up, and so times all but the table.
  bool send_without_table() {
    struct Update {
      std::uint64_t key;
      std::uint64_t amount;
    };
    Outcome outcome;
    relay::Mailbox<Update> mailbox{updates_, [&](const Update& update, relay::Rank /*from*/) {
                                     outcome.observed.by_key += update.key + update.amount;
                                   }};
    const auto owner_of = [ranks = static_cast<std::uint64_t>(job_.size())](std::uint64_t key) {
      return static_cast<relay::Rank>((key >> 30) * ranks >> 32);
    };
    end_step(StepKind::connect);
    if (!meet()) return false;
    for (phase_ = 0; phase_ < settings_.phases; ++phase_) {
      make(job_.rank(), job_.size(), [&mailbox, owner_of](std::uint64_t key, std::uint64_t) {
        mailbox.send(owner_of(key), {key, 1});
      });
      end_step(StepKind::push);
      if (!end_step(StepKind::finish, updates_.finish())) return false;
    }
    // Each key is weighted by its owner, so that a wrong target shows.
    outcome.observed.by_key *= job_.rank() + 1;
    outcome.observed.updates = mailbox.statistics().pulled;
    outcome.peak_bytes = run_.memory.peak_bytes();
    replay([&](std::uint64_t key, std::uint64_t /*index*/) {
      ++outcome.expected.updates;
      outcome.expected.by_key += (key + 1) * (owner_of(key) + 1);
    });
    return report(outcome);
  }

 private:
  template <typename Work>
  bool run_plain(typename Work::Map& map, std::optional<relay::State>& state) {
    make(job_.rank(), job_.size(), [&map](std::uint64_t key, std::uint64_t index) {
      map.update(key, Work::argument_of(index));
    });
    end_step(StepKind::push);
    return end_step(StepKind::finish, updates_.finish()) &&
           (!state || end_step(StepKind::commit, state->commit()));
  }

  template <typename Work>
  bool run_resumable(typename Work::Map& map, relay::State& state) {
    const std::uint64_t slices = settings_.slices_per_process * run_.launched;
    const auto make_slice = [](std::uint64_t slice, auto update, std::uint64_t of, auto& self) {
      self.make(slice, of, [&update](std::uint64_t key, std::uint64_t index) {
        update(key, Work::argument_of(index));
      });
    };
    // A victim counts its updates, to know when to die.
    return end_step(StepKind::resumable,
                    state.run_resumable(map, relay::Phase{phase_}, slices, make_slice, slices,
                                        relay::unsaved(*this)));
  }

  /// Calls send(key, index) for one of `parts` equal ranges of this phase's updates.
  void make(std::uint64_t part, std::uint64_t parts, auto send) {
    const Keys keys = settings_.keys_of(phase_, run_.launched);
    const bool is_doomed = is_victim_ && settings_.kill_in_phase == phase_;
    keys.for_each(part, parts, send, [&](std::uint64_t count) {
      if (!is_doomed) return;
      made_while_doomed_ += count;
      if (made_while_doomed_ >= keys.updates / run_.launched / 2) kill(getpid(), SIGKILL);
    });
  }

  /// Calls visit(key, index) for this process's share of the updates of all phases.
  void replay(auto visit) const {
    for (std::uint64_t phase = 0; phase < settings_.phases; ++phase) {
      settings_.keys_of(phase, run_.launched).for_each(job_.rank(), job_.size(), visit);
    }
  }

  template <typename Work>
  Outcome check(const typename Work::Map& map) {
    const auto& part = map.local();
    Outcome outcome{.keys = part.size(), .held_bytes = run_.checkpoints.held_bytes()};
    // The walk is timed, since a table could put work off until it is first read.
    walk(part, [&](std::uint64_t key, const auto& value) {
      Work::observe(outcome.observed, key, value);
    });
    end_step(StepKind::walk);
    outcome.peak_bytes = run_.memory.peak_bytes();
    // Sums alone would not show a key that has two entries.
    walk(part, [&](std::uint64_t key, const auto& value) {
      const auto found = look_up(part, key);
      const bool is_in_place =
          found && Work::is_same_entry(*found, value) && map.owner(key) == job_.rank();
      outcome.observed.misplaced += is_in_place ? 0 : 1;
    });
    replay([&](std::uint64_t key, std::uint64_t index) {
      Work::expect(outcome.expected, key, index);
    });
    return outcome;
  }

  /// A barrier. The first starts the clock, and later ones tell newcomers the time.
  bool meet() {
    const auto seconds = collectives_.all_reduce(run_.timeline.seconds(), relay::Max{});
    if (seconds) run_.timeline.start_clock_at(*seconds);
    return end_step(StepKind::barrier, seconds ? Status::done : Status::failed);
  }

  bool end_step(StepKind kind, Status status = Status::done) {
    run_.timeline.end_step({job_.generation(), phase_, kind}, status == Status::failed);
    return status != Status::failed;
  }

  bool report(const Outcome& outcome) {
    const auto outcomes = collectives_.gather(outcome);
    const auto steps = collectives_.gather(run_.timeline.steps());
    if (!outcomes || !steps) return false;
    if (job_.rank() != 0) return true;
    std::vector<ProcessRecord> records;
    for (relay::Rank rank = 0; rank < job_.size(); ++rank) {
      records.push_back(
          {job_.node_of(rank), job_.host_of(rank), (*outcomes)[rank], (*steps)[rank]});
    }
    const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
    run_.is_right = print_report(settings_, run_.launched, records,
                                 {{"keep", settings_.keep},
                                  {"generation", job_.generation()},
                                  {"first_push_unix_time", now.count() - run_.timeline.seconds()}});
    return true;
  }

  /// The processes of the last node, or the last process if there is only one node.
  static bool is_victim_in(const relay::Job& job) {
    if (job.generation() > 0) return false;
    if (job.node_count() == 1) return job.rank() == job.size() - 1;
    return job.node_of(job.rank()) == job.node_count() - 1;
  }

  Run& run_;
  const RelaySettings& settings_ = run_.settings;
  relay::Job& job_;
  relay::Collectives collectives_{job_};
  relay::Updates updates_{job_};
  const bool is_victim_ = is_victim_in(job_);
  std::uint64_t made_while_doomed_ = 0;
  std::uint64_t phase_ = 0;
};

Status attempt_work(Run& run, relay::Job& job) {
  Attempt attempt{run, job};
  const std::string& work = run.settings.work;
  const bool is_done = work == "count"    ? attempt.fill_table<CountWork>()
                       : work == "struct" ? attempt.fill_table<StructWork>()
                       : work == "append" ? attempt.fill_table<AppendWork>()
                                          : attempt.send_without_table();
  return is_done ? Status::done : Status::failed;
}

RelaySettings read_settings(int argc, char** argv) {
  CLI::App app{"Times whole phases of a k-mer job on fresh tables, and verifies them."};
  RelaySettings settings;
  app.add_option("--keep", settings.keep, "commit: after each phase. resume: resumable phases")
      ->check(CLI::IsMember({"none", "commit", "resume"}))
      ->capture_default_str();
  app.add_option("--directory", settings.directory, "Commits are also written here");
  app.add_option("--slices", settings.slices_per_process, "Of a resumable phase, for each process")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  app.add_option("--kill", settings.kill_in_phase,
                 "The last node's processes kill themselves halfway through this phase, from 0");
  app.callback([&] {
    if (settings.work == "none" && settings.keep != "none") {
      throw CLI::ValidationError("--keep", "--work none has no table to keep");
    }
    if (settings.kill_in_phase >= settings.phases) {
      throw CLI::ValidationError("--kill", "must be less than --phases");
    }
  });
  parse_or_exit(app, settings, {"count", "struct", "append", "none"}, argc, argv);
  return settings;
}

}  // namespace
}  // namespace bench::phase

int main(int argc, char** argv) try {
  const auto settings = bench::phase::read_settings(argc, argv);
  relay::Job job = relay::Job::join();
  bench::phase::Run run{settings, job};
  const auto failure =
      job.run_with_recovery([&](relay::Job& survivors) { return attempt_work(run, survivors); });
  if (failure) std::cerr << "relay-phase: " + failure->message + "\n";
  return !failure && run.is_right ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::cerr << "relay-phase: " << error.what() << "\n";
  return EXIT_FAILURE;
}
