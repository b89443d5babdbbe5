#include "report/source.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "os/log.hpp"
#include "quantities.hpp"
#include "report/records.hpp"
#include "stats/stats_folder.hpp"

namespace relay::tool {
namespace {

namespace fs = std::filesystem;
using insight::Record;
using insight::StatsFolder;

constexpr std::size_t most_runs_listed = 8;
constexpr std::uint64_t microseconds_per_second = 1'000'000;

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

std::optional<Record> unless_damaged(RecordReader& reader, std::string_view line) {
  try {
    return reader.read(line);
  } catch (const Error&) {
    return std::nullopt;
  }
}

/// Of any process that started the job, since all those join together, or else of a newcomer.
std::optional<Record> first_record_in(const fs::path& run_folder) {
  std::optional<Record> first;
  RecordReader reader;
  for (const fs::path& path : node_files_in(run_folder)) {
    std::string line;
    std::getline(std::ifstream{path}, line);
    if (auto record = unless_damaged(reader, line)) first = std::move(record);
    if (first && first->self.generation == 0) break;
  }
  return first;
}

std::vector<Record> runs_in_folder(const fs::path& folder) {
  std::vector<Record> runs;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(StatsFolder::run_prefix)) continue;
    const std::optional<Record> first = first_record_in(entry.path());
    if (first && name == StatsFolder{folder}.folder_of(first->run).filename())
      runs.push_back(*first);
  }
  std::ranges::sort(runs, std::greater{}, &Record::joined);
  return runs;
}

/// A late line of an earlier run does not make that the latest.
std::vector<Record> runs_in_stream(std::istream& stream) {
  std::vector<Record> runs;
  RecordReader reader;
  for (std::string line; std::getline(stream, line);) {
    const std::string_view name = run_of(line);
    if (name.empty()) continue;
    auto run = std::ranges::find(runs, name, &Record::run);
    if (run == runs.end()) run = runs.insert(runs.begin(), {.run = std::string{name}});
    if (run->launch_size == 0) *run = unless_damaged(reader, line).value_or(*run);
  }
  return runs;
}

void read_lines(std::istream& stream, const fs::path& name, const std::string& run,
                const std::function<void(Record)>& take) {
  RecordReader reader;
  std::size_t number = 0;
  for (std::string line; std::getline(stream, line);) {
    ++number;
    if (run_of(line) != run) continue;
    std::optional<Record> record;
    try {
      record = reader.read(line);
    } catch (const Error&) {
      os::log(os::LogLevel::warn, "line ", number, " of ", name, " is damaged, and is left out");
    }
    if (record) take(*std::move(record));
  }
}

std::string described(const Record& first) {
  if (first.launch_size == 0) return first.run;
  const auto start = static_cast<std::time_t>(first.joined / microseconds_per_second);
  return fmt::format("{} ({}, {}, {:%Y-%m-%d %H:%M:%S} UTC)", first.run, first.program,
                     counted(first.launch_size, "process", "processes"), fmt::gmtime(start));
}

std::string advice_on_choosing(std::span<const Record> runs) {
  if (runs.empty()) return "Give the path that `relay run --stats` or RELAY_STATS was given";
  std::string advice = "Choose a run with --run. The newest first:";
  for (const Record& run : runs.first(std::min(runs.size(), most_runs_listed)))
    advice += "\n  " + described(run);
  return advice;
}

}  // namespace

Source::Source(fs::path path) : path_(std::move(path)), is_folder_(fs::is_directory(path_)) {
  if (fs::is_other(path_)) {
    std::ifstream pipe = open_file(path_);
    piped_text_.emplace(std::istreambuf_iterator{pipe}, std::istreambuf_iterator<char>{});
  }
  runs_ = is_folder_ ? runs_in_folder(path_) : runs_in_stream(*open());
}

std::string Source::latest_run() const {
  if (!holds_records())
    throw Error(path_.string() + " has no lines that can be merged with others");
  if (!is_folder_) return runs_.front().run;
  const auto latest =
      std::ranges::find(runs_, StatsFolder{path_}.latest_run().value_or(""), &Record::run);
  if (latest == runs_.end()) {
    throw Error(fmt::format("{} has nothing of the job that was started last. {}", path_.string(),
                            advice_on_choosing(runs_)));
  }
  // Hosts' folders that are copied over each other keep the word of whichever came last.
  if (runs_.front().joined > latest->joined) {
    throw Error(fmt::format("{} calls {} its latest run, but by the clock another began later. {}",
                            path_.string(), latest->run, advice_on_choosing(runs_)));
  }
  return latest->run;
}

std::unique_ptr<std::istream> Source::open() const {
  if (piped_text_) return std::make_unique<std::istringstream>(*piped_text_);
  return std::make_unique<std::ifstream>(open_file(path_));
}

void Source::read(const std::string& run, const std::function<void(Record)>& take) const {
  if (!is_folder_) return read_lines(*open(), path_, run, take);
  for (const fs::path& name : node_files_in(StatsFolder{path_}.folder_of(run))) {
    std::ifstream file = open_file(name);
    read_lines(file, name, run, take);
  }
}

std::string choose_latest_run(std::span<const Source> sources) {
  const Source& first = sources.front();
  const std::string agreed = first.latest_run();
  std::vector<Record> runs;
  for (const Source& source : sources) {
    if (const std::string latest = source.latest_run(); latest != agreed) {
      throw Error(fmt::format("the latest run is {} in {}, but {} in {}. Choose one with --run",
                              agreed, first.path().string(), latest, source.path().string()));
    }
    for (const Record& run : source.runs()) {
      if (std::ranges::count(runs, run.run, &Record::run) == 0) runs.push_back(run);
    }
  }
  std::ranges::stable_sort(runs, std::greater{}, &Record::joined);
  const Record& chosen = *std::ranges::find(runs, agreed, &Record::run);
  const std::string others = runs.size() == 1 ? ""
                                              : fmt::format(", the latest of {}. {}", runs.size(),
                                                            advice_on_choosing(runs));
  os::log(os::LogLevel::warn, "this is run ", described(chosen), others);
  return chosen.run;
}

}  // namespace relay::tool
