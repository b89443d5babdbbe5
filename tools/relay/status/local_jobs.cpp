#include "status/local_jobs.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <map>

#include "os/address.hpp"
#include "os/process_status.hpp"
#include "quantities.hpp"

namespace relay::tool {
namespace {

bool is_at_or_below(int process_id, int ancestor) {
  while (process_id > 0 && process_id != ancestor) process_id = os::parent_of(process_id);
  return process_id > 0;
}

/// Root could read everybody's cards, and should not be shown them unasked.
bool is_own(const std::filesystem::path& process) {
  struct stat status {};
  return ::stat(process.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

std::map<std::string, LocalJob> local_jobs(std::optional<int> ancestor) {
  std::map<std::string, LocalJob> jobs;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc"}) {
    const int process_id = std::atoi(entry.path().filename().c_str());
    if (process_id == 0) continue;
    if (ancestor ? !is_at_or_below(process_id, *ancestor) : !is_own(entry.path())) continue;
    for (insight::Card& card : insight::read_cards_of(process_id)) {
      const std::string name = insight::job_name(card.secret);
      if (!jobs.contains(name)) {
        jobs.emplace(name, LocalJob{name, os::program_of(process_id), process_id, card.secret});
      }
      if (process_id == ancestor) jobs.at(name).process_id = process_id;
      jobs.at(name).members.push_back(std::move(card.member));
    }
  }
  return jobs;
}

}  // namespace

std::vector<LocalJob> find_local_jobs(std::optional<int> process_id, const char* command) {
  std::map<std::string, LocalJob> jobs = local_jobs(process_id);
  std::vector<LocalJob> chosen;
  for (const auto& [name, job] : jobs) {
    if (jobs.size() == 1 || job.process_id == process_id) chosen.push_back(job);
  }
  if (!chosen.empty()) return chosen;
  if (jobs.empty()) {
    throw Error(fmt::format(
        "found no job of yours on {}{}. Run this on one of the job's hosts, as its user, once its "
        "processes have joined",
        os::host_name(), process_id ? fmt::format(" at or below process {}", *process_id) : ""));
  }
  std::string choices;
  for (const auto& [name, job] : jobs) {
    choices += fmt::format("\n  relay {} --pid {:<8} {}, {} here", command, job.process_id,
                           job.program, counted(job.members.size(), "process", "processes"));
  }
  throw Error(
      fmt::format("you have {} jobs on {}. Choose one:{}", jobs.size(), os::host_name(), choices));
}

}  // namespace relay::tool
