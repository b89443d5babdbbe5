// A process for the launcher's tests. It enrols, prints what it was told as a line of JSON, and
// then exits, or with a folder as its argument obeys the lines added to FOLDER/PID:
//
//   regroup WAIT_S ALLOW_MINORITY    await-failure    fail GENERATION    leave    throw
//   progress    exit CODE
//
// A negative WAIT_S stands for the longest wait that a program can give. `regroup-by-default` gives
// no options.
//
// Unlike a real program, it can exit while it waits to be admitted, and stays if it is refused.
#include <unistd.h>

#include <fstream>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "job/process.hpp"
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

nlohmann::json describe(const Generation& generation) {
  std::vector<std::uint64_t> incarnations;
  for (const Member& member : generation.roster.to_roster().members)
    incarnations.push_back(member.incarnation);
  return {{"event", "regrouped"},
          {"generation", generation.roster.generation},
          {"members", incarnations}};
}

class Puppet {
 public:
  Puppet() {
    const bootstrap::Enrolled enrolled = process_.enrol();
    nlohmann::json event{{"event", "joined"},
                         {"incarnation", enrolled.member.incarnation},
                         {"launch_rank", enrolled.member.launch_rank},
                         {"node_key", enrolled.member.node_key},
                         {"must_apply", enrolled.applies_to.has_value()},
                         {"generation", enrolled.applies_to.value_or(0)},
                         {"ip", enrolled.member.ip},
                         {"crowded", process_.agent().crowding() > 1},
                         {"signature", process_.agent().secret().fingerprint()}};
    if (!enrolled.applies_to) {
      const Generation& first = enter(process_.await_admission(enrolled));
      event["roster_rank"] = first.self;
      event["roster_id"] = first.roster.id;
      event["size"] = first.roster.size();
    }
    print(event);
    if (enrolled.applies_to) begin([this, enrolled] { return process_.await_admission(enrolled); });
  }

  void obey(const std::string& verb, int number, bool flag) {
    if (waiting_.valid()) waiting_.get();
    if (verb == "regroup") {
      RegroupOptions options{.replacement_wait = number * 1s, .allow_minority = flag};
      if (number < 0) options.replacement_wait = std::chrono::milliseconds::max();
      return begin([this, options] { return process_.regroup(latest(), options); });
    }
    if (verb == "regroup-by-default")
      return begin([this] { return process_.regroup(latest(), {}); });
    if (verb == "progress") process_.note_progress();
    while (verb == "await-failure" && !latest().ledger.verdict()) std::this_thread::sleep_for(10ms);
    if (verb == "fail") process_.note_failure(*generations_.at(number));
    if (verb == "leave") process_.leave();
    nlohmann::json event{{"event", "obeyed"}};
    if (verb == "await-failure") event["lost"] = latest().ledger.verdict()->lost.ranks();
    print(event);
  }

  int exit_with(int code) {
    if (waiting_.valid() && waiting_.wait_for(1s) != std::future_status::ready) ::_exit(code);
    return code;
  }

 private:
  Generation& latest() { return *generations_.rbegin()->second; }
  Generation& enter(const std::shared_ptr<Generation>& generation) {
    // It stands for a program that gets an epoch done in each generation.
    process_.count_unfinished(*generation, 1);
    process_.count_unfinished(*generation, -1);
    return *(generations_[generation->roster.generation] = generation);
  }

  template <typename Wait>
  void begin(Wait for_generation) {
    waiting_ = std::async(std::launch::async, [this, for_generation] {
      try {
        print(describe(enter(for_generation())));
      } catch (const Error& error) {
        print({{"event", "refused"}, {"message", error.what()}});
      }
    });
  }

  Process process_{JobOptions{}};
  std::map<int, std::shared_ptr<Generation>> generations_;
  std::future<void> waiting_;
};

struct Unwinding {};

int follow(const std::string& path, Puppet& puppet) {
  std::ifstream orders{path};
  while (true) {
    std::string line;
    if (!std::getline(orders, line)) {
      orders.clear();
      std::this_thread::sleep_for(10ms);
      continue;
    }
    std::string verb;
    int number = 0;
    bool flag = false;
    std::istringstream{line} >> verb >> number >> flag;
    if (verb == "exit") return number;
    if (verb == "throw") throw Unwinding{};
    puppet.obey(verb, number, flag);
  }
}

}  // namespace
}  // namespace relay

int main(int argc, char** argv) {
  using namespace relay;
  const std::string orders = argc > 1 ? concat(argv[1], '/', ::getpid()) : "";
  if (!orders.empty()) std::ofstream{orders}.flush();
  try {
    Puppet puppet;
    return puppet.exit_with(orders.empty() ? 0 : follow(orders, puppet));
  } catch (const Unwinding&) {
    print({{"event", "obeyed"}});
  } catch (const StartupError& error) {
    print({{"event", "refused"}, {"message", error.what()}, {"missing", error.missing()}});
    return 1;
  }
}
