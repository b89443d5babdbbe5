#include "check/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace chaos {
namespace {

constexpr Seconds crash_limit = 1;
constexpr Seconds silence_limit = 2;
constexpr int most_shown_of_a_promise = 4;

std::string describe_delays(std::string_view title, std::vector<Seconds> delays) {
  if (delays.empty()) return "";
  std::ranges::sort(delays);
  return fmt::format("{}: median {:.3f} s, worst {:.3f} s ({} survivors)\n", title,
                     delays[delays.size() / 2], delays.back(), delays.size());
}

Seconds worst_of(const std::vector<Seconds>& delays) {
  return delays.empty() ? 0 : std::ranges::max(delays);
}

}  // namespace

void Report::hold_to_time_limits() {
  if (const Seconds worst = worst_of(crash_delays); worst > crash_limit) {
    add("time", fmt::format("a survivor was told {:.3f} s after a crash", worst));
  }
  if (const Seconds worst = worst_of(silence_delays); worst > silence_limit) {
    add("time", fmt::format("a survivor was told {:.3f} s past the timeout", worst));
  }
}

void Report::add_figures(const Report& other) {
  processes += other.processes;
  regroups += other.regroups;
  epochs_done += other.epochs_done;
  items_delivered += other.items_delivered;
  std::ranges::copy(other.crash_delays, std::back_inserter(crash_delays));
  std::ranges::copy(other.silence_delays, std::back_inserter(silence_delays));
  for (const auto& [name, count] : other.state_counts) state_counts[name] += count;
}

std::string Report::describe_findings() const {
  std::string text;
  std::map<std::string, int> counts;
  for (const Finding& finding : findings) {
    if (++counts[finding.promise] > most_shown_of_a_promise) continue;
    text += fmt::format("BROKEN {}: {}\n", finding.promise, finding.text);
  }
  for (const auto& [promise, count] : counts) {
    if (count <= most_shown_of_a_promise) continue;
    text += fmt::format("BROKEN {}: and {} more\n", promise, count - most_shown_of_a_promise);
  }
  return text;
}

std::string Report::describe_figures() const {
  return fmt::format("{} processes, {} regroups, {} epochs done, {} items delivered\n", processes,
                     regroups, epochs_done, items_delivered) +
         describe_state_counts() + describe_delays("Told after a crash", crash_delays) +
         describe_delays("Told after a cut, beyond the timeout", silence_delays);
}

std::string Report::describe_state_counts() const {
  std::string text;
  for (const auto& [name, count] : state_counts) {
    text += fmt::format("{}{} {}", text.empty() ? "State: " : ", ", count, name);
  }
  return text.empty() ? text : text + "\n";
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, promise, text)

void to_json(nlohmann::json& json, const Report& report) {
  json = {{"findings", report.findings},
          {"processes", report.processes},
          {"regroups", report.regroups},
          {"epochs_done", report.epochs_done},
          {"items_delivered", report.items_delivered},
          {"crash_delays", report.crash_delays},
          {"silence_delays", report.silence_delays},
          {"state_counts", report.state_counts}};
}

void from_json(const nlohmann::json& json, Report& report) {
  report = {json.at("findings"),       json.at("processes"),       json.at("regroups"),
            json.at("epochs_done"),    json.at("items_delivered"), json.at("crash_delays"),
            json.at("silence_delays"), json.at("state_counts")};
}

}  // namespace chaos
