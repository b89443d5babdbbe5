// One `relay run`, from the rendezvous to the exit code: which processes to start, which to
// replace, and when to stop waiting for those that will never take part.
#pragma once

#include <future>
#include <optional>
#include <set>
#include <vector>

#include "agent/agent.hpp"
#include "os/log.hpp"
#include "run/children.hpp"
#include "run/notice.hpp"
#include "run/progress_line.hpp"
#include "run/run_options.hpp"
#include "run/signals.hpp"

namespace relay::tool {

class Launcher {
 public:
  explicit Launcher(RunOptions options);

  /// Returns the exit code.
  int run();

 private:
  /// A place in the job, which replacements fill in turn.
  struct Post {
    Rank launch_rank = 0;
    std::uint64_t node_key = 0;
    /// Empty if it is not bound.
    std::vector<int> cores;
    int restarts = 0;
  };

  /// How long the children that are left may stay, and why no longer.
  struct Patience {
    Duration time;
    const char* reason;
    /// The job ended well, so it is no news that its spares must go.
    bool is_routine_for_spares = false;
  };

  Agent::Config agent_config();
  Duration startup_timeout(int job_size) const;
  void wait_and_step(Time limit);
  void pass_on(int signal);

  void start_children();
  void show_progress();
  void leave_records() const;
  void spawn(const Post& post, bool is_applicant);
  void reap_children();
  void note_orphans_exit(const Exit& exit);
  void kill_remains(const Exit& exit) const;
  void report_exits();
  bool has_starved_after_progress(int serial) const;
  int fruitless_restarts(int serial) const;
  bool may_restart(int serial) const;
  bool expects_replacement() const;
  void replace_the_dead();
  bool has_running_member() const;
  bool is_hung(int serial) const { return agent_.is_hung(serial, Clock::now()); }
  bool has_hung_child() const;
  bool has_abandoned_child() const;
  bool awaits_an_orphan() const;
  bool may_yet_be_admitted() const;

  void dismiss_stragglers(Time now);
  void signal_stragglers(int signal) const;
  std::optional<Patience> patience_with_stragglers() const;
  void report_dismissal(const Patience& patience) const;
  void await_leftovers(Time limit, bool heeds_signals);
  void leave(bool ended_well);
  bool end_leftovers(Time limit);
  std::string describe(const std::vector<pid_t>& processes) const;

  int exit_code() const;
  bool owes_a_result(const Exit& exit) const;
  bool has_ended_well(const Exit& exit) const;
  const char* shortcoming_of(const Exit& exit) const;
  bool has_any_worked_after(int generation) const;

  /// This thread is also the node's agent.
  os::BackgroundLog log_;
  RunOptions options_;
  std::vector<int> cores_;
  os::Poller poller_;
  Signals signals_;
  Agent agent_;
  Notice notice_{agent_, options_.exit_timeout};
  Children children_;
  std::optional<ProgressLine> progress_line_;

  /// These two are by serial.
  std::vector<Post> posts_;
  std::vector<bool> is_running_;
  /// In the order that they happened.
  std::vector<Exit> exits_;
  /// The last of them, which have not been reported, and when that is due.
  std::vector<Exit> unreported_;
  Time report_due_ = never;
  /// Serials of the killed, until it is known whether the job formed.
  std::vector<int> to_replace_;
  /// Serials of replacements that could not be started, and when to try again.
  std::vector<int> not_spawned_;
  Time next_spawn_ = never;
  /// Serials of those that the launcher had to end.
  std::set<int> dismissed_;
  /// Serials of those whose program outlived its wrapper, and did not exit with 0.
  std::set<int> failed_as_orphans_;

  std::optional<int> ending_signal_;
  bool has_reported_failure_ = false;
  /// When the children that are left get their next signal, and whether they have had the first.
  Time dismissal_ = never;
  bool is_dismissing_ = false;
};

}  // namespace relay::tool
