// Starts, signals and reaps the launcher's children, none of which outlives this object.
//
// Each child leads a process group of its own. So a signal reaches a wrapper script's program too,
// and one sent to the launcher's group, as by Ctrl-C, arrives once: through the launcher.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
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
  /// From its ticket.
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
  void spawn(const bootstrap::Ticket& ticket, std::optional<int> core);
  /// One that has ended, if any has. A stopped child has not.
  std::optional<Exit> reap();
  /// Call this often: the id of a group that has emptied may go to a stranger.
  void forget_empty_groups();
  /// For a process that has closed its files as it ends, or that reap() has just returned.
  bool is_ending_with_zero(pid_t pid) const;
  /// For a process that has called the launcher: the serial of the child in whose group it is, or
  /// one of its ancestors.
  std::optional<int> identify_caller(pid_t pid);
  bool is_empty() const { return serial_of_.empty(); }

  void signal_all(int signal) const;
  /// Kills what is left of the group of a child that has just been reaped, and returns that.
  std::vector<Leftover> kill_remains(const Exit& exit);
  /// Whether anything that the children started is still running, and holds a lifeline or may be a
  /// program that has yet to join.
  bool has_descendants() const;
  bool has_descendants(int serial) const;
  /// Those of them that would die with the launcher, or may have a program's output.
  std::vector<Leftover> leftovers();
  /// The same, but none is missed for being forked during the look: it stops the groups for a
  /// moment. Those of the children in `spared` are neither stopped nor reported.
  std::vector<Leftover> all_leftovers(const std::set<int>& spared = {});
  /// Notes what runs beside the programs of these children, which have just enrolled.
  void take_census(const std::vector<int>& serials);
  /// Whether a program of that child's has called Job::join(), whatever came of it.
  bool has_tried_to_join(int serial) const;
  /// Whether no program has joined, though something that is in no child's group has tried or may.
  bool has_detached_program() const { return adopts_ && (has_orphan_called_ || has_orphans()); }

 private:
  struct Group {
    pid_t leader = 0;
    os::Lifeline lifeline;
    /// A daemon that has left it may still hold the lifeline.
    bool is_empty = false;
    /// Until then anything in it may be the program, since a wrapper may have closed the lifeline.
    bool has_joined = false;

    bool is_tied() const { return !is_empty && (!has_joined || lifeline.is_held()); }
  };

  bool has_orphans() const;
  [[noreturn]] void become_child(const bootstrap::Ticket& ticket, std::optional<int> core,
                                 pid_t launcher, const os::Lifeline& lifeline,
                                 const os::Descriptor& error_pipe);

  std::vector<std::string> command_;
  const Signals& signals_;
  std::unordered_map<pid_t, int> serial_of_;
  /// By serial. One may outlast its leader.
  std::map<int, Group> groups_;
  /// The serials of those that have, and are not known to be empty.
  std::set<int> leaderless_;
  /// Of the groups that have gone.
  std::set<int> tried_to_join_;
  /// The last to be reaped, if its code was 0.
  pid_t reaped_with_zero_ = 0;
  /// Until a program has joined, the children's orphans become this process's children. Nothing
  /// else shows one that has neither its group nor its lifeline.
  bool adopts_ = false;
  bool has_orphan_called_ = false;
  Census census_;
  int spawned_count_ = 0;
};

}  // namespace relay::tool
