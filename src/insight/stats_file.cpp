#include "insight/stats_file.hpp"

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

void write_file(const fs::path& path, const Edition& edition, const Summary& summary) {
  std::ofstream file{path};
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
  try {
    write_file(draft, edition, summary);
    if (!tells_more(path, edition, summary)) fs::rename(draft, path);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
  fs::remove(draft);
}

}  // namespace relay::insight
