// Handles on other processes: those that this one starts, and those that it only signals.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "clock.hpp"
#include "descriptor.hpp"

namespace chaos {

/// A child that never outlives this object or this process.
class Child {
 public:
  /// Runs `body` in the child, which exits with what that returns.
  explicit Child(const std::function<int()>& body);
  Child(const Child&) = delete;
  ~Child();

  /// Nothing while it runs. 128 and the signal's number if it died of one.
  std::optional<int> exit_status();
  int wait();
  void kill();
  void signal(int number);

 private:
  void reap(int flags);

  pid_t pid_;
  std::optional<int> exit_status_;
};

/// Replaces this process by the command, or throws.
[[noreturn]] void execute(std::vector<std::string> command);

/// Any process, held so that a signal can't reach a stranger who has since been given its number.
class ProcessHandle {
 public:
  explicit ProcessHandle(pid_t pid);

  bool is_alive() const;
  bool is_stopped() const;
  void signal(int number) const;
  /// Of all its threads.
  Seconds cpu_time() const;

 private:
  pid_t pid_;
  /// Empty if it had already gone.
  std::optional<Descriptor> descriptor_;
};

/// Confines this process, and those that it starts, to a few of the cores that it may use.
void keep_to_cores(int count);
int count_cores();

}  // namespace chaos
