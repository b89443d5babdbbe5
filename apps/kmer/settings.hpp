// What the command line asks for.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "team/step.hpp"

namespace kmer {

enum class Command : std::uint8_t { count, unitigs };
enum class GraphFormat : std::uint8_t { fasta, gfa };

struct Settings {
  Command command = Command::count;
  std::vector<std::string> reads;
  int k = 31;
  std::uint64_t min_count = 1;
  bool sends_updates = false;
  bool resumes_updates = false;
  bool cleans = false;
  /// Higher counts share the last bin of the histogram. The default is Jellyfish's.
  std::uint64_t histogram_max = 10000;

  // A path is empty if that output is not wanted.
  std::string histogram_path;
  std::string plot_path;
  /// The dump or the unitigs.
  std::string result_path;
  GraphFormat graph_format = GraphFormat::fasta;
  bool writes_parts = false;
  bool may_replace_reads = false;
  std::string checkpoint_directory;

  std::optional<int> processes;
  std::optional<std::uint64_t> max_memory_bytes;
  bool is_quiet = false;
  std::vector<Drill> drills;

  /// Of all that the processes must agree on.
  std::uint64_t fingerprint() const;
};

/// After --help, or a mistake on the command line.
struct EarlyExit {
  int status = 0;
  std::string message;
};

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv);

}  // namespace kmer
