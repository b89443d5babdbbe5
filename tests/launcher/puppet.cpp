// A process for the launcher's tests. It enrols, prints what it was told as a line of JSON, and
// then exits, or with a folder as its argument obeys the lines added to FOLDER/PID:
//
//   regroup GENERATION INCARNATION...    fail GENERATION    intend 0|1    exit CODE
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "job/launcher_link.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

void print(nlohmann::json event) {
  event["pid"] = ::getpid();
  event["rank"] = os::count_from_environment("RELAY_RANK").value_or(0);
  const std::string line = event.dump() + "\n";
  [[maybe_unused]] const auto ignored = ::write(STDOUT_FILENO, line.data(), line.size());
}

nlohmann::json describe(const LauncherLink& link, const Admission& admission) {
  const Roster& roster = admission.roster;
  return {{"event", "joined"},
          {"incarnation", link.self().incarnation},
          {"launch_rank", link.self().launch_rank},
          {"node_key", link.self().node_key},
          {"must_apply", admission.must_apply},
          {"roster_rank", roster.rank_of(link.self().incarnation)},
          {"roster_id", roster.id},
          {"generation", roster.generation},
          {"size", roster.size()},
          {"ip", link.suggested_ip()},
          {"crowded", link.crowding() > 1},
          {"signature", link.secret().fingerprint()}};
}

/// Members that the first roster does not know are taken to be on nodes of their own.
Roster read_roster(std::istream& words, const Roster& first, const Member& self) {
  Roster roster{.id = random_number(), .launch_size = first.launch_size};
  words >> roster.generation;
  for (std::uint64_t incarnation = 0; words >> incarnation;) {
    const Rank rank = first.rank_of(incarnation);
    Member member = rank == Roster::newcomer ? Member{incarnation} : first.members[rank];
    roster.members.push_back(incarnation == self.incarnation ? self : member);
    roster.previous_ranks.push_back(rank);
  }
  return roster;
}

int obey(const std::string& path, LauncherLink& link, const Roster& first) {
  std::ifstream orders{path};
  while (true) {
    std::string line;
    if (!std::getline(orders, line)) {
      orders.clear();
      std::this_thread::sleep_for(10ms);
      continue;
    }
    std::istringstream words{line};
    std::string verb;
    int number = 0;
    words >> verb;
    if (verb == "regroup") link.report_regroup(read_roster(words, first, link.self()));
    words >> number;
    if (verb == "fail") link.report_failure(number);
    if (verb == "intend") link.report_intent(number != 0);
    if (verb == "exit") return number;
    print({{"event", "obeyed"}});
  }
}

}  // namespace
}  // namespace relay

int main(int argc, char** argv) {
  using namespace relay;
  const std::string orders = argc > 1 ? concat(argv[1], '/', ::getpid()) : "";
  if (!orders.empty()) std::ofstream{orders}.flush();
  try {
    LauncherLink link;
    const Admission admission = link.enrol(random_number(), link.suggested_ip(), 1);
    print(describe(link, admission));
    return orders.empty() ? 0 : obey(orders, link, admission.roster);
  } catch (const StartupError& error) {
    print({{"event", "refused"}, {"message", error.what()}, {"missing", error.missing()}});
    return 1;
  }
}
