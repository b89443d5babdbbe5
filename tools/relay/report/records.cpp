#include "report/records.hpp"

#include <nlohmann/json.hpp>

#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

using namespace insight;
using nlohmann::json;

/// A damaged size must not cost the report all memory.
constexpr std::uint64_t largest_int = 1 << 20;

std::uint64_t count(const json& value) {
  if (!value.is_number_unsigned()) throw Error("not a count");
  return value.get<std::uint64_t>();
}

int small_count(const json& value) {
  if (count(value) > largest_int) throw Error("out of range");
  return value.get<int>();
}

const json::array_t& list(const json& entry, const char* name) {
  return entry.at(name).get_ref<const json::array_t&>();
}

Timeline timeline_of(const json& entry) {
  std::vector<Slice> slices;
  for (const json& slice : list(entry, "slices")) {
    const auto part = [&](std::size_t index) { return count(slice.at(index)); };
    slices.push_back({{part(0), part(1), part(2)}, {part(3), part(4), part(5), part(6)}});
  }
  auto timeline =
      Timeline::of(count(entry.at("start_us")), count(entry.at("slice_us")), std::move(slices));
  if (!timeline) throw Error("not a timeline");
  return *std::move(timeline);
}

Record::Figures figures_of(const json& entry) {
  Record::Figures figures{.last_generation = small_count(entry.at("last_generation")),
                          .has_finished = entry.at("finished").get<bool>(),
                          .account = {timeline_of(entry)}};
  Account& account = figures.account;
  for (const json& each : list(entry, "newcomers")) {
    figures.newcomers.push_back(
        {count(each.at(0)), small_count(each.at(1)), small_count(each.at(2))});
  }
  for (const json& each : list(entry, "flows"))
    account.flows.push_back({small_count(each.at(0)), count(each.at(1)), count(each.at(2))});
  for (const json& each : list(entry, "absences"))
    account.absences.push_back({count(each.at(0)), count(each.at(1))});
  for (const json& each : list(entry, "failures")) {
    Incident incident{small_count(each.at("generation")), count(each.at("at_us")),
                      each.at("message")};
    for (const json& rank : list(each, "lost")) incident.lost.push_back(small_count(rank));
    account.incidents.push_back(std::move(incident));
  }
  return figures;
}

/// The last record on the line: one that a full disk cut short has no newline.
std::string_view record_in(std::string_view line) {
  const std::size_t start = line.rfind(Record::opening);
  return start == std::string_view::npos ? std::string_view{} : line.substr(start);
}

Record record_of(const json& entry) {
  Record record{.run = entry.at("run"),
                .program = entry.at("program"),
                .launch_size = small_count(entry.at("launch_size")),
                .self = {count(entry.at("process")), small_count(entry.at("rank")),
                         small_count(entry.at("generation"))},
                .node_key = count(entry.at("node")),
                .host = entry.at("host"),
                .joined = count(entry.at("joined_us"))};
  if (entry.contains("slices")) record.figures = figures_of(entry);
  return record;
}

}  // namespace

std::string_view run_of(std::string_view line) {
  const std::string_view record = record_in(line);
  if (record.empty()) return {};
  const std::string_view rest = record.substr(Record::opening.size());
  return rest.substr(0, rest.find('"'));
}

std::optional<Record> RecordReader::read(std::string_view line) {
  try {
    const json entry = json::parse(record_in(line));
    if (!entry.contains("piece")) return record_of(entry);

    const std::uint64_t checksum = count(entry.at("checksum"));
    auto& pieces = pieces_by_checksum_[checksum];
    pieces.emplace(count(entry.at("piece")), entry.at("text").get<std::string>());
    if (pieces.size() < count(entry.at("pieces"))) return std::nullopt;
    std::string whole;
    for (const auto& [index, text] : pieces) whole += text;
    pieces_by_checksum_.erase(checksum);
    if (checksum_of_line(whole) != checksum) throw Error("wrong checksum");
    return record_of(json::parse(whole));
  } catch (const json::exception& error) {
    throw Error(error.what());
  }
}

}  // namespace relay::tool
