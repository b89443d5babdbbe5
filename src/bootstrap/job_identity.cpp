#include "bootstrap/job_identity.hpp"

#include <fstream>

#include "bootstrap/late_files.hpp"
#include "bootstrap/program_build.hpp"
#include "channel/secret.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {

std::string fingerprint_of_command(const std::vector<std::string>& program_and_arguments) {
  // Off by default, since the command is often all that tells one sample from the next. It lets a
  // job have several programs, or arguments for each rank: turn it on for those, and put the sample
  // in the name. See journal/90-a-name-starts-one-job.md.
  if (is_switched_on("RELAY_COMMANDS_DIFFER")) return "any";
  std::string text;
  for (const std::string& word : program_and_arguments) text += word + '\0';
  return Secret{text}.fingerprint();
}

std::string fingerprint_of_own_command() {
  std::vector<std::string> words;
  std::ifstream file{"/proc/self/cmdline"};
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  const std::string name = os::text_from_environment("RELAY_JOB_NAME").value_or("");
  return Secret{concat(fingerprint_of_command(words), ' ', name)}.fingerprint();
}

std::string fingerprint_of_own_program() {
  const std::string command = fingerprint_of_own_command();
  if (is_switched_on("RELAY_COMMANDS_DIFFER")) return command + command;
  return command + Secret{own_build()}.fingerprint();
}

LoadedFiles files_of_own_program() {
  if (is_switched_on("RELAY_COMMANDS_DIFFER")) return {};
  return begin_late_files();
}

const char* what_differs(const std::string& program, const std::string& other_program) {
  const bool has_same_command = other_program.starts_with(program.substr(0, program.size() / 2));
  return has_same_command ? "another build of the program" : "another command or RELAY_JOB_NAME";
}

bool is_switched_on(const char* variable) {
  const std::string value = os::text_from_environment(variable).value_or("0");
  if (value == "1" || value == "on") return true;
  if (value == "0" || value == "off") return false;
  throw MisuseError(concat(variable, " is \"", value, "\", but must be 1 or 0"));
}

}  // namespace relay::bootstrap
