#include "self_launch.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "summary.hpp"
#include "system/control_groups.hpp"
#include "system/memory.hpp"

namespace kmer {
namespace {

int allowed_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return static_cast<int>(std::thread::hardware_concurrency());
}

/// A process takes some memory and time even if it has nothing to do.
int choose_processes(const Settings& settings) {
  constexpr std::uint64_t least_input_bytes = 1 << 20;
  constexpr std::uint64_t least_memory_bytes = 96 << 20;
  const std::uint64_t cores = std::min(allowed_cores(), cpu_quota().value_or(allowed_cores()));
  // With a limit for each process, fewer would have less in all.
  if (settings.max_memory_bytes) return static_cast<int>(cores);
  std::uint64_t input_bytes = 0;
  for (const std::string& path : settings.reads) {
    std::error_code is_no_file;
    const std::uint64_t bytes = std::filesystem::file_size(path, is_no_file);
    input_bytes += is_no_file ? cores * least_input_bytes : bytes;
  }
  const std::uint64_t room_bytes = MemoryGuard{std::nullopt}.room_bytes(1);
  return static_cast<int>(
      std::min({cores, input_bytes / least_input_bytes + 1, room_bytes / least_memory_bytes}));
}

}  // namespace

void launch_on_this_host(const Settings& settings, std::span<char* const> arguments) {
  const int count = settings.processes ? *settings.processes : choose_processes(settings);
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
