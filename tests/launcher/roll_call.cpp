// A process for the tests of a start without some hosts. Every rank sends its launch rank to every
// other, regrouping as often as that takes, and prints what it saw as a line of JSON. With a
// folder as its argument, it first prints that it has joined, and waits for a file there: `go`, or
// `go-RANK`.
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <relay/relay.hpp>
#include <string>
#include <thread>
#include <vector>

namespace {

void print(const nlohmann::json& event) {
  const std::string line = event.dump() + "\n";
  [[maybe_unused]] const auto ignored = ::write(STDOUT_FILENO, line.data(), line.size());
}

relay::Status call_the_roll(relay::Job& job, std::vector<relay::Rank>& heard) {
  heard.clear();
  relay::Conveyor<relay::Rank> conveyor{job};
  conveyor.begin();
  relay::Rank next = 0;
  relay::Status status = relay::Status::working;
  while (status == relay::Status::working) {
    while (next < job.size() && conveyor.push(next, job.launch_rank(job.rank()))) ++next;
    while (const auto delivery = conveyor.pull()) heard.push_back(delivery->item);
    status = conveyor.advance(next == job.size());
  }
  std::ranges::sort(heard);
  return status;
}

int run(const std::filesystem::path& folder) {
  auto job = relay::Job::join();
  const relay::Rank own = job.launch_rank(job.rank());
  if (!folder.empty()) {
    print({{"event", "joined"}, {"rank", own}});
    while (!exists(folder / "go") && !exists(folder / ("go-" + std::to_string(own))))
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
  }
  std::vector<relay::Rank> heard;
  if (job.run_with_recovery([&](relay::Job& current) { return call_the_roll(current, heard); }))
    return 1;
  print({{"event", "done"},
         {"rank", own},
         {"generation", job.generation()},
         {"heard", heard},
         {"missing", job.missing_ranks()}});
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc > 1 ? argv[1] : "");
  } catch (const relay::StartupError& error) {
    print({{"event", "refused"},
           {"rank", relay::Job::rank_from_launcher().value_or(0)},
           {"message", error.what()},
           {"missing", error.missing()}});
    return 1;
  }
}
