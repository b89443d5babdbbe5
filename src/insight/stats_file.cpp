#include "insight/stats_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <locale>
#include <map>

#include "link/handshake.hpp"
#include "os/descriptor.hpp"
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

/// As /dev/stdout does. That may be a log, which holds more than statistics.
bool leads_to_standard_stream(const fs::path& path) {
  std::error_code unreachable;
  return fs::equivalent(path, "/proc/self/fd/1", unreachable) ||
         fs::equivalent(path, "/proc/self/fd/2", unreachable);
}

/// Nobody else may open the draft before it has the rights of the file that it is to replace.
os::Descriptor create_draft(const fs::path& draft, bool replaces_a_file) {
  os::Descriptor file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                             replaces_a_file ? 0600 : 0666)};
  if (!file) os::throw_system_error(concat("write ", draft));
  return file;
}

void inherit_access(const os::Descriptor& draft, const fs::path& path) {
  struct stat older {};
  if (::lstat(path.c_str(), &older) != 0 || !S_ISREG(older.st_mode)) return;
  mode_t mode = older.st_mode & ACCESSPERMS;
  const bool has_group = ::fchown(draft.number(), older.st_uid, older.st_gid) == 0 ||
                         ::fchown(draft.number(), static_cast<uid_t>(-1), older.st_gid) == 0;
  // With an access list, the group's bits are the most that the list grants to anyone.
  const bool has_list = ::lgetxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
  if (!has_group || has_list) mode &= ~S_IRWXG | (mode & S_IRWXO) << 3;
  // If this is refused, the file stays private.
  ::fchmod(draft.number(), mode);
}

void write_file(const fs::path& path, const Edition& edition, const Summary& summary) {
  std::ofstream file{path, leads_to_standard_stream(path) ? std::ios::app : std::ios::out};
  if (file) write_stats(file, edition, summary);
  if (file) file.close();
  if (!file) os::throw_system_error(concat("write ", path));
}

}  // namespace

void write_stats(std::ostream& out, const Edition& edition, const Summary& summary) {
  StatsWriter{out, summary}.write(edition);
}

void save_stats(const fs::path& path, const Edition& edition, const Summary& summary) {
  // A link, a pipe or a device such as /dev/stdout must be written to, and not replaced.
  const fs::file_status status = fs::symlink_status(path);
  if (fs::exists(status) && !fs::is_regular_file(status)) return write_file(path, edition, summary);

  const fs::path draft = concat(path.string(), '.', std::hex, random_number());
  const os::Descriptor file = create_draft(draft, fs::exists(status));
  try {
    write_file(draft, edition, summary);
    inherit_access(file, path);
    if (!tells_more(path, edition, summary)) fs::rename(draft, path);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
  fs::remove(draft);
}

}  // namespace relay::insight
