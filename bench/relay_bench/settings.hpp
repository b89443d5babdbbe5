// relay-bench's command line.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <variant>

#include "relay/base/options.hpp"
#include "workload/patterns.hpp"
#include "workload/works.hpp"

namespace bench {

struct Settings {
  std::uint64_t items = 1'000'000;  ///< For each sender and epoch.
  std::uint64_t epochs = 1;
  PatternKind pattern = PatternKind::uniform;
  WorkKind work = WorkKind::table;
  std::size_t item_bytes = 16;
  std::optional<std::uint64_t> seed;
  relay::ConveyorOptions conveyor;

  bool spans = false;
  bool check_order = false;
  bool latency = false;
  bool lone = false;
  bool recover = false;

  bool json = false;
  std::filesystem::path report_dir;  ///< Empty for no reports.

  /// The ranks below this number push, and the others only pull.
  int senders(int job_size) const { return lone ? 1 : job_size; }
};

/// The status to exit with, after help or an error has been printed.
struct EarlyExit {
  int status;
};

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv);

std::string_view name_of(PatternKind pattern);
std::string_view name_of(WorkKind work);

}  // namespace bench
