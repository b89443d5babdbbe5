// Starts, signals and reaps the launcher's children, none of which outlives this object.
//
// Each child leads a process group of its own. So a signal reaches a wrapper script's program too,
// and one sent to the launcher's group, as by Ctrl-C, arrives once: through the launcher.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "bootstrap/ticket.hpp"
#include "os/lifeline.hpp"
#include "run/leftovers.hpp"
#include "run/signals.hpp"

namespace relay::tool {

/// PROGRAM could not be started.
class CannotRun : public Error {
 public:
  CannotRun(const std::string& program, int error_number);

  /// What a shell would exit with.
  int exit_code() const { return exit_code_; }

 private:
  int exit_code_;
};

/// How a child ended.
struct Exit {
  static constexpr int orphan = -1;

  /// From its ticket. It is `orphan` for a process that the launcher did not start.
  int serial = 0;
  pid_t pid = 0;
  /// Zero if it exited by itself.
  int signal = 0;
  /// As a shell reports it: 128 more than the signal, if there was one.
  int code = 0;

  /// Such as "exited with code 3".
  std::string describe() const;
};

class Children {
 public:
  Children(std::vector<std::string> command, const Signals& signals);
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  /// Throws CannotRun if the first child can't start the program.
  void spawn(const bootstrap::Ticket& ticket, const std::vector<int>& cores);
  /// One that has ended, if any has. A stopped child has not.
  std::optional<Exit> reap();
  /// Call this often: the id of a group that has emptied may go to a stranger.
  void forget_empty_groups();
  /// For a process that has closed its files as it ends, or that reap() has just returned.
  bool is_ending_with_zero(pid_t pid) const;
  /// The serial of the child in whose group that process is, or one of its ancestors.
  std::optional<int> serial_of_process(pid_t pid) const;
  bool is_empty() const { return serial_of_.empty(); }

  void signal_all(int signal) const;
  /// Whether signal_all() reaches that process.
  bool is_in_a_group(pid_t pid) const;
  const Leftovers& leftovers() const { return leftovers_; }

 private:
  [[noreturn]] void become_child(const bootstrap::Ticket& ticket, const std::vector<int>& cores,
                                 pid_t launcher, const os::Lifeline& lifeline,
                                 const os::Descriptor& error_pipe);

  std::vector<std::string> command_;
  const Signals& signals_;
  std::unordered_map<pid_t, int> serial_of_;
  /// By serial. One is kept for as long as anything holds it, since closing it kills.
  std::map<int, os::Lifeline> lifelines_;
  /// The serials of the groups that have outlasted their leaders, and are not known to be empty.
  std::map<pid_t, int> leaderless_;
  /// The last to be reaped, if its code was 0.
  pid_t reaped_with_zero_ = 0;
  Leftovers leftovers_;
  int spawned_count_ = 0;
};

}  // namespace relay::tool
