// Ends processes when their launcher ends, however it does, with no process left to watch over
// them.
//
// A lifeline is a pair of sockets over which the launcher never sends. It alone holds the near end.
// One process group holds the far end, and has asked the kernel for SIGKILL instead of SIGIO when
// the near one closes. Unlike a parent-death signal, that reaches the children of a wrapper script.
//
// No two ties share a pipe or a socket: before Linux 5.6, closing any open file of a pipe signals
// all its other readers.
#pragma once

#include <array>
#include <utility>

#include "os/descriptor.hpp"

namespace relay::os {

class Lifeline {
 public:
  Lifeline();
  /// In the launcher: one that a process has made for itself, for want of an inherited one.
  Lifeline(Descriptor near_end, Descriptor far_end)
      : near_end_(std::move(near_end)), far_end_(std::move(far_end)) {}

  /// In a forked child that leads a process group: ties the group, and leaves the far end to be
  /// inherited.
  void tie_own_group() const;
  /// In its parent.
  void let_go_of_far_end() { far_end_.close(); }
  /// Whether any process still holds the far end.
  bool is_held() const;

  /// Ties this process if it has inherited a lifeline but left the tied group, as it does under
  /// `timeout` or a debugger. The tie lasts until the process ends.
  static void tie_if_strayed();
  static bool is_inherited();

  /// For the launcher, near end first.
  std::array<int, 2> ends() const { return {near_end_.number(), far_end_.number()}; }
  /// Call once the launcher has the near end. The tie outlasts this object.
  void tie_own_process() const;
  /// In a launcher that has both ends: lets the process live on.
  void untie() const;

 private:
  Descriptor near_end_;
  Descriptor far_end_;
};

}  // namespace relay::os
