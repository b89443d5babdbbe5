#include "run/job_settings.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "os/text.hpp"

namespace relay::tool {
namespace {

struct Setting {
  const char* variable;
  /// All hosts have one or none, but each may have mounted the folder in a place of its own.
  bool is_path = false;
  /// The job's counts only for a host that has none.
  bool is_for_each_host = false;
};

constexpr auto settings = std::to_array<Setting>({
    // Conveyors whose plans differ fail as misuse.
    {"RELAY_MEMORY_BYTES"},
    {"RELAY_HOPS"},
    {"RELAY_LANES"},
    {"RELAY_FABRIC"},
    {"RELAY_RING_BYTES"},
    {"RELAY_BLOCK_BYTES"},
    {"RELAY_FRAME_BYTES"},
    {"RELAY_SOCKET_BYTES"},
    // So do states that differ.
    {"RELAY_COPIES"},
    {.variable = "RELAY_CHECKPOINT_DIR", .is_path = true},
    // These say when hosts are given up, and when the job is.
    {"RELAY_MAX_REGROUPS"},
    {"RELAY_TIMEOUT_S"},
    {"RELAY_SHORT_TIMEOUT_S"},
    {"RELAY_PAUSE_LIMIT_S"},
    // Hosts may differ in these, as when some get less time to leave than others.
    {.variable = "RELAY_NOTICE_WAIT_S", .is_for_each_host = true},
    {.variable = "RELAY_COMMIT_INTERVAL_S", .is_for_each_host = true},
    {.variable = "RELAY_REPLACEMENT_WAIT_S", .is_for_each_host = true},
    // A newcomer may be the one to open the directory.
    {"RELAY_RESUME"},
});

void adopt(const Setting& setting, const std::string& value) {
  const auto own = os::text_from_environment(setting.variable);
  if (own == value || (own && setting.is_for_each_host) ||
      (own && setting.is_path && !value.empty()))
    return;
  if (own) {
    os::write_log_line(concat(os::host_name(), " was given ", setting.variable, '=', *own,
                              ", but follows the running job, which has ",
                              value.empty() ? "not set it" : value));
  }
  if (value.empty()) {
    ::unsetenv(setting.variable);
  } else {
    ::setenv(setting.variable, value.c_str(), 1);
  }
}

}  // namespace

std::vector<std::string> read_job_settings() {
  std::vector<std::string> values(settings.size());
  std::ranges::transform(settings, values.begin(), [](const Setting& setting) {
    return os::text_from_environment(setting.variable).value_or("");
  });
  return values;
}

void adopt_job_settings(const std::vector<std::string>& values) {
  for (std::size_t index = 0; index < std::min(settings.size(), values.size()); ++index)
    adopt(settings.at(index), values[index]);
}

}  // namespace relay::tool
