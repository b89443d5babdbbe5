// A load that tests measure and disturb from outside. ../hot_target.py takes turns with it, through
// files in the directory that MEETING_DIR names.
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

class Memory : public testing::Test {
 protected:
  static std::filesystem::path meeting_dir() {
    const char* const directory = std::getenv("MEETING_DIR");
    if (directory == nullptr) throw std::runtime_error("run this scenario through hot_target.py");
    return directory;
  }

  static bool is_told(const char* order) { return std::filesystem::exists(meeting_dir() / order); }

  void tell(const std::string& fact, std::size_t value) const {
    std::ofstream{meeting_dir() / (std::to_string(job.rank()) + "." + fact)} << value << '\n';
  }

  relay::Job job = relay::Job::join();
};

TEST_F(Memory, HotTargetFallsBehind) {
  Targets targets{job, /*hot_share=*/0.3};
  tell("pid", ::getpid());
  while (!is_told("start")) std::this_thread::sleep_for(10ms);

  relay::Conveyor<std::array<std::uint64_t, 2>> conveyor{job};
  tell("bound", conveyor.statistics().memory_bound_bytes);
  conveyor.begin();
  for (bool stopped = false; still_working(conveyor, stopped);) {
    for (; !stopped && conveyor.push(targets.front(), {1, 2}); targets.pop()) {
    }
    // At first the hot target alone lags. Later nobody pulls, so that the other buffers fill too.
    const bool lags = !stopped && job.rank() == Targets::hot_rank;
    const bool refuses = !stopped && is_told("jam");
    for (int room = refuses ? 0 : 10'000; room > 0 && conveyor.pull();) --room;
    if (lags) std::this_thread::sleep_for(2ms);
    for (relay::Rank target = 0; refuses && target < job.size(); ++target) {
      while (conveyor.push(target, {1, 2})) {
      }
    }
    while (is_told("compute")) std::this_thread::sleep_for(100ms);
    stopped = is_told("stop");
  }
}

}  // namespace
}  // namespace cluster
