// relay-bench's command line.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "relay/base/options.hpp"
#include "workload/workload.hpp"

namespace bench {

enum class Values : std::uint8_t { random, one };

// In the order of the enumerators.
inline const std::vector<std::string> values_names{"random", "one"};

inline std::string_view name_of(Values values) {
  return values_names[static_cast<std::size_t>(values)];
}

struct Settings : Workload {
  relay::ConveyorOptions conveyor;

  Values values = Values::random;
  bool spans = false;
  bool check_order = false;
  bool latency = false;
  bool lone = false;
  bool combine = false;
  bool recover = false;
  bool resume = false;

  std::uint64_t batch = 0;  ///< Requests in a round, or zero if items get no reply.
  bool flush = false;
  bool close_early = false;

  bool json = false;
  std::filesystem::path report_dir;  ///< Empty for no reports.

  /// The ranks below this number push, and the others only pull.
  int senders(int job_size) const { return lone ? 1 : job_size; }
  /// Under --batch, in all epochs together. An epoch's last round may be short.
  std::uint64_t rounds() const { return batch == 0 ? 0 : (items + batch - 1) / batch * epochs; }
};

/// The status to exit with, after help or an error has been printed.
struct EarlyExit {
  int status;
};

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv);

}  // namespace bench
