#include "run/leftovers.hpp"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <set>

#include "bootstrap/shared_ledger.hpp"
#include "os/process_status.hpp"
#include "os/text.hpp"

namespace relay::tool {
namespace {

using FileId = std::pair<dev_t, ino_t>;

struct OpenFile {
  int number = 0;
  FileId id;
  bool is_pipe = false;
  bool is_written = false;
};

/// None if the folder has gone, as it may at any moment.
std::vector<int> numbers_in(const std::string& folder) {
  std::vector<int> numbers;
  DIR* const entries = ::opendir(folder.c_str());
  if (entries == nullptr) return numbers;
  while (const dirent* const entry = ::readdir(entries)) {
    if (entry->d_name[0] >= '0' && entry->d_name[0] <= '9')
      numbers.push_back(std::atoi(entry->d_name));
  }
  ::closedir(entries);
  return numbers;
}

std::vector<OpenFile> pipes_and_files_of(pid_t pid) {
  std::vector<OpenFile> files;
  const std::string folder = concat("/proc/", pid, "/fd/");
  for (const int number : numbers_in(folder)) {
    const std::string path = concat(folder, number);
    // The link's own permissions say how the file was opened.
    struct stat link {};
    struct stat file {};
    if (::lstat(path.c_str(), &link) != 0 || ::stat(path.c_str(), &file) != 0) continue;
    if (!S_ISFIFO(file.st_mode) && !S_ISREG(file.st_mode)) continue;
    files.push_back({number,
                     {file.st_dev, file.st_ino},
                     S_ISFIFO(file.st_mode),
                     (link.st_mode & S_IWUSR) != 0});
  }
  return files;
}

/// Only a process that has joined maps a ledger, and exec would unmap it.
bool is_copy_of_a_member(pid_t pid) {
  std::ifstream mappings{concat("/proc/", pid, "/maps")};
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(concat("/memfd:", SharedLedger::label)) != std::string::npos) return true;
  }
  return false;
}

}  // namespace

std::vector<Leftover> find_leftovers(const std::map<pid_t, int>& groups) {
  if (groups.empty()) return {};
  std::set<FileId> inherited;
  for (const OpenFile& file : pipes_and_files_of(::getpid())) inherited.insert(file.id);

  std::vector<Leftover> leftovers;
  std::vector<std::optional<FileId>> inputs;
  std::set<FileId> written;
  for (const pid_t pid : numbers_in("/proc")) {
    const auto group = groups.find(::getpgid(pid));
    if (group == groups.end() || os::has_ended(pid)) continue;
    Leftover& leftover = leftovers.emplace_back(Leftover{group->second, pid, os::program_of(pid)});
    std::optional<FileId>& input = inputs.emplace_back();
    for (const OpenFile& file : pipes_and_files_of(pid)) {
      if (inherited.contains(file.id)) continue;
      leftover.may_hold_output |= file.is_pipe || file.is_written;
      if (file.is_written) written.insert(file.id);
      if (file.is_pipe && file.number == STDIN_FILENO) input = file.id;
    }
    if (leftover.may_hold_output && is_copy_of_a_member(pid)) leftover.may_hold_output = false;
  }
  for (std::size_t index = 0; index < leftovers.size(); ++index)
    leftovers[index].is_draining = inputs[index] && !written.contains(*inputs[index]);
  return leftovers;
}

std::string describe(const std::vector<Leftover>& leftovers) {
  const std::size_t named = std::min<std::size_t>(leftovers.size(), 4);
  std::string text;
  for (std::size_t index = 0; index < named; ++index) {
    text += concat(index > 0 ? ", " : "", leftovers[index].program, " (process ",
                   leftovers[index].pid, ')');
  }
  return named < leftovers.size() ? concat(text, " and ", leftovers.size() - named, " more") : text;
}

}  // namespace relay::tool
