// state-large KIND PHASES [EVENT...] keeps one container through losses, and compares it with what
// one process would have counted. KIND is array (with keeps_owners), cyclic, map or lists.
//
// An event is "WHAT WHEN SIZE PHASE LAUNCH_RANK...". It strikes while the job has that size, and
// strikes no replacement.
//   WHAT  kill, leave, or regroup, which admits a replacement to the healthy job.
//   WHEN  committed  That many phases have just been committed.
//         making     At the first slice from STRIKING_SLICE on, or when the phase fails before
//         that. failed     That phase has failed. send-N     In a restore or in that phase's
//         commit, at the Nth multiplication of the code:
//                    so while parity is made, or a lost shard is rebuilt.
//         restoring  The restore has chosen its commit, and has not begun to repair it.
//         dealt      It has repaired and dealt out, and is not done.
//         restored   It is done. There, `regroup` has all go on without resuming the phase.
// GATE is a folder, with which a replacement joins only once there has been a `regroup`.
// Other variables: KEYS, SLICE_UPDATES, LARGE_PART_BYTES, STRIKING_SLICE, DIRECTORY,
// NEWCOMERS_DIRECTORY, SLOW (a launch rank with a tenth of the weight), and SCRATCH (a map is
// filled before the restore).
//
// Each line is JSON. "restored" has how many of the first million keys this process owns, how many
// of those it had in its last generation and has no more, and how many bytes it holds of commits.
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iterator>
#include <sstream>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "../../support/call_closure.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Status;
using Word = std::uint64_t;

constexpr Word slices = 48;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
std::function<void()> on_multiplication;

std::string text_of(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? value : "";
}

Word number_of(const char* variable, Word otherwise) {
  return text_of(variable).empty() ? otherwise : std::stoull(text_of(variable));
}

relay::Job join_through_gate() {
  const std::filesystem::path gate = text_of("GATE");
  if (!gate.empty() && !std::filesystem::create_directory(gate / text_of("RELAY_RANK"))) {
    while (!exists(gate / "open")) std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
  return relay::Job::join();
}

struct Event {
  explicit Event(const char* text) {
    std::istringstream words{text};
    words >> what >> when >> size >> phase;
    victims.assign(std::istream_iterator<relay::Rank>{words}, {});
  }

  std::string what;
  std::string when;
  int size = 0;
  Word phase = 0;
  std::vector<relay::Rank> victims;
};

Word sum_of(Word value) {
  return value;
}

Word sum_of(const std::vector<Word>& list) {
  Word sum = 0;
  for (const Word element : list) sum += element;
  return sum;
}

long peak_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

class Program {
 public:
  Program(Word phases, std::vector<Event> events) : phases_(phases), events_(std::move(events)) {
    if (text_of("SLOW") == std::to_string(launch_rank_)) checkpoints_.set_weight(10);
    on_multiplication = [this] { pass(fmt::format("send-{}", ++multiplications_)); };
  }

  int run(const std::string& kind) {
    const auto failure = job_.run_with_recovery([&](relay::Job& /*job*/) {
      Status status = attempt(kind);
      while (status == Status::done && std::exchange(must_regroup_, false)) {
        std::ofstream{text_of("GATE") + "/open"}.put('1');
        job_ = job_.regroup({.replacement_wait = std::chrono::minutes{2}});
        status = attempt(kind);
      }
      if (status == Status::failed) pass("failed");
      return is_leaving_ ? Status::done : status;
    });
    if (failure) say("failed", fmt::format(R"("message": "{}")", failure->message));
    if (is_leaving_) job_.leave();
    return failure ? 1 : 0;
  }

 private:
  void say(std::string_view what, const std::string& fields) const {
    fmt::print(R"({{"what": "{}", "generation": {}, "launch_rank": {}, "phase": {}, {}}})"
               "\n",
               what, job_.generation(), launch_rank_, phase_, fields);
  }

  void pass(std::string_view when) {
    for (const Event& event : events_) {
      const bool is_now = event.when == when && event.size == job_.size() && event.phase == phase_;
      must_regroup_ |= is_now && event.what == "regroup";
      if (!is_now || is_replacement_ || std::ranges::count(event.victims, launch_rank_) == 0)
        continue;
      if (event.what == "kill") static_cast<void>(std::raise(SIGKILL));
      is_leaving_ |= event.what == "leave";
    }
  }

  relay::CheckpointOptions checkpoint_options() const {
    const bool has_other = is_replacement_ && !text_of("NEWCOMERS_DIRECTORY").empty();
    relay::CheckpointOptions options{.directory =
                                         text_of(has_other ? "NEWCOMERS_DIRECTORY" : "DIRECTORY")};
    options.large_part_bytes = number_of("LARGE_PART_BYTES", options.large_part_bytes);
    return options;
  }

  /// A restore loads the values before it repairs, and saves them after it has dealt out.
  relay::detail::KeptValues watched_values() {
    const auto plain = relay::detail::KeptValues::of(kept_phase_);
    auto watched = plain;
    watched.load = [this, plain](relay::detail::Reader bytes) {
      plain.load(bytes);
      phase_ = kept_phase_;
      pass("restoring");
    };
    watched.save = [this, plain](relay::detail::Bytes& bytes) {
      if (kept_phase_ == phase_) pass("dealt");
      plain.save(bytes);
    };
    return watched;
  }

  void make(Word phase, Word slice, auto update) const {
    for (Word place = 0; place < slice_updates_; ++place) {
      const Word draw =
          relay::detail::hash_key((phase * slices + slice) * slice_updates_ + place + 1);
      update((draw >> 20) % keys_, draw | 1);
    }
  }

  Status attempt(const std::string& kind) {
    relay::Updates updates{job_};
    if (kind == "map") return keep(updates, relay::HashMap<Word, Word>{updates});
    if (kind == "lists") return keep(updates, relay::KeyedLists<Word, Word>{updates});
    return keep(updates, relay::Array<Word>{updates, keys_, {.keeps_owners = kind == "array"}});
  }

  Status keep(relay::Updates& updates, auto&& table) {
    relay::HashMap<Word, int> scratch{updates, {.is_scratch = true}};
    const relay::Array<short> unfilled{updates, 100, {.is_scratch = true, .keeps_owners = true}};
    const Word scratch_keys = number_of("SCRATCH", 0);
    for (Word key = 0; key < scratch_keys; ++key) scratch.add(key, 1);
    relay::State state{watched_values(), checkpoints_, updates};
    multiplications_ = 0;
    if (state.restore() == Status::failed) return Status::failed;
    report_owners(table);
    pass("restored");

    while (state.phase() < phases_ && !is_leaving_ && !must_regroup_) {
      if (run_phase(state, table) == Status::failed) return Status::failed;
      pass("committed");
    }
    if (is_leaving_) return Status::done;
    if (must_regroup_) return updates.finish();

    const long peak = peak_bytes();
    Word wrong = count_wrong(table);
    const relay::HashMap<Word, char> later{updates, {.is_scratch = true}};
    for (Word key = 0; key < 1000; ++key) {
      const bool is_due = key < scratch_keys && scratch.owner(key) == job_.rank();
      wrong +=
          later.owner(key) != scratch.owner(key) || is_due != (scratch.local().find(key) != nullptr)
              ? 1
              : 0;
    }
    if (updates.finish() == Status::failed) return Status::failed;
    say("ended", fmt::format(R"("wrong": {}, "sent": {}, "peak_bytes": {}, "table_bytes": {})",
                             wrong, table.statistics().pushed, peak, table.local().memory_bytes()));
    return Status::done;
  }

  Status run_phase(relay::State& state, auto& table) {
    kept_phase_ = phase_ + 1;
    multiplications_ = 0;
    const Status status = state.run_resumable(
        table, relay::Phase{state.phase()}, slices, call_closure, [&](Word slice, auto update) {
          if (slice >= number_of("STRIKING_SLICE", slices / 2)) pass("making");
          make(phase_, slice, update);
        });
    if (status == Status::failed) pass("making");
    phase_ = state.phase();
    return status;
  }

  void report_owners(const auto& table) {
    Word gone = 0;
    owns_.resize(std::min<Word>(keys_, 1'000'000));
    for (Word key = 0; key < owns_.size(); ++key) {
      const bool owns = table.owner(key) == job_.rank();
      gone += owns_[key] && !owns ? 1 : 0;
      owns_[key] = owns;
    }
    say("restored",
        fmt::format(R"("owned": {}, "gone": {}, "held_bytes": {})",
                    std::count(owns_.begin(), owns_.end(), true), gone, checkpoints_.held_bytes()));
  }

  Word count_wrong(const auto& table) const {
    std::unordered_map<Word, Word> serial;
    for (Word slice = 0; slice < phases_ * slices; ++slice) {
      make(slice / slices, slice % slices, [&](Word key, Word amount) {
        if (table.owner(key) == job_.rank()) serial[key] += amount;
      });
    }
    Word wrong = 0;
    table.local().for_each([&](Word key, const auto& value) {
      if (sum_of(value) == 0) return;
      const auto due = serial.extract(key);
      wrong += due && due.mapped() == sum_of(value) ? 0 : 1;
    });
    return wrong + serial.size();
  }

  Word phases_;
  std::vector<Event> events_;
  Word keys_ = number_of("KEYS", 100'003);
  Word slice_updates_ = number_of("SLICE_UPDATES", 2000);
  relay::Job job_ = join_through_gate();
  relay::Rank launch_rank_ = job_.launch_rank(job_.rank());
  bool is_replacement_ = job_.generation() > 0;
  relay::Checkpoints checkpoints_{checkpoint_options()};
  std::vector<bool> owns_;
  Word phase_ = 0;
  Word kept_phase_ = 0;
  int multiplications_ = 0;
  bool is_leaving_ = false;
  bool must_regroup_ = false;
};

}  // namespace

// The linker sends the library's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" void __real_ec_init_tables(int sources, int rows, unsigned char* factors,
                                      unsigned char* tables);
extern "C" void __wrap_ec_init_tables(int sources, int rows, unsigned char* factors,
                                      unsigned char* tables) {
  on_multiplication();
  __real_ec_init_tables(sources, rows, factors, tables);
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    if (argc < 3) return 2;
    return Program{std::stoul(argv[2]), std::vector<Event>(argv + 3, argv + argc)}.run(argv[1]);
  } catch (const relay::NotAdmitted&) {
    return 0;
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "threw: %s\n", error.what()));
    return 2;
  }
}
