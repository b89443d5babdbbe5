#include "os/process_status.hpp"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string_view>

#include "os/text.hpp"

namespace relay::os {
namespace {

/// The rest of the line that starts with `label`. Empty if the process has gone.
std::string status_field(int process_id, std::string_view label) {
  std::ifstream file{concat("/proc/", process_id, "/status")};
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return line.substr(label.size());
  }
  return {};
}

}  // namespace

int own_id_in_proc() {
  std::error_code error;
  const std::string number = std::filesystem::read_symlink("/proc/self", error);
  return error ? 0 : std::stoi(number);
}

int parent_of(int process_id) {
  const std::string number = status_field(process_id, "PPid:\t");
  return number.empty() ? 0 : std::stoi(number);
}

bool has_ended(int process_id) {
  const std::string state = status_field(process_id, "State:\t");
  if (state.empty() || state.starts_with('X')) return true;
  // A process whose first thread alone has ended is shown as a zombie too.
  return state.starts_with('Z') && status_field(process_id, "Threads:\t") == "1";
}

std::string birth_of(int process_id) {
  constexpr int place_after_the_name = 20;
  std::string status;
  std::getline(std::ifstream{concat("/proc/", process_id, "/stat")}, status, '\0');
  std::istringstream words{status.substr(status.rfind(')') + 1)};
  std::string start_time;
  for (int place = 0; place < place_after_the_name; ++place) words >> start_time;
  std::string boot;
  std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot;
  return concat(boot, ' ', process_id, ' ', start_time);
}

std::string program_of(int process_id) {
  std::string name = status_field(process_id, "Name:\t");
  // A process chooses its own name, which goes to a terminal and may be cut within a character.
  std::ranges::replace_if(
      name, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return name;
}

std::string title_of(int process_id) {
  std::string title;
  std::getline(std::ifstream{concat("/proc/", process_id, "/cmdline")}, title, '\0');
  return title;
}

std::optional<std::string> first_value_in(int process_id, const std::string& variable) {
  std::ifstream file{concat("/proc/", process_id, "/environ")};
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (entry.starts_with(variable + '=')) return entry.substr(variable.size() + 1);
  }
  return std::nullopt;
}

}  // namespace relay::os
