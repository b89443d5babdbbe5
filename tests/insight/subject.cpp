// A job to be watched. It runs one epoch of light traffic, and obeys files in the folder that it is
// given. An order is for everyone, or with "-RANK" after it for one launch rank.
//
//   hot      send three items in four to rank 1     busy     do not call Relay at all
//   deaf     advance, but do not pull               late     do not begin the epoch
//   close    push no more                           linger   do not leave after the epoch
//   fitful   take uneven times between two calls
//   twice    be in another job, which is joined first and does nothing
//   brief    only run 100 epochs of one item, and stay. With `discard`, destroy the conveyor.
//   again    begin a second epoch, and say when that has ended
//   regroup  after a failure, regroup and start again. With `close` instead, leave.
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <optional>
#include <relay/relay.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

/// Large, so that a light load fills a queue soon.
using Item = std::array<std::uint64_t, 32>;

class Subject {
 public:
  explicit Subject(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void run() {
    say("joined");
    if (is_told("brief")) return run_brief_epochs();
    while (run_epoch() == relay::Status::failed) {
      while (!is_told("regroup") && !is_told("close")) std::this_thread::sleep_for(5ms);
      if (!is_told("regroup")) break;
      job_ = job_.regroup();
    }
    say("finished");
    wait_while("linger");
    if (is_told("again")) {
      run_epoch();
      say("again");
    }
  }

 private:
  bool is_told(const std::string& order) const {
    return exists(folder_ / order) || exists(folder_ / fmt::format("{}-{}", order, launch_rank_));
  }

  void wait_while(const std::string& order) const {
    while (is_told(order)) std::this_thread::sleep_for(5ms);
  }

  void say(const char* event) const {
    fmt::print(R"({{"event": "{}", "rank": {}, "pid": {}, "pushed": {}, "pulled": {}}})"
               "\n",
               event, launch_rank_, ::getpid(), pushed_, pulled_);
    std::fflush(stdout);
  }

  void push_some(relay::Conveyor<Item>& conveyor) {
    const bool is_hot = is_told("hot");
    for (int count = 0; count < 64; ++count) {
      const auto in_turn = static_cast<relay::Rank>(pushed_ / 4 % job_.size());
      if (!conveyor.push(is_hot && pushed_ % 4 != 0 ? 1 : in_turn, Item{pushed_})) return;
      ++pushed_;
    }
  }

  void run_brief_epochs() {
    std::optional<relay::Conveyor<Item>> conveyor{std::in_place, job_};
    for (std::uint64_t epoch = 1; epoch <= 100; ++epoch) {
      conveyor->begin();
      do {
        if (pushed_ < epoch && conveyor->push(0, Item{})) ++pushed_;
        while (conveyor->pull()) ++pulled_;
      } while (conveyor->advance(pushed_ == epoch) == relay::Status::working);
    }
    if (is_told("discard")) conveyor.reset();
    say("finished");
    wait_while("brief");
  }

  relay::Status run_epoch() {
    relay::Conveyor<Item> conveyor{job_};
    wait_while("late");
    conveyor.begin();
    relay::Status status = relay::Status::working;
    bool is_closed = false;
    for (int turn = 0; status == relay::Status::working; ++turn) {
      wait_while("busy");
      is_closed = is_closed || is_told("close");
      if (!is_closed) push_some(conveyor);
      if (!is_told("deaf")) {
        while (conveyor.pull()) ++pulled_;
      }
      status = conveyor.advance(is_closed);
      std::this_thread::sleep_for(is_told("fitful") && turn % 2 == 0 ? 40ms : 2ms);
    }
    return status;
  }

  std::filesystem::path folder_;
  relay::Job job_ = relay::Job::join();
  relay::Rank launch_rank_ = job_.launch_rank(job_.rank());
  std::uint64_t pushed_ = 0;
  std::uint64_t pulled_ = 0;
};

}  // namespace

int main(int, char** argv) {
  std::optional<relay::Job> other;
  if (exists(std::filesystem::path{argv[1]} / "twice")) other = relay::Job::join();
  Subject{argv[1]}.run();
}
