// What the members of one job have in common: a name, a command, and under `relay run` a build.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "bootstrap/loaded_files.hpp"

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
/// The same and that of its build, for `relay run`, whose jobs take newcomers. One of another build
/// may make other calls, and that may show only once it alone holds the state.
std::string fingerprint_of_own_program();
/// Those to compare beside it. Any that follow are late. With RELAY_COMMANDS_DIFFER, none.
LoadedFiles files_of_own_program();
/// For two fingerprints that differ: "another command or RELAY_JOB_NAME", or "another build ...".
const char* what_differs(const std::string& program, const std::string& other_program);

inline constexpr const char* advice_on_commands =
    "If one job is meant to have different programs, builds or arguments, set "
    "RELAY_COMMANDS_DIFFER=1 in all of it";

/// 1 or on, and 0, off or unset. Throws MisuseError for anything else.
bool is_switched_on(const char* variable);

}  // namespace relay::bootstrap
