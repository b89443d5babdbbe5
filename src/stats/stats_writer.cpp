#include "stats/stats_writer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <thread>

#include "os/clock.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "os/output.hpp"
#include "os/signals.hpp"
#include "os/text.hpp"
#include "stats/stats_folder.hpp"

namespace relay::insight {
namespace {

namespace fs = std::filesystem;

/// For a FIFO's reader.
constexpr Duration patience = 5s;
constexpr Duration poll_interval = 2ms;
/// Open MPI passes on 4 kB of output at a time, wherever in a line that ends. This gives it time
/// to take each piece by itself. See journal/verification/statistics.md.
constexpr Duration pause_after_a_piece = 2ms;

/// The link in /proc through which `path` leads, as /dev/stdout and /dev/fd/3 do. It stands for an
/// open stream. That may be a log, which holds more than statistics.
std::optional<fs::path> stream_behind(const fs::path& path) {
  fs::path place = os::follow_output_links(path);
  if (std::error_code unreachable; fs::is_symlink(place, unreachable)) return place;
  return std::nullopt;
}

/// Whether this process's descriptor `number` writes to the regular file at `path`.
bool writes_to(int number, const fs::path& path) {
  const fs::path own = concat("/proc/self/fd/", number);
  std::error_code unreachable;
  return fs::is_regular_file(own, unreachable) && fs::equivalent(own, path, unreachable) &&
         (::fcntl(number, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

bool is_stream(const fs::path& path) {
  std::error_code absent;
  const fs::file_status status = fs::status(path, absent);
  if (fs::is_directory(status)) return false;
  return fs::is_other(status) || stream_behind(path) || writes_to(STDOUT_FILENO, path) ||
         writes_to(STDERR_FILENO, path);
}

os::Descriptor open_stream(const fs::path& path) {
  const std::string action = concat("write ", path);
  const std::string name = stream_behind(path).value_or("").filename();
  int named = STDOUT_FILENO;
  std::from_chars(name.data(), name.data() + name.size(), named);
  // Opening the file again would give an offset of its own, and later output would overwrite this.
  for (const int number : {named, STDOUT_FILENO, STDERR_FILENO}) {
    if (writes_to(number, path))
      return os::Descriptor::checked(::fcntl(number, F_DUPFD_CLOEXEC, 0), action.c_str());
  }
  if (fs::is_block_file(path)) throw Error(concat(path, " is a disk. Name another path"));
  // A plain open() would wait for a FIFO's reader for ever, and the job with it.
  for (const Time limit = Clock::now() + patience;; std::this_thread::sleep_for(poll_interval)) {
    os::Descriptor stream = os::open_output(path, O_APPEND | O_NONBLOCK);
    if (stream) {
      ::fcntl(stream.number(), F_SETFL, O_APPEND);
      return stream;
    }
    if (errno != ENXIO || !fs::is_fifo(path)) os::throw_system_error(action);
    if (Clock::now() >= limit)
      throw Error(concat("nobody reads the FIFO ", path, ". Start its reader before the job"));
  }
}

}  // namespace

std::optional<fs::path> stats_path_from_environment() {
  // RELAY_STATS gains figures for `relay report`, and no speed. It is off because it needs a path,
  // and costs an epoch 120 ns in place of 20; the main job showed no cost. Set it to see where a
  // job waits. See journal/56-status-and-statistics.md.
  const auto path = os::text_from_environment("RELAY_STATS");
  if (!path) return std::nullopt;
  // The program may change its directory before it ends.
  return fs::absolute(*path);
}

void retire_earlier_stats() {
  try {
    const std::optional<fs::path> path = stats_path_from_environment();
    if (path && !is_stream(*path)) StatsFolder{os::follow_output_links(*path)}.retire_latest_run();
  } catch (const std::exception& error) {
    os::log(os::LogLevel::warn, "`relay report` may show an earlier run: ", error.what());
  }
}

void StatsWriter::announce(const std::string& run, std::uint64_t node_key) const {
  const os::MutedSignal muted{SIGXFSZ};
  if (!is_stream(path_)) StatsFolder{os::follow_output_links(path_)}.open_node_file(run, node_key);
}

void StatsWriter::write(const Record& record) {
  const os::MutedSignal muted_limit{SIGXFSZ};
  const os::MutedSignal muted_pipe{SIGPIPE};
  if (!stream_ && is_stream(path_)) stream_ = open_stream(path_);
  if (stream_) {
    for (const std::string& piece : pieces_of(record)) {
      // A pipe keeps each short write whole.
      os::write_text(stream_, piece, path_);
      std::this_thread::sleep_for(pause_after_a_piece);
    }
    return;
  }
  os::Descriptor file =
      StatsFolder{os::follow_output_links(path_)}.open_node_file(record.run, record.node_key);
  os::write_text(file, line_of(record), path_);
  // NFS tells of a full disk only now.
  if (::close(file.release()) != 0) os::throw_system_error(concat("write ", path_));
}

}  // namespace relay::insight
