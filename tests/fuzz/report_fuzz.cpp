// `relay report` is given any file. It refuses it with an Error, or makes a page with no script.

#include <sstream>

#include "harness.hpp"
#include "insight_samples.hpp"
#include "relay/base/error.hpp"
#include "report/page.hpp"
#include "report/records.hpp"
#include "report/summary.hpp"

namespace relay::fuzz {
namespace {

Script script_of(const std::string& text) {
  const auto bytes = std::as_bytes(std::span{text});
  return {{0, {bytes.begin(), bytes.end()}}};
}

nlohmann::ordered_json merge(const std::string& text) {
  tool::Summary summary;
  std::istringstream lines{text};
  tool::RecordReader reader;
  for (std::string line; std::getline(lines, line);) {
    std::optional<insight::Record> record;
    try {
      record = reader.read(line);
    } catch (const Error&) {
      continue;
    }
    // A row for each of a million ranks is sound, but slow.
    if (record && record->launch_size < 1000) summary.add(*std::move(record));
  }
  std::istringstream file{text};
  return summary.is_empty() ? tool::read_merged(file) : summary.to_json();
}

}  // namespace

std::vector<Script> seeds() {
  std::string lines;
  std::string pieces;
  for (const Rank rank : {0, 3}) {
    const auto number = static_cast<std::uint64_t>(rank);
    const insight::Record::Figures figures{1, false, {{9, 2, 1}}, sample_account()};
    const insight::Record record{"run",      "<script>", 4, {number, rank, 0},
                                 number / 2, "host",     1, figures};
    lines += insight::line_of(record);
    for (const std::string& piece : insight::pieces_of(record)) pieces += piece;
  }
  return {script_of(lines), script_of(pieces), script_of(merge(lines).dump())};
}

void play(Script script) {
  const wire::Bytes& bytes = script.front().bytes;
  try {
    const std::string text{reinterpret_cast<const char*>(bytes.data()), bytes.size()};
    const std::string page = tool::render_page(tool::stats_of(merge(text)));
    require(page.find("<script") == std::string::npos, "the file's text is escaped");
  } catch (const Error&) {
    // The other sound outcome.
  }
}

}  // namespace relay::fuzz
