// The job's progress in the last row of the terminal, while the ranks' output scrolls above it.
// It asks only this host's processes, so it costs a large job no more than a small one.
// See journal/2102-progress.md.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

namespace relay::tool {

class ProgressLine {
 public:
  /// Standard error is a terminal, and no pager can be reading the standard output.
  static bool is_possible();

  /// It has a thread, since neither a paused process nor the terminal may hold up the agent.
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  /// Gives the row back.
  ~ProgressLine();

 private:
  void keep_up();
  /// Returns false once it is time to end.
  bool await_next_turn();

  std::mutex mutex_;
  std::condition_variable end_;
  bool is_ending_ = false;
  std::thread thread_;
};

}  // namespace relay::tool
