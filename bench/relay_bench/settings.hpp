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

  /// --values one: items that pack, from 17.01 to 9.01 bytes on the wire. It is off because the
  /// main job's items are random. Choose it to measure packing. See journal/12-packing.md.
  Values values = Values::random;
  /// --spans: with a hot target, 907 to 1,173 million updates a second against 770 to 848. It is
  /// off because the main job moves one item a call. Turn it on to time a program that moves
  /// batches. See journal/66-the-hot-core.md.
  bool spans = false;
  /// --check-order: also verifies each pair's order. It is off because it adds a hash to the timed
  /// loop; neither gain nor cost was measured. Turn it on to check a new fabric or host. No journal
  /// entry; see bench/README.md.
  bool check_order = false;
  /// --latency: gives the waits from push to pull, and no speed; its cost was not measured. It is
  /// off because it needs one host. Turn it on to measure waits. No journal entry; see
  /// bench/README.md.
  bool latency = false;
  /// --lone: times single items on an idle job, with no gain to measure. It is off because that is
  /// not the main job. Turn it on for the wait without load. No journal entry; see `relay-bench
  /// --help`.
  bool lone = false;
  /// --combine: hot keys on 32 processes took 1.27 and 1.40 times the uniform time, not 2.70. It is
  /// off because uniform keys took 1.05 times as long, and 4 processes lost. Turn it on with
  /// --pattern hot-keys. See journal/21-combining.md.
  bool combine = false;
  /// --recover: the run outlives a loss; the gain was not measured. Off, a loss is reported as a
  /// failure; no other reason is recorded. Turn it on to try recovery under a launcher, as in
  /// journal/51-survivors.md.
  bool recover = false;
  /// --resume: at 16 x 16, a phase of 20 to 22 s took 24 to 26 s with a kill at 90%, a loss that
  /// would otherwise cost that 90%. It is off because it times an Array and a commit, not the plain
  /// conveyor. Turn it on to time a loss. See journal/69-resuming-a-phase.md.
  bool resume = false;

  /// --kmers: times counting in large tables, and gains nothing. It is off because the main job's
  /// table stays in the cache. Turn it on to time HashMap. See journal/140-a-count-to-measure.md.
  std::uint64_t kmers = 0;  ///< Distinct ones for each process.

  /// --batch and --close-early measure when a part-filled block leaves, and gain nothing. They are
  /// off because the main job is a stream. Turn them on after a change to flushing. See
  /// bench/README.md and journal/73-flushing-on-evidence.md.
  std::uint64_t batch = 0;  ///< Requests in a round, or zero if items get no reply.
  /// --flush: a batch without it takes up to about 1.4 times as long. Off, the run times Relay's
  /// own flushing. Turn it on to time a program that calls flush(). See
  /// journal/73-flushing-on-evidence.md.
  bool flush = false;
  /// Off by default: see `batch`, and journal/73-flushing-on-evidence.md.
  bool close_early = false;

  /// --json and --report-dir are for scripts, with no gain to measure. They are off because the
  /// default output is for people. No journal entry; see bench/README.md.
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
