// One run: it schedules the processes, deals out the faults, forms generations and starts new jobs.
#pragma once

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "../random.hpp"
#include "client/phases.hpp"
#include "disk.hpp"
#include "model.hpp"
#include "scenario.hpp"

namespace relay::sim {

class World {
 public:
  World(const Scenario& scenario, bool is_traced);
  World(const World&) = delete;
  ~World();

  /// The one that is being run, if any. The library calls the models without saying.
  static inline World* current = nullptr;

  chaos::Report run();
  int steps() const { return steps_; }
  int allocations() const { return allocations_; }

  // For the models. Those that let other processes run may never return.

  const Scenario& scenario() const { return scenario_; }
  Random& random() { return random_; }
  Turn now() const { return now_; }
  Turn draw_arrival();
  /// Null while the scheduler runs.
  const std::shared_ptr<Process>& running() const { return running_; }
  /// Lets others run.
  void wait();
  /// The same after something has changed, and so a fault may strike.
  void step();
  /// The generation will fail, a little later.
  void halt(Generation& generation);
  /// Forms the next generation, if all who stay have asked for it.
  void regroup_if_all_are_ready();
  /// Counts one, if the library asks for it.
  bool refuses_allocation();
  Disk& disk() { return disk_.value(); }
  bool has_disk_failed() const { return has_disk_failed_; }
  bool has_plant(Plant plant) const { return scenario_.plant == plant; }

 private:
  void start_job(const std::vector<int>& nodes);
  /// Returns false if it hangs.
  bool run_job();
  Process& start_process(int node);
  void form_generation(const std::vector<Process*>& members, const Generation* before);
  void live();
  void leave(Job job, bool holds_phases);
  /// The restore or the next phase. The process crashes if it throws for lack of memory.
  std::optional<chaos::CommitSeen> call_library(chaos::Phases& phases, bool is_restore);
  void strike(Fault::Kind kind, Process& victim);
  void settle(Generation& generation);
  Generation& latest() { return *generations_.back(); }
  void check();

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_traced_) return;
    fmt::print("step {}: {}\n", steps_, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const Scenario& scenario_;
  bool is_traced_;
  Random random_;
  chaos::PhasePlan plan_;
  std::optional<Disk> disk_;
  chaos::Report report_;

  /// Of all the jobs.
  std::vector<std::shared_ptr<Process>> processes_;
  std::shared_ptr<Process> running_;
  std::vector<std::shared_ptr<Generation>> generations_;
  int nodes_used_ = 0;
  Turn now_ = 0;
  Turn last_step_at_ = 0;
  int steps_ = 0;
  int allocations_ = 0;
  bool has_disk_failed_ = false;
  bool is_power_cut_ = false;
  bool has_finished_ = false;
};

/// While it lasts, the running process is in the library, or is not.
class InLibrary {
 public:
  explicit InLibrary(bool is_in)
      : process_(*World::current->running()),
        was_in_(std::exchange(process_.is_in_library, is_in)) {}
  InLibrary(const InLibrary&) = delete;
  ~InLibrary() { process_.is_in_library = was_in_; }

 private:
  Process& process_;
  bool was_in_;
};

}  // namespace relay::sim
