#include "record/record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include "system_error.hpp"

namespace chaos {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

using LineupsByText = std::map<std::string, std::shared_ptr<const Lineup>>;

Notice notice_in(const Json& event) {
  const std::vector<Rank> lost = event.at("lost");
  return {event.at("at"), event.at("epoch"), event.at("reason"), Ranks{lost.begin(), lost.end()},
          event.at("message")};
}

Stint stint_in(const Json& event, LineupsByText& lineups) {
  const std::string text = event.at("lineup");
  std::shared_ptr<const Lineup>& lineup = lineups[text];
  if (!lineup) lineup = std::make_shared<Lineup>(parse_lineup(text));
  return {.lineup = lineup, .rank = event.at("rank"), .joined_at = event.at("at")};
}

Stint& latest_stint(Record& record) {
  if (record.stints.empty()) throw std::runtime_error("an event comes before the process joined");
  return record.stints.back();
}

void add_event(const Json& event, Record& record, LineupsByText& lineups) {
  const std::string kind = event.at("event");
  if (kind == "started") {
    record.launch_rank = event.at("launch_rank");
    record.pid = event.at("pid");
    record.launcher_pid = event.value("launcher_pid", 0);
    record.timeout = event.at("timeout");
    if (!event.at("pause_limit").is_null()) record.pause_limit = event.at("pause_limit");
    record.takes_detours = event.at("takes_detours");
    record.started_at = event.at("at");
  } else if (kind == "not_started") {
    record.failure_to_start = notice_in(event);
  } else if (kind == "joined") {
    const Stint& stint = record.stints.emplace_back(stint_in(event, lineups));
    record.launch_rank = stint.lineup->launch_ranks.at(stint.rank);
  } else if (kind == "first_done") {
    latest_stint(record).has_finished_an_epoch = true;
  } else if (kind == "stray") {
    const Json& item = event.at("item");
    latest_stint(record).strays.push_back(
        {event.at("epoch"), event.at("from"), event.at("expected"),
         Item{item.at(0), item.at(1), item.at(2), item.at(3), item.at(4)}});
  } else if (kind == "failed") {
    latest_stint(record).failure = notice_in(event);
  } else if (kind == "keeping") {
    record.state = {event.at("copies"), event.at("has_directory"), event.at("may_start_afresh")};
    latest_stint(record).node = event.at("node");
    latest_stint(record).has_begun_soundly = event.value("is_sound", false);
  } else if (kind == "restored" || kind == "committed") {
    latest_stint(record).commits.push_back({kind == "restored", event.at("phase"),
                                            event.at("stamp"), event.at("previous_stamp"),
                                            event.at("has_part_of_next"), event.at("error")});
  } else if (kind == "step_failed") {
    latest_stint(record).failed_step = event.at("step");
  } else if (kind == "refused") {
    latest_stint(record).refusal = notice_in(event);
  } else if (kind == "fault") {
    record.own_faults.push_back(event.at("line"));
  } else if (kind == "left") {
    record.left_at = event.at("at");
  } else {
    throw std::runtime_error("unknown event " + kind);
  }
}

template <typename Value>
bool read_values(std::ifstream& file, Value* values, std::size_t count) {
  const auto bytes = static_cast<std::streamsize>(count * sizeof(Value));
  return static_cast<bool>(file.read(reinterpret_cast<char*>(values), bytes));
}

void read_epochs(const fs::path& path, Record& record) {
  std::ifstream file{path, std::ios::binary};
  if (!file) throw_system_error("read " + path.string());
  for (EpochHead head; read_values(file, &head, 1) && head.job_size != 0;) {
    const auto stint = std::ranges::find_if(record.stints, [&](const Stint& candidate) {
      return candidate.lineup->generation == head.generation &&
             candidate.lineup->launch_ranks.size() == head.job_size;
    });
    if (stint == record.stints.end()) {
      throw std::runtime_error(path.string() + " does not match its .events file");
    }
    Epoch epoch{head, std::vector<Count>(head.job_size), std::vector<Count>(head.job_size)};
    if (!read_values(file, epoch.pushed.data(), head.job_size) ||
        !read_values(file, epoch.pulled.data(), head.job_size)) {
      throw std::runtime_error(path.string() + " is cut short. Copy it again");
    }
    stint->epochs.push_back(std::move(epoch));
  }
}

std::optional<Record> read_events(const fs::path& events_file, LineupsByText& lineups) {
  std::ifstream file{events_file};
  if (!file) throw_system_error("read " + events_file.string());
  Record record;
  int line_count = 0;
  // A line without its end is still being written.
  for (std::string line; std::getline(file, line) && !file.eof();) {
    ++line_count;
    try {
      add_event(Json::parse(line), record, lineups);
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("{}:{}: {}", events_file.string(), line_count, error.what()));
    }
  }
  if (line_count == 0) return std::nullopt;
  return record;
}

}  // namespace

std::vector<fs::path> find_records(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (fs::recursive_directory_iterator entry{directory}; entry != end(entry); ++entry) {
    if (entry->path().extension() == ".events") paths.push_back(entry->path());
    // A job that is running removes those at any moment.
    if (entry->path().filename().string().starts_with("commit-")) entry.disable_recursion_pending();
  }
  return paths;
}

std::optional<Record> read_events(const fs::path& events_file) {
  LineupsByText lineups;
  return read_events(events_file, lineups);
}

std::vector<Record> read_records(const std::vector<fs::path>& directories) {
  std::vector<Record> records;
  LineupsByText lineups;
  for (const fs::path& directory : directories) {
    for (fs::path& path : find_records(directory)) {
      std::optional<Record> record = read_events(path, lineups);
      if (!record) continue;
      read_epochs(path.replace_extension(".epochs"), *record);
      records.push_back(std::move(*record));
    }
  }
  std::ranges::stable_sort(records, {}, &Record::started_at);
  return records;
}

}  // namespace chaos
