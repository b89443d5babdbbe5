// hostile-victim runs verified epochs until a file appears, for tests to disturb.
//
//   hostile-victim epochs|conveyors|regroups|hoard|stop STOP_FILE
//
// `conveyors` makes a new conveyor for each epoch, and `regroups` a new generation too. `hoard` is
// `epochs`, but rank 0 takes every free descriptor after the first. `stop` is `epochs`, but each
// process stops itself before it makes its conveyor. After a loss, the survivors regroup. Each
// process prints lines of "LAUNCH_RANK EVENT DETAIL".
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "relay/relay.hpp"

namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t items_per_pair = 2000;
/// Leaves the cores to the attackers, and to other tests.
constexpr auto rest_between_epochs = 2ms;

struct Item {
  relay::Rank sender = 0;
  relay::Rank target = 0;
  std::uint32_t number = 0;
  /// The sender has seen the stop file, so this epoch is everyone's last.
  std::uint32_t is_last = 0;
};

enum class Result { more, finished, failed };

void say(const std::string& event, const std::string& detail = "") {
  const char* const rank = std::getenv("RELAY_RANK");
  std::cout << std::string{rank == nullptr ? "0" : rank} + ' ' + event + ' ' + detail + '\n'
            << std::flush;
}

Result run_epoch(relay::Conveyor<Item>& conveyor, bool is_last) {
  const relay::Rank self = conveyor.job().rank();
  const auto size = static_cast<std::uint32_t>(conveyor.job().size());
  std::vector<std::uint32_t> pulled(size);
  std::uint32_t pushed = 0;
  bool is_anyones_last = false;

  conveyor.begin();
  while (conveyor.advance(pushed == items_per_pair * size) == relay::Status::working) {
    for (; pushed < items_per_pair * size; ++pushed) {
      const auto target = static_cast<relay::Rank>(pushed % size);
      if (!conveyor.push(target, {self, target, pushed / size, is_last})) break;
    }
    while (const auto arrival = conveyor.pull()) {
      const Item& item = arrival->item;
      if (item.sender != arrival->from || item.target != self ||
          item.number != pulled.at(item.sender)++) {
        throw std::logic_error("an item arrived altered or out of order");
      }
      is_anyones_last |= item.is_last != 0;
    }
  }
  if (conveyor.failure()) return Result::failed;
  if (pulled != std::vector(size, items_per_pair)) throw std::logic_error("items are missing");
  return is_anyones_last ? Result::finished : Result::more;
}

void hoard_descriptors() {
  while (::dup(STDOUT_FILENO) >= 0) continue;
  say("hoarding");
}

/// Returns whether it was a loss, which a regroup can mend.
bool report_failure(const relay::Job& job) {
  const relay::Failure failure = job.failure().value();
  std::string lost;
  for (const relay::Rank rank : failure.lost) lost += std::to_string(job.launch_rank(rank)) + ',';
  say("failed", '[' + lost + "] " + failure.message);
  return failure.reason == relay::Reason::lost;
}

int run(const std::string& mode, const std::filesystem::path& stop_file) {
  relay::Job job = relay::Job::join();
  say("joined", std::to_string(::getpid()));
  if (mode == "stop") std::raise(SIGSTOP);
  std::optional<relay::Conveyor<Item>> conveyor;
  for (int epoch = 0;; ++epoch) {
    if (!conveyor) conveyor.emplace(job);
    const Result result = run_epoch(*conveyor, std::filesystem::exists(stop_file));
    if (result == Result::finished) break;
    if (result == Result::failed && !report_failure(job)) return EXIT_FAILURE;
    if (result == Result::more) say("verified", std::to_string(job.size()));
    if (mode == "hoard" && epoch == 0 && job.rank() == 0) hoard_descriptors();

    const bool must_regroup = result == Result::failed || mode == "regroups";
    if (must_regroup || mode == "conveyors") conveyor.reset();
    if (must_regroup) job = job.regroup();
    std::this_thread::sleep_for(rest_between_epochs);
  }
  say("finished");
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: hostile-victim epochs|conveyors|regroups|hoard|stop STOP_FILE\n";
    return EXIT_FAILURE;
  }
  try {
    return run(argv[1], argv[2]);
  } catch (const relay::Error& error) {
    say("error", error.what());
    return EXIT_FAILURE;
  }
}
