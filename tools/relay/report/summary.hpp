// The sum of one run's records, in any order and with any missing. No I/O.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "stats/record.hpp"

namespace relay::tool {

class Summary {
 public:
  /// The traffic is counted between at most so many places: nodes, or ranks on a single node.
  static constexpr int max_places = 256;
  static constexpr std::size_t max_absences = 64;
  static constexpr std::size_t max_failures = 64;

  /// A process's figures count once, however often they come.
  void add(insight::Record record);
  bool is_empty() const { return processes_.empty(); }
  /// docs/observing.md describes the fields.
  nlohmann::ordered_json to_json() const;

 private:
  /// One that was ever a member.
  struct Process {
    Rank launch_rank = 0;
    int generation = 0;
    /// Unknown if none of its own lines is here.
    std::optional<std::uint64_t> node_key;
    std::string host;
    bool has_reported = false;
    bool has_finished = false;
    insight::Slice total;
    std::vector<insight::Flow> flows;
  };
  struct RanksAbsence : insight::Absence {
    Rank launch_rank = 0;
  };
  struct Sighting {
    insight::Microseconds earliest = 0;
    int witnesses = 0;
  };
  /// The generation, the message and the lost. The two sides of a cut tell different stories.
  using Story = std::tuple<int, std::string, std::vector<Rank>>;
  class Table;

  Process& admit(const insight::Admission& admission);
  void add_figures(Process& process, insight::Record::Figures figures);
  std::vector<Process> everyone() const;
  nlohmann::ordered_json failures() const;
  insight::Microseconds start() const;
  double since_start(insight::Microseconds date) const;

  std::string run_;
  /// That of the lowest rank.
  std::optional<std::pair<Rank, std::string>> program_;
  int launch_size_ = 0;
  int generation_ = 0;
  std::optional<insight::Microseconds> first_joined_;
  /// By incarnation.
  std::map<std::uint64_t, Process> processes_;
  insight::Timeline timeline_;
  std::vector<RanksAbsence> absences_;
  std::map<Story, Sighting> sightings_;
};

}  // namespace relay::tool
