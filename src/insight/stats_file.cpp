#include "insight/stats_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <iomanip>
#include <locale>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <thread>
#include <utility>

#include "link/handshake.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/signals.hpp"
#include "os/text.hpp"

namespace relay::insight {
namespace {

namespace fs = std::filesystem;

/// A JSON string. A message may hold any bytes, and the file must stay valid.
std::string as_json(std::string text) {
  const auto is_unprintable = [](char letter) { return letter < ' ' || letter > '~'; };
  std::ranges::replace_if(text, is_unprintable, '?');
  std::ostringstream quoted;
  quoted << std::quoted(text);
  return quoted.str();
}

/// The file begins with this, its stage and its number of accounts.
std::string opening_of(const Edition& edition) {
  return concat(R"({"format": 1, "job": ")", edition.job, R"(", "edition": [)");
}

class StatsWriter {
 public:
  StatsWriter(std::ostream& out, const Summary& summary) : out_(out), summary_(summary) {}

  void write(const Edition& edition) {
    out_.imbue(std::locale::classic());
    out_ << std::fixed << std::setprecision(6);
    out_ << opening_of(edition) << edition.stage() << ", " << summary_.reported() << "],\n";
    out_ << R"("program": )" << as_json(edition.program) << R"(, "outcome": )"
         << (edition.has_failed ? R"("failed")" : R"("done")") << R"(, "generation": )"
         << edition.generation << R"(, "nodes": )" << summary_.node_count()
         << R"(, "start_unix_s": )" << in_seconds(summary_.timeline().start()) << R"(, "slice_s": )"
         << in_seconds(summary_.timeline().slice_width());
    write_lines("failures", summary_.incidents(),
                [&](const auto& entry) { write_incident(entry.second); });
    write_lines("absences", summary_.absences(),
                [&](const Absence& absence) { write_absence(absence); });
    write_lines("timeline", summary_.timeline().slices(), [&](const Slice& slice) {
      out_ << '{';
      write_fields(slice);
      out_ << '}';
    });
    write_lines("processes", summary_.rows(), [&](const Summary::Row& row) { write_row(row); });
    write_traffic();
    out_ << "}\n";
  }

 private:
  void write_list(const auto& values, const char* separator, const auto& write_one) {
    out_ << '[';
    const char* before = "";
    for (const auto& value : values) {
      out_ << std::exchange(before, separator);
      write_one(value);
    }
    out_ << ']';
  }

  void write_lines(const char* name, const auto& values, const auto& write_one) {
    out_ << ",\n\"" << name << "\": ";
    write_list(values, ",\n ", write_one);
  }

  double since_start(Microseconds date) const {
    return in_seconds(date) - in_seconds(summary_.timeline().start());
  }

  void write_incident(const Incident& incident) {
    out_ << R"({"generation": )" << incident.generation << R"(, "at_s": )"
         << since_start(incident.noticed) << R"(, "message": )" << as_json(incident.message)
         << R"(, "lost": )";
    write_list(incident.lost, ",", [&](Rank rank) { out_ << rank; });
    out_ << '}';
  }

  void write_absence(const Absence& absence) {
    out_ << R"({"rank": )" << absence.launch_rank << R"(, "at_s": )" << since_start(absence.start)
         << R"(, "seconds": )" << in_seconds(absence.length) << '}';
  }

  void write_fields(const Slice& slice) {
    const auto& [counts, time] = slice;
    out_ << R"("pushed": )" << counts.pushed << R"(, "delivered": )" << counts.delivered
         << R"(, "wire_bytes": )" << counts.wire_bytes << R"(, "working_s": )"
         << in_seconds(time.working) << R"(, "blocked_s": )" << in_seconds(time.blocked)
         << R"(, "waiting_s": )" << in_seconds(time.waiting) << R"(, "away_s": )"
         << in_seconds(time.away);
  }

  void write_row(const Summary::Row& row) {
    out_ << R"({"rank": )" << row.member.launch_rank << R"(, "node": )" << row.node
         << R"(, "host": )" << as_json(row.member.host) << R"(, "reported": )"
         << (row.has_reported ? "true" : "false") << R"(, "held_up_others_s": )"
         << in_seconds(row.held_up_others) << ", ";
    write_fields(row.total);
    out_ << '}';
  }

  void write_traffic() {
    std::map<int, int> first_of_place;
    for (const Summary::Row& row : summary_.rows()) {
      first_of_place[summary_.place_of(row)] = summary_.place_of(row) * summary_.place_width();
    }
    out_ << ",\n"
         << R"("traffic": {"between": )"
         << (summary_.are_places_ranks() ? R"("ranks")" : R"("nodes")") << R"(, "width": )"
         << summary_.place_width() << R"(, "firsts": )";
    write_list(first_of_place, ",", [&](const auto& place) { out_ << place.second; });
    write_lines("bytes", first_of_place, [&](const auto& from) {
      write_list(first_of_place, ",",
                 [&](const auto& to) { out_ << summary_.bytes_between(from.first, to.first); });
    });
    out_ << '}';
  }

  std::ostream& out_;
  const Summary& summary_;
};

bool tells_more(const fs::path& path, const Edition& edition, const Summary& summary) {
  std::ifstream file{path};
  file.imbue(std::locale::classic());
  const std::string expected = opening_of(edition);
  std::string opening(expected.size(), ' ');
  std::uint64_t stage = 0;
  char comma = 0;
  std::size_t reported = 0;
  file.read(opening.data(), std::ssize(opening)) >> stage >> comma >> reported;
  return file && opening == expected &&
         std::pair{stage, reported} > std::pair{edition.stage(), summary.reported()};
}

bool begins_like_stats(std::istream& file) {
  std::string head(64, ' ');
  file.read(head.data(), std::ssize(head));
  // It may have been indented since, or be in the middle of another writer's turn.
  std::erase_if(head, [](char letter) { return std::isspace(letter, std::locale::classic()); });
  constexpr std::string_view opening = R"({"format":1,"job":")";
  return head.starts_with(opening) || (file.eof() && opening.starts_with(head));
}

/// A slip may have named the program's input, or a result that it has just written.
void require_no_other_content(const fs::path& path) {
  std::error_code absent;
  if (!fs::is_regular_file(path, absent) || fs::is_empty(path, absent)) return;
  std::ifstream file{path};
  if (!file) os::throw_system_error(concat("read ", path, ", which the statistics would replace"));
  if (begins_like_stats(file)) return;
  throw Error(concat(path, " holds something else, and is left as it is. Name another file"));
}

/// The link in /proc through which `path` leads, as /dev/stdout and /dev/fd/3 do. It stands for an
/// open stream. That may be a log, which holds more than statistics.
std::optional<fs::path> stream_behind(fs::path path) {
  constexpr int most_links = 40;
  std::error_code unreachable;
  for (int links = 0; links < most_links && fs::is_symlink(path, unreachable); ++links) {
    struct statfs system {};
    const fs::path folder = path.parent_path();
    if (::statfs(folder.c_str(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC) return path;
    path = folder / fs::read_symlink(path, unreachable);
  }
  return std::nullopt;
}

/// Whether this process's descriptor `number` writes to the regular file at `path`.
bool writes_to(int number, const fs::path& path) {
  const fs::path own = concat("/proc/self/fd/", std::to_string(number));
  std::error_code unreachable;
  return fs::is_regular_file(own, unreachable) && fs::equivalent(own, path, unreachable) &&
         (::fcntl(number, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

bool is_stream(const fs::path& path) {
  std::error_code absent;
  return (fs::exists(path, absent) && !fs::is_regular_file(path, absent)) || stream_behind(path) ||
         writes_to(STDOUT_FILENO, path) || writes_to(STDERR_FILENO, path);
}

/// Opening the file again would give an offset of its own, and later output would overwrite this.
void write_to_descriptor(int number, const fs::path& path, const Edition& edition,
                         const Summary& summary) {
  std::ostringstream text;
  write_stats(text, edition, summary);
  for (std::string_view rest = text.view(); !rest.empty();) {
    const ssize_t put = ::write(number, rest.data(), rest.size());
    if (put < 0 && errno != EINTR) os::throw_system_error(concat("write ", path));
    if (put > 0) rest.remove_prefix(put);
  }
}

void write_file(const fs::path& path, std::ios::openmode mode, const Edition& edition,
                const Summary& summary) {
  std::ofstream file{path, mode};
  if (file) write_stats(file, edition, summary);
  if (file) file.close();
  if (!file) os::throw_system_error(concat("write ", path));
}

/// Those that share the file end at about the same time. The lock is on whatever file has that
/// name by the time that it is granted. One that can't be had in a second is done without.
os::Descriptor lock_current(const fs::path& path) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    os::Descriptor file{::open(path.c_str(), O_RDWR | O_CLOEXEC)};
    struct stat held {};
    struct stat named {};
    if (::fstat(file.number(), &held) != 0) break;
    if (::flock(file.number(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) break;
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    } else if (::stat(path.c_str(), &named) == 0 && named.st_ino == held.st_ino) {
      return file;
    }
  }
  return {};
}

/// A plain open() would wait for a reader for ever, and the job's end with it.
os::Descriptor open_fifo(const fs::path& path) {
  const Time limit = Clock::now() + 5s;
  while (true) {
    os::Descriptor fifo{::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC)};
    if (fifo) {
      ::fcntl(fifo.number(), F_SETFL, 0);
      return fifo;
    }
    if (errno != ENXIO) os::throw_system_error(concat("write ", path));
    if (Clock::now() >= limit)
      throw Error(concat("nobody reads the FIFO ", path, ". Start its reader before the job ends"));
    std::this_thread::sleep_for(10ms);
  }
}

void write_in_place(const fs::path& path, const Edition& edition, const Summary& summary) {
  const os::MutedSignal muted{SIGPIPE};
  const std::optional<fs::path> stream = stream_behind(path);
  const int named = stream ? std::atoi(stream->filename().c_str()) : STDOUT_FILENO;
  for (const int number : {named, STDOUT_FILENO, STDERR_FILENO}) {
    if (writes_to(number, path)) return write_to_descriptor(number, path, edition, summary);
  }
  std::error_code absent;
  if (fs::is_fifo(path, absent))
    return write_to_descriptor(open_fifo(path).number(), path, edition, summary);
  const bool is_replaced = !stream && fs::is_regular_file(path, absent);
  const os::Descriptor lock = is_replaced ? lock_current(path) : os::Descriptor{};
  if (!stream) require_no_other_content(path);
  if (is_replaced && tells_more(path, edition, summary)) return;
  write_file(path, stream ? std::ios::app : std::ios::out, edition, summary);
}

/// The kernel's rule for folders such as /tmp, where anyone may have made the older file.
bool may_be_planted(const struct stat& older, const fs::path& path) {
  struct stat folder {};
  if (older.st_uid == ::geteuid()) return false;
  if (::stat(fs::absolute(path).parent_path().c_str(), &folder) != 0) return true;
  return (folder.st_mode & S_ISVTX) != 0 && (folder.st_mode & (S_IWOTH | S_IWGRP)) != 0 &&
         folder.st_uid != older.st_uid;
}

/// For when the group's bits would be for other people, who get no more than everyone had.
mode_t for_another_group(mode_t mode) {
  return mode & (~S_IRWXG | (mode & S_IRWXO) << 3);
}

/// Nobody else may open the draft before it has the rights of the file that it is to replace. A
/// file that may be planted only takes rights away.
os::Descriptor create_draft(const fs::path& draft, const fs::path& path) {
  struct stat older {};
  mode_t mode = 0666;
  if (::lstat(path.c_str(), &older) == 0) {
    mode &= S_IRWXU | (may_be_planted(older, path) ? for_another_group(older.st_mode) : 0);
  }
  os::Descriptor file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)};
  if (!file) os::throw_system_error(concat("write ", draft));
  return file;
}

void inherit_access(const os::Descriptor& draft, const fs::path& path) {
  struct stat older {};
  if (::lstat(path.c_str(), &older) != 0 || !S_ISREG(older.st_mode) || may_be_planted(older, path))
    return;
  const mode_t mode = older.st_mode & ACCESSPERMS;
  const bool has_group = ::fchown(draft.number(), older.st_uid, older.st_gid) == 0 ||
                         ::fchown(draft.number(), static_cast<uid_t>(-1), older.st_gid) == 0;
  // With an access list, the group's bits are the most that the list grants to anyone.
  const bool has_list = ::lgetxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
  // If this is refused, the file stays private.
  ::fchmod(draft.number(), has_group && !has_list ? mode : for_another_group(mode));
}

/// The text from its message on, as StatsWriter has it.
std::string ending_of_incident(const std::string& message, const std::vector<Rank>& lost) {
  std::string ranks;
  for (const Rank rank : lost) ranks += (ranks.empty() ? "" : ",") + std::to_string(rank);
  return concat(R"("message": )", as_json(message), R"(, "lost": [)", ranks, "]}");
}

std::set<Rank> named_by_launchers(const std::string& text) {
  const std::string mark = concat(late_crash, R"(", "lost": [)");
  std::set<Rank> ranks;
  for (auto at = text.find(mark); at != std::string::npos; at = text.find(mark, at + 1)) {
    const char* next = text.data() + at + mark.size();
    for (Rank rank = 0;; ++next) {
      const auto [end, error] = std::from_chars(next, text.data() + text.size(), rank);
      if (error == std::errc{}) ranks.insert(rank);
      if (*(next = end) != ',') break;
    }
  }
  return ranks;
}

/// No string in the text can be taken for one of these marks, since its quotes are escaped.
std::optional<std::string> with_crash(std::string text, const Incident& crash) {
  const std::string ending = ending_of_incident(crash.message, crash.lost);
  const std::string unnamed = ending_of_incident(unnamed_crash, {});
  if (const auto at = text.find(unnamed); at != std::string::npos)
    return text.replace(at, unnamed.size(), ending);

  constexpr std::string_view done = R"("outcome": "done")";
  constexpr std::string_view start = R"("start_unix_s": )";
  const auto done_at = text.find(done);
  const std::set<Rank> added = named_by_launchers(text);
  const auto is_added = [&](Rank rank) { return added.contains(rank); };
  if (done_at == std::string::npos && (added.empty() || std::ranges::all_of(crash.lost, is_added)))
    return std::nullopt;
  const auto start_at = text.find(start);
  const auto end_of_failures = text.find("],\n\"absences\": ", start_at);
  if (end_of_failures == std::string::npos) return std::nullopt;
  double start_s = 0;
  std::from_chars(&text[start_at + start.size()], &text[end_of_failures], start_s);
  text.insert(end_of_failures, concat(text[end_of_failures - 1] == '[' ? "" : ",\n ",
                                      R"({"generation": )", crash.generation, R"(, "at_s": )",
                                      in_seconds(crash.noticed) - start_s, ", ", ending));
  if (done_at != std::string::npos) text.replace(done_at, done.size(), R"("outcome": "failed")");
  return text;
}

}  // namespace

std::optional<fs::path> stats_path_from_environment() {
  // RELAY_STATS gains a file for `relay report`, and no speed. It is off because it needs a path,
  // and costs an epoch 120 ns in place of 20; the main job showed no cost. Set it to see where a
  // job waits. See journal/56-status-and-statistics.md.
  const auto path = os::text_from_environment("RELAY_STATS");
  if (!path) return std::nullopt;
  // The program may change its directory before it ends.
  return fs::absolute(*path);
}

void write_stats(std::ostream& out, const Edition& edition, const Summary& summary) {
  StatsWriter{out, summary}.write(edition);
}

void save_stats(const fs::path& path, const Edition& edition, const Summary& summary) {
  const os::MutedSignal muted{SIGXFSZ};
  // A link, a pipe or a device such as /dev/stdout must be written to, and not replaced.
  const fs::file_status status = fs::symlink_status(path);
  if (fs::exists(status) && !fs::is_regular_file(status))
    return write_in_place(path, edition, summary);

  const fs::path draft = concat(path.string(), '.', std::hex, random_number());
  const os::Descriptor file = create_draft(draft, path);
  try {
    write_file(draft, std::ios::out, edition, summary);
    inherit_access(file, path);
    require_no_other_content(path);
    if (!tells_more(path, edition, summary)) fs::rename(draft, path);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
  fs::remove(draft);
}

bool has_earlier_generation(const fs::path& path, const Edition& edition) {
  if (is_stream(path)) return false;
  std::ifstream file{path};
  file.imbue(std::locale::classic());
  const std::string expected = opening_of(edition);
  std::string opening(expected.size(), ' ');
  std::uint64_t stage = 0;
  file.read(opening.data(), std::ssize(opening)) >> stage;
  return file && opening == expected && std::cmp_less(stage / 2, edition.generation);
}

bool lacks_stats(const fs::path& path, const std::string& job) {
  if (is_stream(path)) return false;
  const std::string expected = opening_of({job});
  std::string opening(expected.size(), ' ');
  std::ifstream{path}.read(opening.data(), std::ssize(opening));
  return opening != expected;
}

bool has_other_stats(const fs::path& path, const std::string& job) {
  if (!lacks_stats(path, job)) return false;
  std::ifstream file{path};
  return begins_like_stats(file) && file.good();
}

void add_crash_to_stats(const fs::path& path, const std::string& job, const Incident& crash) {
  std::error_code absent;
  if (!fs::is_regular_file(path, absent) || is_stream(path)) return;
  const fs::path target = fs::canonical(path);
  const os::Descriptor lock = lock_current(target);
  std::ifstream old{target};
  const std::string expected = opening_of({job});
  std::string opening(expected.size(), ' ');
  if (!old.read(opening.data(), std::ssize(opening)) || opening != expected) return;
  // The job may have gone on without this launcher, and recovered.
  std::uint64_t stage = 0;
  old.imbue(std::locale::classic());
  if (!(old >> stage) ||
      stage > Edition{.generation = crash.generation, .has_failed = true}.stage())
    return;
  const auto text = with_crash(concat(opening, std::to_string(stage), old.rdbuf()), crash);
  if (!text) return;

  const fs::path draft = concat(target.string(), '.', std::hex, random_number());
  const os::Descriptor descriptor = create_draft(draft, target);
  try {
    std::ofstream file{draft};
    file << *text;
    file.close();
    if (!file) os::throw_system_error(concat("write ", draft));
    inherit_access(descriptor, target);
    fs::rename(draft, target);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
}

}  // namespace relay::insight
