// One simulated process from start to end. It plays the part of job/process.hpp and
// job/control_plane.hpp: it joins or applies, runs the program, and then regroups or leaves.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <set>

#include "fake_mesh.hpp"
#include "program.hpp"

namespace relay::sim {

class Process;

/// Everyone and everything that there has been in the job.
struct Population {
  /// The one that has this roster, which is made if it is new.
  Cohort& cohort_of(const Roster& roster, Stage& stage);

  std::list<Cohort> cohorts;
  Backlogs backlogs;
  /// By id.
  std::vector<std::unique_ptr<Process>> processes;
};

class Process {
 public:
  /// Unless it is made to enter() a generation, it applies for admission.
  Process(Stage& stage, Population& population, int id, int host, Rank launch_rank);

  void enter(Cohort& cohort);
  void crash();
  /// Closes all that the process has open, as its kernel does at its end.
  void let_go();

  Body& body() { return body_; }
  const Member& member() const { return member_; }
  /// Whether its lookout keeps an eye on that process.
  bool watches(const Process& other) const;
  /// For the report of a hang.
  const char* occupation() const;

 private:
  enum class Phase { applying, connecting, running, regrouping, leaving };

  struct Generation {
    Generation(Process& process, Cohort& cohort, OldWatches old_watches);

    Ledger ledger;
    Post post;
    FakeMesh mesh;
    /// Last, because its engines use the ledger until they go.
    std::optional<Program> program;
  };

  void step_application();
  void end_program(Status outcome);
  void step_control();
  void keep_record();
  void apply();
  void try_to_leave();
  void end();

  Stage& stage_;
  Population& population_;
  Body body_;
  Member member_;
  Phase phase_ = Phase::applying;
  std::unique_ptr<Generation> generation_;
  /// The ids of those that have asked this process to sponsor them.
  std::set<int> applicants_;
  std::optional<Time> leave_by_;
};

}  // namespace relay::sim
