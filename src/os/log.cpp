#include "os/log.hpp"

#include <unistd.h>

#include "os/environment.hpp"

namespace relay::os {
namespace {

LogLevel chosen_level() {
  const std::string name = text_from_environment("RELAY_LOG").value_or("warn");
  if (name == "off") return LogLevel::off;
  if (name == "info") return LogLevel::info;
  if (name == "debug") return LogLevel::debug;
  if (name != "warn") {
    write_log_line("RELAY_LOG is \"" + name +
                   "\", but must be off, warn, info or debug. Using warn");
  }
  return LogLevel::warn;
}

}  // namespace

bool is_logged(LogLevel level) {
  static const LogLevel chosen = chosen_level();
  return level <= chosen;
}

void write_log_line(const std::string& line) {
  // One write, so that the lines of many processes do not interleave.
  const std::string whole = "relay: " + line + "\n";
  [[maybe_unused]] const auto ignored = ::write(STDERR_FILENO, whole.data(), whole.size());
}

}  // namespace relay::os
