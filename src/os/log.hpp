// Lines on standard error. RELAY_LOG is off, warn (the default), info or debug.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "os/clock.hpp"
#include "os/text.hpp"

namespace relay::os {

enum class LogLevel { off, warn, info, debug };

bool is_logged(LogLevel level);
void write_log_line(const std::string& line);

/// While one exists, the thread that made it is not held up by a standard error that takes nothing.
/// Its lines then wait in memory. Those that still wait a few seconds after the end are lost.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog();

  /// False if no thread can be started, or in a forked child.
  bool take(const std::string& text);

 private:
  struct Queue;

  static void drain(const std::shared_ptr<Queue>& queue);
  void await_writer(Duration limit);

  const int process_id_;
  std::shared_ptr<Queue> queue_;
  /// There is one only while lines wait, so that a fork seldom meets it.
  std::thread writer_;
};

template <typename... Parts>
void log(LogLevel level, const Parts&... parts) {
  if (is_logged(level)) write_log_line(concat(parts...));
}

}  // namespace relay::os
