#include "run/progress_line.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <system_error>
#include <vector>

#include "job/messages.hpp"
#include "os/environment.hpp"
#include "quantities.hpp"
#include "stats/canvass.hpp"
#include "status/local_jobs.hpp"
#include "status/progress.hpp"

namespace relay::tool {
namespace {

using insight::Reading;

constexpr Duration refresh_interval = 1s;
constexpr Duration patience = 300ms;
/// Replacements are found only by a search of /proc.
constexpr int turns_between_searches = 10;

std::vector<Reading> ask(const LocalJob& job) {
  std::vector<insight::Addressee> addressees;
  for (const Member& member : job.members)
    addressees.push_back({member.incarnation, local_address_of(member.incarnation)});
  std::vector<Reading> readings;
  const auto keep = [&](std::size_t /*index*/, insight::Reply reply) {
    if (auto* const reading = std::get_if<Reading>(&reply)) readings.push_back(std::move(*reading));
    return true;
  };
  insight::canvass(job.secret, addressees, insight::AskReading{}, patience, keep);
  return readings;
}

/// Empty for a program without a State.
std::string line_of(const std::vector<Reading>& readings) {
  std::vector<const Reading*> each;
  std::uint64_t memory_bytes = 0;
  std::size_t detours = 0;
  for (const Reading& reading : readings) {
    each.push_back(&reading);
    memory_bytes = std::max(memory_bytes, reading.resident_bytes);
    detours += reading.detours.size();
  }
  const Json progress = sum_up_progress(each);
  if (progress.is_null()) return {};
  return fmt::format("{} | {}{} | commit: {}", describe_phase(progress),
                     quantity(static_cast<double>(memory_bytes), "B"),
                     detours > 0 ? " | " + counted(detours, "detour", "detours") : "",
                     describe_last_commit(progress));
}

/// Holds the terminal's last row for as long as it shows something there.
class LastRow {
 public:
  LastRow() = default;
  LastRow(const LastRow&) = delete;
  LastRow& operator=(const LastRow&) = delete;
  ~LastRow() { show({}); }

  void show(const std::string& text) {
    winsize size{};
    if (::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row < 3 || size.ws_col < 2)
      return;
    if (text.empty() || ::tcgetpgrp(STDERR_FILENO) != ::getpgrp()) {
      if (std::exchange(is_held_, false))
        write(fmt::format("{}\033[r\033[{};1H\033[2K{}", save_cursor, size.ws_row, restore_cursor));
      return;
    }
    // Down and up again takes the cursor out of the last row. Then only the rows above it scroll.
    write(fmt::format("\033D\033[A{}\033[1;{}r\033[{};1H{}\033[K{}", save_cursor, size.ws_row - 1,
                      size.ws_row, text.substr(0, size.ws_col - 1), restore_cursor));
    is_held_ = true;
  }

 private:
  static constexpr const char* save_cursor = "\0337";
  static constexpr const char* restore_cursor = "\0338";

  /// In one piece, so that no rank's output lands in the row.
  static void write(const std::string& codes) {
    [[maybe_unused]] const auto written = ::write(STDERR_FILENO, codes.data(), codes.size());
  }

  bool is_held_ = false;
};

}  // namespace

bool ProgressLine::is_possible() {
  struct stat output {};
  return ::isatty(STDERR_FILENO) != 0 &&
         os::text_from_environment("TERM").value_or("dumb") != "dumb" &&
         ::fstat(STDOUT_FILENO, &output) == 0 && !S_ISFIFO(output.st_mode) &&
         !S_ISSOCK(output.st_mode);
}

ProgressLine::ProgressLine() {
  try {
    thread_ = std::thread{[this] { keep_up(); }};
  } catch (const std::system_error&) {
    // The job can do without it.
  }
}

ProgressLine::~ProgressLine() {
  {
    const std::scoped_lock lock{mutex_};
    is_ending_ = true;
  }
  end_.notify_one();
  if (thread_.joinable()) thread_.join();
}

bool ProgressLine::await_next_turn() {
  std::unique_lock lock{mutex_};
  return !end_.wait_for(lock, refresh_interval, [this] { return is_ending_; });
}

void ProgressLine::keep_up() {
  LastRow row;
  std::optional<LocalJob> job;
  for (int turn = 0; await_next_turn(); ++turn) {
    try {
      if (!job || turn % turns_between_searches == 0) job = find_local_jobs(::getpid()).front();
      const std::vector<Reading> readings = ask(*job);
      row.show(line_of(readings));
      if (readings.size() < job->members.size()) job.reset();
    } catch (const std::exception&) {
      // No process has joined yet, or none is left.
      row.show({});
    }
  }
}

}  // namespace relay::tool
