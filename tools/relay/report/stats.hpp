// The merged statistics of a run, read and checked. Times are seconds from the start. Ranks are
// launch ranks.
#pragma once

#include <istream>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace relay::tool {

/// Of one process, or of all in one slice of time.
struct Activity {
  double delivered = 0;
  double wire_bytes = 0;
  double working_s = 0;
  double blocked_s = 0;
  double waiting_s = 0;
  double away_s = 0;

  double in_epochs_s() const { return working_s + blocked_s + waiting_s + away_s; }
};

struct Stats {
  struct Process {
    int rank = 0;
    /// These two mean something only if it has reported.
    int node = 0;
    std::string host;
    bool reported = false;
    bool is_unfinished = false;
    double held_up_others_s = 0;
    Activity activity;
  };

  struct Failure {
    double at_s = 0;
    std::string message;
  };

  struct Absence {
    int rank = 0;
    double at_s = 0;
    double seconds = 0;
  };

  struct Traffic {
    /// Or else nodes.
    bool is_between_ranks = false;
    /// Each row and column stands for this many, from its entry in `firsts` on.
    int width = 1;
    std::vector<int> firsts;
    /// By sender, then by receiver.
    std::vector<std::vector<double>> bytes;
  };

  std::string program;
  int generation = 0;
  int nodes = 0;
  double start_unix_s = 0;
  double slice_s = 0;
  std::vector<Activity> timeline;
  std::vector<Process> processes;
  std::vector<Failure> failures;
  std::vector<Absence> absences;
  Traffic traffic;

  double time_of(std::size_t slice) const { return slice_s * static_cast<double>(slice); }
  double seconds() const { return time_of(timeline.size()); }
};

/// A file of format 1, or what `relay report --json` printed. Throws Error unless it is JSON.
nlohmann::ordered_json read_merged(std::istream& file);

/// Throws Error unless every number is in range and the traffic is a square.
Stats stats_of(const nlohmann::ordered_json& merged);

}  // namespace relay::tool
