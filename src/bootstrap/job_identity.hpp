// What the members of one job have in common: a name, and a command.
#pragma once

#include <string>
#include <tuple>
#include <vector>

namespace relay::bootstrap {

/// Of a launcher of `relay run`. Both are fingerprints, so that they have a fixed length.
struct JobIdentity {
  std::string name;
  std::string command;

  static auto fields(auto& self) { return std::tie(self.name, self.command); }
};

/// With RELAY_COMMANDS_DIFFER, all commands have the same.
std::string fingerprint_of_command(const std::vector<std::string>& program_and_arguments);
/// That of this process, together with its RELAY_JOB_NAME, which a wrapper may have set.
std::string fingerprint_of_own_command();

inline constexpr const char* advice_on_commands =
    "If one job is meant to have different programs or arguments, set RELAY_COMMANDS_DIFFER=1 in "
    "all of it";

/// 1 or on, and 0, off or unset. Throws MisuseError for anything else.
bool is_switched_on(const char* variable);

}  // namespace relay::bootstrap
