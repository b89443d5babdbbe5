#include "run/leftovers.hpp"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <sstream>
#include <utility>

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
  /// False of shared memory, and of a pipe that is no FIFO.
  bool has_path = false;
};

struct Process {
  pid_t pid = 0;
  pid_t parent = 0;
  std::uint64_t start_time = 0;
  /// But for those that it got from the launcher.
  std::vector<OpenFile> files;

  bool writes(const FileId& id) const {
    return std::ranges::any_of(
        files, [&](const OpenFile& file) { return file.id == id && file.is_written; });
  }
  bool reads(const FileId& id) const {
    return std::ranges::any_of(
        files, [&](const OpenFile& file) { return file.id == id && !file.is_written; });
  }
};

using Family = std::map<pid_t, Process>;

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
    char first = 0;
    const bool has_path =
        file.st_nlink > 0 && ::readlink(path.c_str(), &first, 1) == 1 && first == '/';
    files.push_back({number,
                     {file.st_dev, file.st_ino},
                     S_ISFIFO(file.st_mode),
                     (link.st_mode & S_IWUSR) != 0,
                     has_path});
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

/// Without its files. Nothing if it has gone.
std::optional<Process> look_up(pid_t pid) {
  std::string line;
  std::getline(std::ifstream{concat("/proc/", pid, "/stat")}, line, '\0');
  // The program's name, which is in parentheses, is the second field.
  std::istringstream fields{line.substr(line.rfind(')') + 1)};
  Process process{.pid = pid};
  std::string skipped;
  fields >> skipped >> process.parent;
  for (int field = 5; field < 22; ++field) fields >> skipped;
  if (!(fields >> process.start_time)) return std::nullopt;
  return process;
}

void add_files(Process& process, const std::set<FileId>& inherited) {
  process.files = pipes_and_files_of(process.pid);
  std::erase_if(process.files, [&](const OpenFile& file) { return inherited.contains(file.id); });
}

std::set<FileId> launchers_files() {
  std::set<FileId> ids;
  for (const OpenFile& file : pipes_and_files_of(::getpid())) ids.insert(file.id);
  return ids;
}

/// It may have yet to open it, or have closed it already.
bool has_fifo_as_argument(pid_t pid) {
  std::ifstream words{concat("/proc/", pid, "/cmdline")};
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.starts_with("/dev/") && !word.starts_with("/dev/shm/")) continue;
    const std::string path = word.starts_with('/') ? word : concat("/proc/", pid, "/cwd/", word);
    struct stat file {};
    if (::stat(path.c_str(), &file) == 0 && S_ISFIFO(file.st_mode)) return true;
  }
  return false;
}

/// So it is if the kernel does not say.
bool may_have_children(pid_t pid) {
  const std::string folder = concat("/proc/", pid, "/task/");
  const std::vector<int> threads = numbers_in(folder);
  return threads.empty() || std::ranges::any_of(threads, [&](int thread) {
           std::ifstream children{concat(folder, thread, "/children")};
           return !children || children.peek() != EOF;
         });
}

/// By serial: each group, and its descendants that have made groups of their own, as `timeout`
/// and `setsid` do.
std::map<int, Family> find_families(const std::map<pid_t, int>& groups) {
  std::map<int, Family> families;
  std::map<pid_t, int> serial_of;
  std::vector<pid_t> outsiders;
  for (const pid_t pid : numbers_in("/proc")) {
    const auto group = groups.find(::getpgid(pid));
    if (group == groups.end()) {
      outsiders.push_back(pid);
    } else if (const auto process = look_up(pid)) {
      families[serial_of[pid] = group->second][pid] = *process;
    }
  }
  // The agent stands still meanwhile, and a busy host's processes take long to look up.
  const auto may_be_a_parent = [](const auto& entry) { return may_have_children(entry.first); };
  if (std::ranges::none_of(serial_of, may_be_a_parent)) return families;
  std::vector<Process> others;
  for (const pid_t pid : outsiders) {
    if (const auto process = look_up(pid)) others.push_back(*process);
  }
  for (std::size_t known = 0; std::exchange(known, serial_of.size()) < serial_of.size();) {
    for (const Process& process : others) {
      const auto parent = serial_of.find(process.parent);
      if (parent != serial_of.end() && serial_of.emplace(process.pid, parent->second).second)
        families[parent->second][process.pid] = process;
    }
  }
  return families;
}

/// Adds those that a pipe leads to from `reached`, directly or through others. A script that runs
/// one may have more steps to take, so it counts with all its children, unless it is one of
/// `wrappers`: the program and its ancestors.
std::set<pid_t> find_receivers(const Family& family, const std::set<pid_t>& wrappers,
                               std::set<pid_t> reached) {
  const auto feeds = [&](pid_t pid, const Process& next) {
    const Process& process = family.at(pid);
    if (!wrappers.contains(pid) && (next.parent == pid || process.parent == next.pid)) return true;
    return std::ranges::any_of(process.files, [&](const OpenFile& file) {
      return file.is_pipe && file.is_written && next.reads(file.id) && !next.writes(file.id);
    });
  };
  for (const auto& [pid, process] : family) {
    if (!wrappers.contains(pid) && has_fifo_as_argument(pid)) reached.insert(pid);
  }
  for (std::size_t known = 0; std::exchange(known, reached.size()) < reached.size();) {
    for (const auto& [pid, process] : family) {
      if (!wrappers.contains(pid) && std::ranges::any_of(reached, [&, &next = process](pid_t each) {
            return feeds(each, next);
          }))
        reached.insert(pid);
    }
  }
  return reached;
}

/// Any process might be the one that is just opening the other end.
bool writes_to_an_unseen_reader(const std::set<FileId>& read, const Process& program) {
  return std::ranges::any_of(program.files, [&](const OpenFile& file) {
    return file.is_pipe && file.has_path && file.is_written && !read.contains(file.id);
  });
}

/// Zero if the kernel does not count.
std::uint64_t bytes_written_by(pid_t pid) {
  std::ifstream counts{concat("/proc/", pid, "/io")};
  std::uint64_t count = 0;
  for (std::string label; counts >> label >> count;) {
    if (label == "wchar:") return count;
  }
  return 0;
}

/// A letter for each of its threads, as in `ps`.
std::string states_of(pid_t pid) {
  std::string states;
  const std::string folder = concat("/proc/", pid, "/task/");
  for (const int thread : numbers_in(folder)) {
    std::string line;
    std::getline(std::ifstream{concat(folder, thread, "/stat")}, line, '\0');
    if (const std::size_t end = line.rfind(") "); end != std::string::npos) states += line[end + 2];
  }
  return states;
}

}  // namespace

void Census::take(const std::map<pid_t, int>& groups) {
  const std::set<FileId> inherited = launchers_files();
  std::map<int, Family> families = find_families(groups);
  // One rank's script may read what all write.
  std::set<FileId> read;
  for (auto& [serial, family] : families) {
    for (auto& [pid, process] : family) {
      add_files(process, inherited);
      for (const OpenFile& file : process.files) {
        if (!file.is_written) read.insert(file.id);
      }
    }
  }
  for (const auto& [serial, family] : families) {
    const Process* program = nullptr;
    for (const auto& [pid, process] : family) {
      if (program == nullptr && (family.size() == 1 || is_copy_of_a_member(pid)))
        program = &process;
    }
    if (program == nullptr) continue;
    for (const OpenFile& file : program->files) programs_files_.insert(file.id);
    std::set<pid_t> wrappers;
    for (pid_t pid = program->pid; family.contains(pid) && wrappers.insert(pid).second;)
      pid = family.at(pid).parent;
    const std::set<pid_t> receivers = find_receivers(family, wrappers, wrappers);
    const Role rest = writes_to_an_unseen_reader(read, *program) ? Role::unknown : Role::bystander;
    for (const auto& [pid, process] : family) {
      if (wrappers.contains(pid)) continue;
      entries_[pid] = {serial, process.start_time, receivers.contains(pid) ? Role::receiver : rest};
    }
  }
}

std::vector<Leftover> Census::find_leftovers(const std::map<pid_t, int>& groups) {
  if (groups.empty() && entries_.empty()) return {};
  const std::set<FileId> inherited = launchers_files();
  Family found;
  for (const pid_t pid : numbers_in("/proc")) {
    const auto group = groups.find(::getpgid(pid));
    if (group == groups.end() && !entries_.contains(pid)) continue;
    auto process = look_up(pid);
    if (!process || os::has_ended(pid)) continue;
    if (entries_.contains(pid) && entries_[pid].start_time != process->start_time)
      entries_.erase(pid);
    if (group != groups.end()) {
      entries_.try_emplace(pid, Entry{group->second, process->start_time});
    } else if (!entries_.contains(pid) || entries_[pid].role != Role::receiver) {
      continue;
    }
    add_files(*process, inherited);
    found[pid] = std::move(*process);
  }

  const auto role_by_descent = [&](pid_t pid) {
    // The count guards against a loop of ids that were reused during the look.
    for (std::size_t step = 0; found.contains(pid) && step < found.size(); ++step) {
      if (entries_[pid].role != Role::unknown) return entries_[pid].role;
      pid = found[pid].parent;
    }
    return Role::unknown;
  };
  // The program may have opened a FIFO only after it had joined.
  for (const auto& [pid, process] : found) {
    const auto is_input = [](const OpenFile& file) {
      return file.is_pipe && file.has_path && !file.is_written;
    };
    if (role_by_descent(pid) != Role::bystander || std::ranges::none_of(process.files, is_input))
      continue;
    for (const pid_t each : find_receivers(found, {}, {pid})) entries_[each].role = Role::receiver;
  }
  std::vector<Leftover> leftovers;
  for (const auto& [pid, process] : found) {
    Role role = role_by_descent(pid);
    const bool is_fork = role == Role::unknown && is_copy_of_a_member(pid);
    bool holds_any = false;
    for (const OpenFile& file : process.files) {
      holds_any |= file.is_pipe || file.is_written;
      const bool has_all_its_input =
          role == Role::unknown && file.is_pipe && file.number == STDIN_FILENO &&
          std::ranges::none_of(found,
                               [&](const auto& each) { return each.second.writes(file.id); });
      const bool writes_for_the_program =
          is_fork && file.is_written && file.has_path && !programs_files_.contains(file.id);
      if (has_all_its_input || writes_for_the_program) role = Role::receiver;
    }
    if (is_fork) {
      const std::uint64_t written = bytes_written_by(pid);
      if (written > entries_[pid].bytes_written.value_or(written)) role = Role::receiver;
      entries_[pid].bytes_written = written;
    }
    entries_[pid].role = role;
    leftovers.push_back({entries_[pid].serial, pid, os::program_of(pid), role,
                         role == Role::receiver || (role == Role::unknown && holds_any && !is_fork),
                         !groups.contains(::getpgid(pid))});
  }
  return leftovers;
}

bool has_living_member(pid_t group) {
  return std::ranges::any_of(numbers_in("/proc"), [&](pid_t pid) {
    return ::getpgid(pid) == group && !os::has_ended(pid);
  });
}

bool is_at_work(const Leftover& leftover) {
  return states_of(leftover.pid).find_first_of("RD") != std::string::npos;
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
