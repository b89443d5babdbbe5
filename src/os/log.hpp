// Lines on standard error. RELAY_LOG is off, warn (the default), info or debug.
#pragma once

#include <string>

#include "os/text.hpp"

namespace relay::os {

enum class LogLevel { off, warn, info, debug };

bool is_logged(LogLevel level);
void write_log_line(const std::string& line);

template <typename... Parts>
void log(LogLevel level, const Parts&... parts) {
  if (is_logged(level)) write_log_line(concat(parts...));
}

}  // namespace relay::os
