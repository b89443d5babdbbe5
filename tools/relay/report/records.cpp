#include "report/records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "os/log.hpp"
#include "stats/stats_folder.hpp"

namespace relay::tool {
namespace {

namespace fs = std::filesystem;
using namespace insight;
using nlohmann::json;

/// A damaged size must not cost the report all memory.
constexpr std::uint64_t largest_int = 1 << 20;
constexpr std::size_t most_runs_listed = 8;

/// When each began, by name.
using Runs = std::map<std::string, Microseconds>;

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

/// Empty unless the line has a record, which may be damaged after the name.
std::string_view run_of(std::string_view line) {
  const std::string_view record = record_in(line);
  if (record.empty()) return {};
  const std::string_view rest = record.substr(Record::opening.size());
  return rest.substr(0, rest.find('"'));
}

std::ifstream open_file(const fs::path& path) {
  std::ifstream file{path};
  if (!file) os::throw_system_error("read " + path.string());
  return file;
}

std::vector<fs::path> node_files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  if (!fs::is_directory(folder)) return files;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) {
    if (entry.path().extension() == StatsFolder::node_suffix) files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

/// By any one of its processes, since all that start a job join together.
std::optional<Microseconds> start_of(const fs::path& run_folder) {
  std::optional<Microseconds> by_a_newcomer;
  for (const fs::path& path : node_files_in(run_folder)) {
    std::string line;
    std::getline(std::ifstream{path}, line);
    const std::optional<Record> record = parse_record(line);
    if (!record) continue;
    if (record->self.generation == 0) return record->joined;
    by_a_newcomer = record->joined;
  }
  return by_a_newcomer;
}

Runs runs_in(const StatsFolder& folder) {
  Runs runs;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder.path()}) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(StatsFolder::run_prefix)) continue;
    if (const auto start = start_of(entry.path()))
      runs[name.substr(StatsFolder::run_prefix.size())] = *start;
  }
  return runs;
}

std::string advice_on_choosing(const Runs& runs) {
  if (runs.empty()) return "Give the path that `relay run --stats` or RELAY_STATS was given";
  std::vector<std::string> names;
  for (const auto& [name, start] : runs) names.push_back(name);
  std::ranges::sort(names, std::greater{}, [&](const std::string& name) { return runs.at(name); });
  names.resize(std::min(names.size(), most_runs_listed));
  return fmt::format("Choose a run with --run. The newest first: {}", fmt::join(names, ", "));
}

std::string latest_run_in_folder(const StatsFolder& folder) {
  const Runs runs = runs_in(folder);
  const std::optional<std::string> latest = folder.latest_run();
  if (!latest || !runs.contains(*latest)) {
    throw Error(fmt::format("{} has nothing of the job that was started last. {}",
                            folder.path().string(), advice_on_choosing(runs)));
  }
  // Hosts' folders that are copied over each other keep the word of whichever came last.
  const auto is_later = [&](const auto& run) { return run.second > runs.at(*latest); };
  if (std::ranges::any_of(runs, is_later)) {
    throw Error(fmt::format("{} calls {} its latest run, but by the clock another began later. {}",
                            folder.path().string(), *latest, advice_on_choosing(runs)));
  }
  return *latest;
}

/// A late line of an earlier run does not make that the latest.
std::string latest_run_in_file(const fs::path& path) {
  std::vector<std::string> runs;
  std::ifstream file = open_file(path);
  for (std::string line; std::getline(file, line);) {
    const std::string_view run = run_of(line);
    if (!run.empty() && std::find(runs.rbegin(), runs.rend(), run) == runs.rend())
      runs.emplace_back(run);
  }
  if (runs.empty()) throw Error(path.string() + " has no lines that can be merged with others");
  return runs.back();
}

}  // namespace

std::optional<Record> parse_record(std::string_view line) {
  try {
    const json entry = json::parse(record_in(line));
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
  } catch (const json::exception&) {
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool holds_records(const fs::path& path) {
  if (fs::is_directory(path)) return true;
  std::ifstream file = open_file(path);
  for (std::string line; std::getline(file, line);) {
    if (!run_of(line).empty()) return true;
  }
  return false;
}

std::string latest_run_in(std::span<const fs::path> paths) {
  std::string agreed;
  for (const fs::path& path : paths) {
    const std::string latest =
        fs::is_directory(path) ? latest_run_in_folder(StatsFolder{path}) : latest_run_in_file(path);
    if (!agreed.empty() && latest != agreed) {
      throw Error(fmt::format("the latest run is {} in {}, but {} in {}. Choose one with --run",
                              agreed, paths.front().string(), latest, path.string()));
    }
    agreed = latest;
  }
  return agreed;
}

void read_records(const fs::path& path, const std::string& run,
                  const std::function<void(Record)>& take) {
  const std::vector<fs::path> files =
      fs::is_directory(path) ? node_files_in(StatsFolder{path}.folder_of(run)) : std::vector{path};
  for (const fs::path& name : files) {
    std::ifstream file = open_file(name);
    std::size_t number = 0;
    for (std::string line; std::getline(file, line);) {
      ++number;
      if (run_of(line) != run) continue;
      if (std::optional<Record> record = parse_record(line)) {
        take(*std::move(record));
      } else {
        os::log(os::LogLevel::warn, "line ", number, " of ", name, " is damaged, and is left out");
      }
    }
  }
}

}  // namespace relay::tool
