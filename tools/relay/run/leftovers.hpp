// What is still running in the process groups of children that have ended, according to /proc.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace relay::tool {

struct Leftover {
  /// Of the child that led its group.
  int serial = 0;
  pid_t pid = 0;
  std::string program;
  /// Its standard input is a pipe that nothing here writes to any more, so it is a filter that has
  /// been given all its input.
  bool is_draining = false;
  /// It holds a pipe, or writes to a file, that it did not get from the launcher. Never true of
  /// a fork of a program that joined, which has all of that one's files whether it uses them or
  /// not.
  bool may_hold_output = false;
};

/// Takes the serial of each group.
std::vector<Leftover> find_leftovers(const std::map<pid_t, int>& groups);

/// Such as "sort (process 312), gzip (process 313) and 6 more".
std::string describe(const std::vector<Leftover>& leftovers);

}  // namespace relay::tool
