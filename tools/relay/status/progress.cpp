#include "status/progress.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "quantities.hpp"

namespace relay::tool {
namespace {

using insight::ProgressReading;

/// Processes pass a commit or a stop at slightly different times.
auto position_of(const ProgressReading& one) {
  return std::tie(one.phases, one.slices, one.finished);
}

double seconds_of(std::uint64_t milliseconds) {
  return static_cast<double>(milliseconds) / 1000;
}

}  // namespace

Json sum_up_progress(std::span<const insight::Reading* const> readings) {
  std::vector<ProgressReading> all;
  for (const insight::Reading* const reading : readings) {
    if (reading->progress) all.push_back(*reading->progress);
  }
  if (all.empty()) return {};
  const ProgressReading first = *std::ranges::max_element(all, {}, position_of);
  double made = 0;
  Json commit_age;
  for (const ProgressReading& one : all) {
    if (position_of(one) != position_of(first)) continue;
    made += static_cast<double>(one.made);
    if (one.commit_age_ms) commit_age = seconds_of(*one.commit_age_ms);
  }
  made *= ratio(static_cast<double>(first.processes), static_cast<double>(all.size()));

  const auto slices = static_cast<double>(first.slices);
  const double done = std::min(static_cast<double>(first.finished) + made, slices);
  const double gained = done - static_cast<double>(first.finished_at_first);
  const double time_left = ratio(seconds_of(first.attempt_age_ms) * (slices - done), gained);
  return {{"phase", first.phases},
          {"slices", first.slices > 0 ? Json(first.slices) : Json{}},
          {"share_done", first.slices > 0 ? Json(done / slices) : Json{}},
          {"time_left_s", gained > 0 ? Json(time_left) : Json{}},
          {"committed_slices", first.committed_slices},
          {"commit_age_s", commit_age}};
}

std::string describe_phase(const Json& progress) {
  std::string text = "phase " + progress["phase"].dump();
  if (progress["slices"].is_null()) return text;
  text += fmt::format(", {} of {}", percent(progress["share_done"]),
                      counted(progress["slices"], "slice", "slices"));
  if (progress["share_done"] == 1) return text + ", finishing";
  if (progress["time_left_s"].is_null()) return text;
  return text + fmt::format(", about {} left", length_of_time(progress["time_left_s"]));
}

std::string describe_last_commit(const Json& progress) {
  std::string text = progress["phase"] > 0 ? counted(progress["phase"], "phase", "phases") : "";
  if (progress["committed_slices"] > 0)
    text +=
        (text.empty() ? "" : " and ") + counted(progress["committed_slices"], "slice", "slices");
  if (text.empty()) return "none yet";
  const Json& age = progress["commit_age_s"];
  return text + (age.is_null() ? ", restored" : fmt::format(", {} ago", length_of_time(age)));
}

}  // namespace relay::tool
