#include "run/leftovers.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <map>
#include <string>

#include "os/descriptor.hpp"
#include "os/process_status.hpp"

namespace relay::tool {
namespace {

namespace fs = std::filesystem;

std::vector<pid_t> all_processes() {
  std::vector<pid_t> found;
  std::error_code error;
  for (fs::directory_iterator entry{"/proc", error}; entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    pid_t pid = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), pid).ec == std::errc{})
      found.push_back(pid);
  }
  return found;
}

bool has_child(idtype_t kind, pid_t pid) {
  siginfo_t ignored{};
  return ::waitid(kind, pid, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0;
}

/// Those that have ended are among them, and keep their ids until they are reaped.
std::vector<pid_t> own_children() {
  if (!has_child(P_ALL, 0)) return {};
  std::vector<pid_t> found = all_processes();
  std::erase_if(found, [](pid_t pid) { return !has_child(P_PID, pid); });
  return found;
}

}  // namespace

Leftovers::Leftovers() {
  if (::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0)
    os::throw_system_error("adopt what the ranks leave running (PR_SET_CHILD_SUBREAPER)");
  for (const pid_t child : own_children()) inherited_.insert(child);
}

bool Leftovers::exist() const {
  const std::vector<pid_t> children = own_children();
  // The kernel knows of children that /proc may hide.
  if (children.empty()) return has_child(P_ALL, 0);
  return !std::ranges::all_of(children, [this](pid_t child) { return is_stranger(child); });
}

std::vector<pid_t> Leftovers::list() const {
  std::vector<pid_t> found = orphans();
  std::multimap<pid_t, pid_t> children_of;
  for (const pid_t pid : all_processes()) children_of.emplace(os::parent_of(pid), pid);
  for (std::size_t next = 0; next < found.size(); ++next) {
    while (const auto child = children_of.extract(found[next])) found.push_back(child.mapped());
  }
  std::erase_if(found, os::has_ended);
  return found;
}

void Leftovers::kill_orphans() const {
  for (const pid_t orphan : orphans()) {
    // One that keeps forking and ending can't outrun a signal to its group.
    if (const pid_t group = ::getpgid(orphan); group > 1) ::kill(-group, SIGKILL);
    ::kill(orphan, SIGKILL);
  }
}

/// Every rank leaves the launcher's process group, so an orphan in it comes from an inherited
/// child.
bool Leftovers::is_stranger(pid_t child) const {
  const pid_t group = ::getpgid(child);
  return inherited_.contains(child) || inherited_.contains(group) || group == ::getpgrp();
}

std::vector<pid_t> Leftovers::orphans() const {
  std::vector<pid_t> found = own_children();
  std::erase_if(found, [this](pid_t child) { return is_stranger(child); });
  return found;
}

std::vector<pid_t> living_members_of(pid_t group) {
  std::vector<pid_t> found = all_processes();
  std::erase_if(found, [&](pid_t pid) { return ::getpgid(pid) != group || os::has_ended(pid); });
  return found;
}

}  // namespace relay::tool
