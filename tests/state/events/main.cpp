// state-events PHASES [EVENT...] runs resumable phases at default settings, and checks the table.
//
// An event is "WHAT WHEN PHASE LAUNCH_RANK...". It strikes those processes, but no replacement.
//   WHAT  kill, leave, or starve, after which large allocations are refused.
//         `doom` is a kill that strikes replacements too, and `damage` spoils the directory's
//         files whose names begin with DAMAGED. After `fill`, no file can grow in that restore.
//         `relieve` undoes a starve. After `exhaust`, no descriptor can be opened.
//   WHEN  attempt    The attempt in the generation of that number begins.
//         committed  That many phases have just been committed.
//         making     In the middle of that phase, or when it fails if that comes first.
//         slice      At a slice of that number or a higher one, in any phase.
//         failed     That phase has failed, and the process has not regrouped.
//         restored   The restore of the generation of that number is done.
//         ended      The job has run that many phases, and its last epoch.
//         dealing    In the restore of that many phases, before any entry is dealt out.
//         copying    In the same, when all are dealt out and the new copies are yet to be made.
// Variables: DIRECTORY, ENTRIES, MAX_REGROUPS, AFRESH (no copies, and may start afresh),
// NO_COPIES, LEAVE_AT_END (how many do, while the rest return) and NOISE (the table starts with
// random bits, so that its commits are as large as it is).
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <string>
#include <vector>

#include "../../support/call_closure.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr std::uint64_t slices = 48;
constexpr std::uint64_t slice_updates = 500;

struct Event {
  std::string what;
  std::string when;
  std::uint64_t phase = 0;
  std::vector<relay::Rank> victims;
};

Event parse_event(const std::string& text) {
  std::istringstream words{text};
  Event event;
  words >> event.what >> event.when >> event.phase;
  event.victims.assign(std::istream_iterator<relay::Rank>{words}, {});
  return event;
}

const char* variable(const char* name, const char* otherwise = nullptr) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : otherwise;
}

/// Leaves room for a conveyor, but not for a part of a large table.
void starve() {
  constexpr rlim_t room_bytes = 24 << 20;
  rlim_t pages = 0;
  std::ifstream{"/proc/self/statm"} >> pages;
  const rlimit limit{pages * ::sysconf(_SC_PAGESIZE) + room_bytes, RLIM_INFINITY};
  ::setrlimit(RLIMIT_AS, &limit);
}

void set_limit(decltype(RLIMIT_AS) resource, rlim_t most) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = std::min(most, limit.rlim_max);
  ::setrlimit(resource, &limit);
}

void limit_files(rlim_t bytes) {
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  set_limit(RLIMIT_FSIZE, bytes);
}

void exhaust_descriptors() {
  set_limit(RLIMIT_NOFILE, 256);
  while (::dup(STDOUT_FILENO) >= 0) {
  }
}

void damage_files() {
  for (const auto& file :
       std::filesystem::recursive_directory_iterator{variable("DIRECTORY", "")}) {
    if (file.path().filename().string().starts_with(variable("DAMAGED", "rank-")))
      std::ofstream{file.path()} << "damaged";
  }
}

relay::CheckpointOptions checkpoint_options() {
  if (variable("AFRESH") != nullptr) return {.copies = 0, .may_start_afresh = true};
  relay::CheckpointOptions options{.directory = variable("DIRECTORY", "")};
  if (variable("NO_COPIES") != nullptr) options.copies = 0;
  return options;
}

class Program {
 public:
  Program(std::uint64_t phases, std::vector<Event> events)
      : phases_(phases), events_(std::move(events)) {}

  int run() {
    const relay::RecoveryOptions options{.max_regroups = std::stoi(variable("MAX_REGROUPS", "20"))};
    const auto attempt_or_leave = [&](relay::Job& /*job*/) {
      const Status status = attempt();
      if (status == Status::failed) pass("failed");
      return is_leaving_ ? Status::done : status;
    };
    if (const auto failure = job_.run_with_recovery(attempt_or_leave, options)) {
      fmt::print("failed: {}\n", failure->message);
      return 1;
    }
    if (!is_leaving_) pass("ended");
    const bool leaves_at_end = job_.rank() < std::stoi(variable("LEAVE_AT_END", "0"));
    if (!is_leaving_ && !leaves_at_end) return 0;
    job_.leave();
    fmt::print("left\n");
    return 0;
  }

 private:
  void pass(std::string_view when) { pass(when, phase_); }

  void pass(std::string_view when, std::uint64_t number) {
    for (const Event& event : events_) {
      if (event.when != when) continue;
      if (when == "slice" ? number < event.phase : number != event.phase) continue;
      const bool is_named = std::ranges::count(event.victims, job_.launch_rank(job_.rank())) > 0;
      if (is_named && event.what == "doom") static_cast<void>(std::raise(SIGKILL));
      if (!is_named || is_replacement_) continue;
      if (event.what == "kill") static_cast<void>(std::raise(SIGKILL));
      if (event.what == "damage") damage_files();
      if (event.what == "fill") limit_files(0);
      if (event.what == "starve") starve();
      if (event.what == "relieve") set_limit(RLIMIT_AS, RLIM_INFINITY);
      if (event.what == "exhaust") exhaust_descriptors();
      is_leaving_ |= event.what == "leave";
    }
  }

  /// A restore loads the values before it deals out the entries, and saves them afterwards.
  relay::detail::KeptValues watch_restore() {
    const auto plain = relay::detail::KeptValues::of(phase_);
    auto watched = plain;
    watched.load = [this, plain](relay::detail::Reader bytes) {
      plain.load(bytes);
      if (job_.generation() > 0) pass("dealing");
    };
    watched.save = [this, plain](relay::detail::Bytes& bytes) {
      if (is_restoring_ && job_.generation() > 0) pass("copying");
      plain.save(bytes);
    };
    return watched;
  }

  Status attempt() {
    pass("attempt", job_.generation());
    relay::Updates updates{job_};
    relay::Array<std::uint64_t> table{updates, entries_};
    if (has_noise_) table.local().fill([this](std::uint64_t index) { return first_value(index); });
    is_restoring_ = true;
    relay::State state{watch_restore(), checkpoints_, updates};
    if (state.restore() == Status::failed) return Status::failed;
    is_restoring_ = false;
    limit_files(RLIM_INFINITY);
    if (job_.rank() == 0) fmt::print("restored {}\n", state.phase());
    pass("restored", job_.generation());

    while (state.phase() < phases_) {
      if (run_phase(state, table) == Status::failed) return Status::failed;
      pass("committed");
      if (is_leaving_) return Status::done;
    }
    if (variable("LEAVE_AT_END") != nullptr && state.run(phases_, {}) == Status::failed) {
      return Status::failed;
    }
    if (!is_right(table)) fmt::print("wrong\n");
    if (updates.finish() == Status::failed) return Status::failed;
    if (job_.rank() == 0) fmt::print("ended with {} processes\n", job_.size());
    return Status::done;
  }

  Status run_phase(relay::State& state, relay::Array<std::uint64_t>& table) {
    const std::uint64_t phase = state.phase();
    const auto make = [&](std::uint64_t slice, auto update) {
      pass("slice", slice);
      if (slice >= slices / 2) pass("making", phase);
      for (std::uint64_t place = 0; place < slice_updates; ++place) {
        update((slice * slice_updates + place) % entries_, phase + 1);
      }
    };
    phase_ = phase + 1;
    const Status status =
        state.run_resumable(table, relay::Phase{phase}, slices, call_closure, make);
    phase_ = state.phase();
    if (status == Status::failed) pass("making");
    return status;
  }

  std::uint64_t first_value(std::uint64_t index) const {
    return has_noise_ ? relay::detail::hash_key(index + 1) : 0;
  }

  bool is_right(const relay::Array<std::uint64_t>& table) const {
    const std::uint64_t updates = slices * slice_updates;
    bool is_all_right = true;
    table.local().for_each([&](std::uint64_t index, std::uint64_t value) {
      const std::uint64_t hits = updates / entries_ + (index < updates % entries_ ? 1 : 0);
      is_all_right &= value == first_value(index) + hits * phases_ * (phases_ + 1) / 2;
    });
    return is_all_right;
  }

  std::uint64_t phases_;
  std::vector<Event> events_;
  std::uint64_t entries_ = std::stoul(variable("ENTRIES", "1009"));
  bool has_noise_ = variable("NOISE") != nullptr;
  relay::Job job_ = relay::Job::join();
  bool is_replacement_ = job_.generation() > 0;
  relay::Checkpoints checkpoints_{checkpoint_options()};
  std::uint64_t phase_ = 0;
  bool is_restoring_ = false;
  bool is_leaving_ = false;
};

}  // namespace

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    std::vector<Event> events;
    std::transform(argv + 2, argv + argc, std::back_inserter(events), parse_event);
    return Program{std::stoul(argv[1]), std::move(events)}.run();
  } catch (const relay::NotAdmitted&) {
    return 0;
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 2;
  } catch (...) {
    std::printf("threw: something that is no std::exception\n");
    return 2;
  }
}
