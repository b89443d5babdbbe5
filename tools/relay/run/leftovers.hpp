// What is still running of what the children started, according to /proc.
//
// A filter that has read all its input looks like a monitor by the time that its rank has ended. So
// they are told apart earlier, while the rank's program waits to be let into the job.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace relay::tool {

enum class Role {
  /// It came after the program had joined, or the program never did.
  unknown,
  /// It was there before, and no pipe led to it from the program: a monitor, say.
  bystander,
  /// It may have been given the program's output, or works for a process that was.
  receiver,
};

struct Leftover {
  /// Of the child that it descends from.
  int serial = 0;
  pid_t pid = 0;
  std::string program;
  Role role = Role::unknown;
  /// It is a receiver, or its role is unknown and it holds a pipe, or writes to a file, that it did
  /// not get from the launcher. A fork of the program has all of that one's files whether it uses
  /// them or not, so they don't count.
  bool may_hold_output = false;
  /// It is in a process group of its own, so it can outlive the launcher.
  bool has_strayed = false;
};

/// Each function takes process groups, with the serial of each.
class Census {
 public:
  /// Their programs have enrolled, and can't have ended by choice yet.
  void take(const std::map<pid_t, int>& groups);
  /// What is in them, and any receiver that has strayed from its group.
  std::vector<Leftover> find_leftovers(const std::map<pid_t, int>& groups);

 private:
  struct Entry {
    int serial = 0;
    /// Tells it from a later process with the same id.
    std::uint64_t start_time = 0;
    Role role = Role::unknown;
    /// Of a fork of the program: how much it had written at the last look.
    std::optional<std::uint64_t> bytes_written;
  };

  std::map<pid_t, Entry> entries_;
  /// Those that the programs had open as they joined.
  std::set<std::pair<dev_t, ino_t>> programs_files_;
};

/// Whether that process group has any but zombies, which may never be reaped.
bool has_living_member(pid_t group);

/// Whether any of its threads is running, waits for a core, or waits for a disk.
bool is_at_work(const Leftover& leftover);

/// Such as "sort (process 312), gzip (process 313) and 6 more".
std::string describe(const std::vector<Leftover>& leftovers);

}  // namespace relay::tool
