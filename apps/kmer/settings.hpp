// What the command line asks for.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "dna/kmer.hpp"
#include "team/step.hpp"

namespace kmer {

enum class Command : std::uint8_t { count, unitigs };
enum class GraphFormat : std::uint8_t { fasta, gfa };

inline constexpr std::uint64_t no_max_count = std::numeric_limits<std::uint64_t>::max();

struct Settings {
  Command command = Command::count;
  /// With the names from each list in its place.
  std::vector<std::string> reads;
  std::vector<std::string> lists;
  /// For CRAM. It may be empty.
  std::string reference;
  int k = 31;
  bool is_k_given = false;
  std::uint64_t min_count = 1;
  std::uint64_t max_count = no_max_count;
  /// --forward: counts each k-mer as it was read. It is off because most reads come from either
  /// strand by chance. Turn it on for stranded RNA or barcodes. See journal/211-counts-to-reuse.md.
  Strands strands = Strands::both;
  /// --sorted: makes the dump the same in every run. It is off because it takes time, and room in
  /// TMPDIR. Turn it on for join, comm or a checksum. See journal/211-counts-to-reuse.md.
  bool sorts = false;
  /// --updates: memory follows the distinct k-mers, not the input. It is off because 1 Gbase took
  /// 2.25 s and 3.4 GiB, against 0.63 s and 1.7 GiB. Turn it on for very deep data, where its gain
  /// was not measured. See journal/30-counting.md.
  bool sends_updates = false;
  /// --resume: keeps the counters of --updates through a loss. It is off because it lost in every
  /// case on one host, and took 8.5 GiB instead of 4.5. It should pay for deep reads on a slow
  /// network, which was not measured. See journal/75-resuming-the-count.md.
  bool resumes_updates = false;
  /// --clean: removes tips and simple bubbles, which put 499,970 of the demo's 500,000 bases into
  /// one unitig. Off, the graph has every k-mer that was kept; no other reason is recorded. Turn it
  /// on for longer unitigs from reads with errors. See journal/32-compaction.md.
  bool cleans = false;
  /// --clean keeps a branch whose mean count is above this share of its rival's. The default is
  /// from journal/99-what-relay-kmer-refuses.md.
  double clean_ratio = 0.25;
  /// The most k-mers in a tip, and in an arm of a bubble, that --clean removes. The default is 2k.
  std::optional<std::uint64_t> tip_kmers;
  std::optional<std::uint64_t> bubble_kmers;
  /// Higher counts share the last bin of the histogram. The default is Jellyfish's.
  std::uint64_t histogram_max = 10000;

  // A path is empty if that output is not wanted. See output/names.hpp for what else it says.
  std::string histogram_path;
  std::string plot_path;
  /// The dump or the unitigs.
  std::string result_path;
  GraphFormat graph_format = GraphFormat::fasta;
  /// --parts: a run with a dump of 2.4 GB from 32 processes took 1.3 s instead of 4.5. It is off
  /// because one writer leaves one file, and works on any set of hosts. Turn it on for large jobs.
  /// See journal/33-recovery-and-output.md.
  bool writes_parts = false;
  /// --force: lets an output replace a file that looks like reads, with no gain to measure. It is
  /// off so that a slip such as `--histo a_R*.fq` destroys none. Give it if that file may go. No
  /// journal entry covers the default; see docs/kmer.md and
  /// journal/bugs/13-force-replaces-input.md.
  bool may_replace_reads = false;
  /// --allow-repeats: counts a file as often as it is given, which makes a long run from a small
  /// disk. It is off because R1 in place of R2 doubles every count. Give it for load tests. See
  /// journal/99-what-relay-kmer-refuses.md.
  bool may_repeat_reads = false;
  /// --allow-no-end-block: reads the BGZF of bcl2fastq, with no gain to measure. It is off because
  /// a file that was cut between blocks looks the same. Give it for files that are known to be
  /// whole. See journal/bugs/25-truncated-bgzf.md.
  bool may_lack_end_block = false;
  /// --checkpoint: a new job goes on from the graph without counting again; the gain was not
  /// measured. It is off because it needs a directory that all hosts share, which stays until it is
  /// removed. Give it if the job may be run again. No journal entry covers the default; see
  /// docs/kmer.md.
  std::string checkpoint_directory;
  /// The launcher has given `count` a directory.
  bool ignores_directory = false;
  /// --trust-old-checkpoint: opens one of the first format. It is off because that format can't
  /// show a change in the middle of a file. See journal/1730-checkpoints-of-relay-kmer.md.
  bool trusts_old_checkpoint = false;

  std::optional<int> processes;
  /// --max-memory: holds each process to a limit, by more passes if need be. 2 Gbases fitted 1 GiB
  /// in 7 passes. It is off because the default already keeps to what the host has left. Give it to
  /// leave memory for others. See journal/210-more-passes.md.
  std::optional<std::uint64_t> max_memory_bytes;
  /// --quiet: no progress and no summary. No gain was measured, and no reason for the default is
  /// recorded. Give it in scripts. No journal entry; see docs/kmer.md.
  bool is_quiet = false;
  /// --kill: tries recovery, with no gain to measure. It is off because it kills a process. Give it
  /// only as a drill. No journal entry covers the flag; see docs/kmer.md.
  std::vector<Drill> drills;

  /// How many of the paths name standard output.
  int outputs_to_print() const;
  /// Of all that the processes must agree on.
  std::uint64_t fingerprint() const;
};

/// After --help or --version, or a mistake on the command line.
struct EarlyExit {
  int status = 0;
  std::string message;
};

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv);

}  // namespace kmer
