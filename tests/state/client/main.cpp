// state-client runs a program of several phases with commits, while its processes kill themselves.
// Each prints a line for what it was told and what it found, and ../jobs.py judges those.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <set>

#include "drill.hpp"
#include "program.hpp"

namespace client {
namespace {

using relay::Status;

struct Settings {
  std::uint64_t phases = 0;
  relay::CheckpointOptions checkpoints;
  std::vector<std::string> faults;
  std::string notes;
  std::string plant;
  bool resumes = false;
};

struct Insert {
  void operator()(std::set<int>& set, int element) const { set.insert(element); }
};

/// In one write, so that lines stay whole and outlive the process.
void say(const relay::Job& job, std::string_view event, std::uint64_t phase,
         std::string_view text = "") {
  const std::string line = fmt::format("{}|{}|{}|{}|{}|{}\n", event, job.generation(), job.rank(),
                                       job.size(), phase, text);
  if (::write(STDOUT_FILENO, line.data(), line.size()) < 0) std::abort();
}

class Client {
 public:
  explicit Client(const Settings& settings)
      : settings_(settings),
        checkpoints_(settings.checkpoints),
        drill_(settings.faults, settings.notes) {}

  Status attempt(const relay::Job& job) {
    drill_.begin_generation(job);
    relay::Updates updates{job};
    Program program{updates, settings_.resumes};
    std::optional<relay::Checkpoints> forgetful;
    if (settings_.plant == "forget")
      forgetful.emplace(relay::CheckpointOptions{.name = std::to_string(job.generation())});
    int number = settings_.plant == "unequal" ? job.rank() / 2 : 0;
    relay::Array<int> resized{updates, settings_.plant == "resized" ? 2U : 1U};
    // Neither its type nor a size that follows the job's would do for a container that is kept.
    relay::Array<std::set<int>, Insert, int> scratch{
        updates,
        static_cast<std::uint64_t>(job.size()),
        {.is_scratch = settings_.plant != "unsavable"}};
    if (settings_.plant == "open-phase" && job.rank() == 1) {
      for (int update = 0; update < 5'000'000; ++update) resized.add(0, 0);
    }
    relay::State state{forgetful ? *forgetful : checkpoints_, updates, program.diary, number};

    const auto restore = [&] { return told(job, "restored", state, state.restore()); };
    if (drill_.run_step("restore", restore) == Status::failed) return Status::failed;
    // A resumable phase may have left some of its updates, so then only its end is checked.
    if (!settings_.resumes) say(job, "checked", state.phase(), program.find_error(state.phase()));
    if (settings_.plant == "repeat" && job.generation() > 0) program.sums.add(0, 1);
    std::optional<relay::Array<int>> late;
    if (settings_.plant == "late")
      late.emplace(updates, 1, relay::UpdateOptions{.conveyor = {.label = 1}});

    while (state.phase() < settings_.phases) {
      const Status status =
          settings_.resumes ? run_resumable(program, state) : run_plain(program, state);
      if (status == Status::failed) return status;
    }
    // The restore may have left no phase to run, and the job must hear of that.
    if (state.run(settings_.phases, {}) == Status::failed) return Status::failed;
    say(job, "checked", state.phase(), program.find_error(state.phase()));
    say(job, "ended", state.phase(), std::to_string(checkpoints_.held_bytes()));
    return updates.finish();
  }

 private:
  Status run_plain(Program& program, relay::State& state) {
    drill_.run_step("update", [&] {
      program.update(state.phase());
      return program.updates.finish();
    });
    return drill_.run_step("commit", [&] {
      return told(program.job, "committed", state, state.run(state.phase() + 1, [](auto) {}));
    });
  }

  Status run_resumable(Program& program, relay::State& state) {
    const relay::Job& job = program.job;
    const bool is_planted = job.generation() > 0;
    if (is_planted && settings_.plant == "other-phase") return state.commit();
    const bool is_unsteady = is_planted && settings_.plant == "unsteady";

    // Victims also die by the count of their updates, which does not depend on the machine's speed.
    std::uint64_t made = 0;
    const auto before_update = [&] {
      if (++made % 50 == 0) program.updates.begin_and_serve();
      drill_.note_progress(static_cast<double>(made * job.size()) / Program::updates_per_phase());
      return !is_unsteady || made % 2 == 0;
    };
    const auto sent = [&] {
      return program.sums.statistics().pushed + program.lists.statistics().pushed;
    };
    const std::uint64_t sent_before = sent();
    const auto run = [&] {
      return told(job, "committed", state,
                  program.run_resumable(state.phase(), state, before_update));
    };
    if (drill_.run_step("resumable", run) == Status::failed) return Status::failed;
    say(job, "sent", state.phase(), std::to_string(sent() - sent_before));
    return Status::done;
  }

  static Status told(const relay::Job& job, const char* event, relay::State& state, Status status) {
    if (status == Status::done) say(job, event, state.phase());
    return status;
  }

  const Settings& settings_;
  relay::Checkpoints checkpoints_;
  Drill drill_;
};

}  // namespace
}  // namespace client

int main(int argc, char** argv) {
  client::Settings settings;
  CLI::App app;
  app.add_option("--phases", settings.phases);
  app.add_option("--copies", settings.checkpoints.copies);
  app.add_option("--directory", settings.checkpoints.directory);
  app.add_flag_callback("--resume-any",
                        [&] { settings.checkpoints.resume = relay::Resume::any(); });
  app.add_option("--fault", settings.faults, "See drill.hpp");
  app.add_option("--notes", settings.notes, "See drill.hpp")->required();
  app.add_flag("--resumable", settings.resumes);
  app.add_option(
      "--plant", settings.plant,
      "forget, repeat, unequal, resized, open-phase, other-phase, unsteady, unsavable or late");
  CLI11_PARSE(app, argc, argv);
  if (settings.checkpoints.resume || settings.plant == "forget") {
    settings.checkpoints.name = "client";
    settings.checkpoints.subfolder = ".";
  }

  try {
    auto job = relay::Job::join();
    client::Client client{settings};
    const auto failure = job.run_with_recovery(std::bind_front(&client::Client::attempt, &client));
    if (failure) client::say(job, "failed", 0, failure->message);
    return failure ? 1 : 0;
  } catch (const relay::NotAdmitted&) {
    return 0;
  }
}
