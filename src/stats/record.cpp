#include "stats/record.hpp"

#include <algorithm>
#include <iomanip>
#include <utility>

#include "channel/checksum.hpp"
#include "os/text.hpp"

namespace relay::insight {
namespace {

/// Under 1,000 bytes with its heading, even if every letter needs an escape.
constexpr std::size_t piece_bytes = 420;

/// A JSON string. A message may hold any bytes, and the line must stay valid.
std::string as_json(std::string text) {
  const auto is_unprintable = [](char letter) { return letter < ' ' || letter > '~'; };
  std::ranges::replace_if(text, is_unprintable, '?');
  return concat(std::quoted(text));
}

/// Appends a JSON array. Each element is what `text_of` makes of a value.
void add_list(std::string& line, const char* name, const auto& values, const auto& text_of) {
  line += concat(",\"", name, "\":[");
  const char* separator = "";
  for (const auto& value : values) line.append(std::exchange(separator, ",")) += text_of(value);
  line += ']';
}

std::string numbers(auto first, auto... rest) {
  return '[' + (std::to_string(first) + ... + (',' + std::to_string(rest))) + ']';
}

std::string text_of_incident(const Incident& incident) {
  std::string text = concat(R"({"generation":)", incident.generation, R"(,"at_us":)",
                            incident.noticed, R"(,"message":)", as_json(incident.message));
  add_list(text, "lost", incident.lost, [](Rank rank) { return std::to_string(rank); });
  return text + '}';
}

void add_figures(std::string& line, const Record::Figures& figures) {
  const Account& account = figures.account;
  line += concat(R"(,"last_generation":)", figures.last_generation, R"(,"finished":)",
                 figures.has_finished ? "true" : "false", R"(,"start_us":)",
                 account.timeline.start(), R"(,"slice_us":)", account.timeline.slice_width());
  add_list(line, "newcomers", figures.newcomers, [](const Admission& newcomer) {
    return numbers(newcomer.incarnation, newcomer.launch_rank, newcomer.generation);
  });
  add_list(line, "failures", account.incidents, text_of_incident);
  add_list(line, "absences", account.absences,
           [](const Absence& absence) { return numbers(absence.start, absence.length); });
  add_list(line, "flows", account.flows,
           [](const Flow& flow) { return numbers(flow.launch_rank, flow.bytes, flow.full); });
  add_list(line, "slices", account.timeline.slices(), [](const Slice& slice) {
    const auto& [counts, time] = slice;
    return numbers(counts.pushed, counts.delivered, counts.wire_bytes, time.working, time.blocked,
                   time.waiting, time.away);
  });
}

}  // namespace

std::string line_of(const Record& record) {
  std::string line = concat(
      Record::opening, record.run, R"(","program":)", as_json(record.program), R"(,"launch_size":)",
      record.launch_size, R"(,"process":)", record.self.incarnation, R"(,"rank":)",
      record.self.launch_rank, R"(,"generation":)", record.self.generation, R"(,"node":)",
      record.node_key, R"(,"host":)", as_json(record.host), R"(,"joined_us":)", record.joined);
  if (record.figures) add_figures(line, *record.figures);
  return line + "}\n";
}

std::vector<std::string> pieces_of(const Record& record) {
  std::string line = line_of(record);
  line.pop_back();
  const std::size_t count = (line.size() + piece_bytes - 1) / piece_bytes;
  const std::string heading = concat(Record::opening, record.run, R"(","checksum":)",
                                     checksum_of_line(line), R"(,"pieces":)", count);
  std::vector<std::string> pieces;
  pieces.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    pieces.push_back(concat(heading, R"(,"piece":)", index, R"(,"text":)",
                            as_json(line.substr(index * piece_bytes, piece_bytes)), "}\n"));
  }
  return pieces;
}

std::uint64_t checksum_of_line(std::string_view line) {
  return checksum(std::as_bytes(std::span{line}), 0);
}

}  // namespace relay::insight
