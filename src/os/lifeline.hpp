// Ends processes when their launcher ends, however it does, with no process left to watch over
// them.
//
// A lifeline is a pipe that nobody writes to. The launcher alone holds its writing end. Each tied
// process group holds a reading end, and has asked the kernel for SIGKILL instead of SIGIO when the
// pipe closes. Unlike a parent-death signal, that reaches the children of a wrapper script.
#pragma once

#include "os/descriptor.hpp"

namespace relay::os {

class Lifeline {
 public:
  Lifeline();

  /// In a forked child that leads a process group: ties the group, and leaves the reading end to
  /// be inherited. Does nothing without /proc.
  void tie_own_group() const;
  /// Whether any process still holds a reading end.
  bool is_held() const;

  /// Ties this process if it has inherited a lifeline but left the tied group, as it does under
  /// `timeout` or a debugger. The tie lasts until the process ends.
  static void tie_if_strayed();

 private:
  Descriptor writing_end_;
};

}  // namespace relay::os
