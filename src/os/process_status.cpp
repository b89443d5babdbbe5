#include "os/process_status.hpp"

#include <fstream>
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

int parent_of(int process_id) {
  const std::string number = status_field(process_id, "PPid:\t");
  return number.empty() ? 0 : std::stoi(number);
}

std::string program_of(int process_id) {
  return status_field(process_id, "Name:\t");
}

}  // namespace relay::os
