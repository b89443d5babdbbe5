#include "report/stats.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

using json = nlohmann::ordered_json;

constexpr double largest_amount = 2e19;

double within(const json& value, double least, double most) {
  const double number = value.get<double>();
  if (number < least || number > most) throw Error(fmt::format("{} is out of range", number));
  return number;
}

double amount(const json& value) {
  return within(value, 0, largest_amount);
}

/// It may be just before the first slice.
double instant(const json& value) {
  return within(value, -largest_amount, largest_amount);
}

int whole_number(const json& value) {
  return static_cast<int>(within(value, 0, 1e9));
}

template <typename Read>
auto list_of(const json& values, Read read) {
  std::vector<decltype(read(values))> list;
  for (const json& value : values.get_ref<const json::array_t&>()) list.push_back(read(value));
  return list;
}

Activity activity(const json& entry) {
  return {amount(entry.at("delivered")), amount(entry.at("wire_bytes")),
          amount(entry.at("working_s")), amount(entry.at("blocked_s")),
          amount(entry.at("waiting_s")), amount(entry.at("away_s"))};
}

Stats::Process process(const json& entry) {
  const bool has_reported = entry.at("reported");
  return {.rank = whole_number(entry.at("rank")),
          .node = has_reported ? whole_number(entry.at("node")) : 0,
          .host = has_reported ? entry.at("host") : "",
          .reported = has_reported,
          .is_unfinished = entry.value("unfinished", false),
          .held_up_others_s = amount(entry.at("held_up_others_s")),
          .activity = activity(entry)};
}

Stats::Failure failure(const json& entry) {
  return {instant(entry.at("at_s")), entry.at("message")};
}

Stats::Absence absence(const json& entry) {
  return {whole_number(entry.at("rank")), instant(entry.at("at_s")), amount(entry.at("seconds"))};
}

Stats::Traffic traffic(const json& entry) {
  Stats::Traffic read{
      entry.at("between") == "ranks", whole_number(entry.at("width")),
      list_of(entry.at("firsts"), whole_number),
      list_of(entry.at("bytes"), [](const json& row) { return list_of(row, amount); })};
  const auto is_full_length = [&](const auto& list) { return list.size() == read.firsts.size(); };
  if (!is_full_length(read.bytes) || !std::ranges::all_of(read.bytes, is_full_length)) {
    throw Error("its traffic is not a square");
  }
  return read;
}

/// A stream of format 1 has an edition from each writer, and a stale one may come last.
json fullest_edition_of_last_job(std::istream& file) {
  using Edition = std::vector<double>;
  std::map<std::string, std::pair<Edition, json>> fullest;
  std::string job;
  do {
    json next;
    file >> next;
    job = next.value("job", "");
    Edition edition = next.value("edition", Edition{});
    auto& known = fullest[job];
    if (edition >= known.first) known = {std::move(edition), std::move(next)};
  } while (!(file >> std::ws).eof());
  return std::move(fullest[job].second);
}

}  // namespace

json read_merged(std::istream& file) {
  try {
    return fullest_edition_of_last_job(file);
  } catch (const json::exception& error) {
    throw Error(error.what());
  }
}

Stats stats_of(const json& merged) {
  try {
    const json& format = merged.at("format");
    if (format != 1 && format != 2) throw Error("it is of another version of Relay");
    return {.program = merged.at("program"),
            .generation = whole_number(merged.at("generation")),
            .nodes = whole_number(merged.at("nodes")),
            .start_unix_s = within(merged.at("start_unix_s"), 0, 1e13),
            .slice_s = within(merged.at("slice_s"), 1e-6, 1e13),
            .timeline = list_of(merged.at("timeline"), activity),
            .processes = list_of(merged.at("processes"), process),
            .failures = list_of(merged.at("failures"), failure),
            .absences = list_of(merged.at("absences"), absence),
            .traffic = traffic(merged.at("traffic"))};
  } catch (const json::exception& error) {
    throw Error(error.what());
  }
}

}  // namespace relay::tool
