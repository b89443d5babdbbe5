#include "self_launch.hpp"

#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "summary.hpp"

namespace kmer {
namespace {

int allowed_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return static_cast<int>(std::thread::hardware_concurrency());
}

}  // namespace

void launch_on_this_host(std::optional<int> processes, std::span<char* const> arguments) {
  const int count = processes.value_or(allowed_cores());
  if (count <= 1) return;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> words{"relay", "run", "-n", std::to_string(count), self};
  words.insert(words.end(), arguments.begin() + 1, arguments.end());
  std::vector<char*> command;
  command.reserve(words.size() + 1);
  for (std::string& word : words) command.push_back(word.data());
  command.push_back(nullptr);

  ::execv((self.parent_path() / "relay").c_str(), command.data());
  ::execvp("relay", command.data());
  print_notice("`relay` is neither beside this program nor on the PATH, so it runs on one core");
}

}  // namespace kmer
