// What a process writes for RELAY_STATS: one line of JSON as it joins, and one as it leaves. A line
// holds only what that process saw. tools/relay/report/records.cpp reads them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stats/account.hpp"

namespace relay::insight {

/// One process's entry into the job.
struct Admission {
  std::uint64_t incarnation = 0;
  Rank launch_rank = 0;
  int generation = 0;
};

struct Record {
  /// Every line begins with this, and goes on with the run's name.
  static constexpr std::string_view opening = R"({"relay_stats":2,"run":")";

  /// What is known only as the process leaves.
  struct Figures {
    int last_generation = 0;
    /// It had no epoch under way, and had been told of no failure of its last generation.
    bool has_finished = false;
    /// The replacements and spares that it saw admitted, whose own lines may be out of reach.
    std::vector<Admission> newcomers;
    Account account;
  };

  std::string run;
  std::string program;
  int launch_size = 0;
  Admission self;
  std::uint64_t node_key = 0;
  std::string host;
  /// Since 1970.
  Microseconds joined = 0;
  std::optional<Figures> figures;
};

/// With its newline.
std::string line_of(const Record& record);

/// The line as short lines of JSON, for a stream. Each has a piece of its text, and its checksum.
/// srun breaks lines of over 1,024 bytes, and the parts of two processes' lines can look like one.
std::vector<std::string> pieces_of(const Record& record);
std::uint64_t checksum_of_line(std::string_view line);

}  // namespace relay::insight
