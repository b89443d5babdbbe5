// launcher-gated-phases GATES PHASES runs resumable phases at default settings, with no handler for
// any signal, and checks the table.
//
// At each moment a process looks for the file MOMENT-NUMBER-LAUNCH_RANK in the folder GATES. If
// that is there, it says "held" and waits until it has gone. If the file says "starve", its next
// update is refused memory instead. If it has a number, that update fails with that errno.
//   making     It begins a slice of that phase, after a round of it is done.
//   failed     That generation has failed, and the process has not regrouped.
//   restoring  It is about to restore in that generation.
//   ending     It has committed its last phase in that generation.
//   writing    That generation has finished, and the program has yet to exit.
//   exiting    The same, but it has let go of its Job and its Checkpoints. The number is 0.
// If there is a file named plain, the phases are not resumable.
// One that finds a file leave-LAUNCH_RANK after a restore leaves at once. The variable WORK names
// its Checkpoints.
#include <fmt/format.h>

#include <charconv>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include "../support/call_closure.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr std::uint64_t slices = 48;
constexpr std::uint64_t slice_updates = 500;
constexpr std::uint64_t entries = 1000;

struct Tally {
  std::uint64_t applied = 0;
  bool is_starving = false;
  int error_number = 0;
};

struct CountedAdd {
  Tally* tally = nullptr;

  void operator()(std::uint64_t& value, const std::uint64_t& amount) const {
    if (tally->is_starving) throw std::bad_alloc{};
    if (tally->error_number != 0)
      throw std::system_error{tally->error_number, std::generic_category()};
    value += amount;
    ++tally->applied;
  }
};

std::string name_of_work() {
  const char* const name = std::getenv("WORK");
  return name == nullptr ? "" : name;
}

void wait_at(const std::filesystem::path& gate, const char* moment, std::uint64_t number) {
  fmt::print("held {} {}\n", moment, number);
  while (std::filesystem::exists(gate)) std::this_thread::sleep_for(std::chrono::milliseconds{10});
}

class Program {
 public:
  Program(std::filesystem::path gates, std::uint64_t phases)
      : gates_(std::move(gates)), phases_(phases) {}

  int run() {
    const auto failure = job_.run_with_recovery([&](relay::Job& /*job*/) {
      const Status status = attempt();
      if (status == Status::done) return status;
      pass("failed", job_.generation());
      fmt::print("regrouping {}\n", job_.generation());
      return status;
    });
    if (!failure) pass("writing", job_.generation());
    fmt::print("applied {}\n", tally_.applied);
    if (failure) fmt::print("failed: {}\n", failure->message);
    return failure ? 1 : 0;
  }

  std::filesystem::path gate_of(const char* moment, std::uint64_t number) const {
    return gates_ / fmt::format("{}-{}-{}", moment, number, launch_rank_);
  }

 private:
  void pass(const char* moment, std::uint64_t number) {
    const auto gate = gate_of(moment, number);
    std::string word;
    if (!(std::ifstream{gate} >> word)) return;
    tally_.is_starving = word == "starve";
    std::from_chars(word.data(), word.data() + word.size(), tally_.error_number);
    if (tally_.is_starving || tally_.error_number != 0) return;
    wait_at(gate, moment, number);
  }

  Status attempt() {
    pass("restoring", job_.generation());
    relay::Updates updates{job_};
    relay::Array<std::uint64_t, CountedAdd> table{updates, entries, {}, CountedAdd{&tally_}};
    relay::State state{checkpoints_, updates};
    if (state.restore() == Status::failed) return Status::failed;
    if (job_.rank() == 0) fmt::print("restored {} with {}\n", state.phase(), job_.size());
    if (std::filesystem::exists(gates_ / fmt::format("leave-{}", launch_rank_))) {
      job_.leave();
      return Status::done;
    }

    while (state.phase() < phases_) {
      const auto make = [&, phase = state.phase()](std::uint64_t slice, auto update) {
        if (std::cmp_greater_equal(slice, job_.size())) pass("making", phase);
        for (std::uint64_t place = 0; place < slice_updates; ++place)
          update((slice * slice_updates + place) % entries, phase + 1);
      };
      const auto run_plain_phase = [&] {
        for (std::uint64_t slice = job_.rank(); slice < slices; slice += job_.size())
          make(slice, [&](std::uint64_t index, std::uint64_t sum) { table.update(index, sum); });
        return state.commit();
      };
      const bool is_plain = std::filesystem::exists(gates_ / "plain");
      if ((is_plain ? run_plain_phase()
                    : state.run_resumable(table, relay::Phase{state.phase()}, slices, call_closure,
                                          make)) == Status::failed)
        return Status::failed;
    }
    pass("ending", job_.generation());
    const std::uint64_t expected = slices * slice_updates / entries * phases_ * (phases_ + 1) / 2;
    table.local().for_each([&](std::uint64_t index, std::uint64_t value) {
      if (value != expected) fmt::print("wrong at {}\n", index);
    });
    if (updates.finish() == Status::failed) return Status::failed;
    if (job_.rank() == 0) fmt::print("ended with {}\n", job_.size());
    return Status::done;
  }

  std::filesystem::path gates_;
  std::uint64_t phases_;
  relay::Job job_ = relay::Job::join();
  relay::Rank launch_rank_ = job_.launch_rank(job_.rank());
  relay::Checkpoints checkpoints_{{.name = name_of_work()}};
  Tally tally_;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    std::optional<Program> program{std::in_place, argv[1], std::stoul(argv[2])};
    const int code = program->run();
    const auto gate = program->gate_of("exiting", 0);
    program.reset();
    if (std::filesystem::exists(gate)) wait_at(gate, "exiting", 0);
    return code;
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 2;
  }
}
