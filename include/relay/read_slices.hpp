// Files of sequencing reads, as slices that don't depend on the job's size. Link Relay::reads.
//
//   relay::ReadSlices reads{{"a.fastq.gz", "b.bam"}};
//   const auto failure = job.run_with_recovery([&](relay::Job& survivors) {
//     if (reads.open(survivors) == relay::Status::failed) return relay::Status::failed;
//     ...
//     const auto make = [](std::uint64_t slice, const relay::ReadSlices& files, auto& table) {
//       files.for_each_read(slice, [&](const relay::Read& read) { count(read.bases, table); });
//     };
//     return state.run_resumable(relay::Phase{0}, reads.slices(), make, reads, counts);
//   });
//
// docs/pipeline.md has the rest.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "relay/job.hpp"

namespace relay {

struct Read {
  /// Its place among the reads of all the files, in their order, counted from 0.
  std::uint64_t number = 0;
  /// In capitals, with T in place of U. Valid during the call that gets it.
  std::string_view bases;
};

struct ReadSliceOptions {
  /// The FASTA file that CRAM refers to, if neither REF_PATH nor the file's header leads to it.
  std::string reference;
  /// Accepts BGZF without its end block, as Illumina's bcl2fastq writes it. It is off because a
  /// truncated file would then pass. Turn it on for such files if you know that they are whole.
  /// See journal/2080-slices-of-reads.md.
  bool may_lack_end_block = false;
  /// How much of a file a slice takes, unless that would make too many. Gzip and BAM take a
  /// quarter of it, and at least 256 KiB.
  std::uint64_t slice_bytes = std::uint64_t{1} << 20;
  /// Accepts two files with the same names and bases, in whatever form or order. It is off because
  /// a slip in a pattern of names would double every count. Turn it on if that is meant.
  bool allows_repeats = false;
};

/// Make it outside the function that is retried, so that the files are indexed only once.
class ReadSlices {
 public:
  /// Every process must have these files, and give the same options.
  explicit ReadSlices(std::vector<std::string> paths, ReadSliceOptions options = {});
  ReadSlices(ReadSlices&& other) noexcept;
  ReadSlices& operator=(ReadSlices&& other) noexcept;
  ~ReadSlices();

  /// Every process calls it between phases, in each attempt. The first call checks and indexes the
  /// files, and aborts the job if one is missing or bad. Later calls tell newcomers the index. A
  /// newcomer with other files throws Error.
  [[nodiscard]] Status open(const Job& job);

  // These involve no other process. Before open() is done, they throw MisuseError.

  std::uint64_t slices() const;
  std::uint64_t read_count() const;
  /// Of the files' bytes and of where they are cut. Keep it as a value of the State, and compare it
  /// after the restore, if another job may resume.
  std::uint64_t fingerprint() const;
  /// Each read is in one slice, whole. Throws Error rather than give a byte that has changed since
  /// open(). In a newcomer, a State takes that for the loss of this process alone.
  void for_each_read(std::uint64_t slice, const std::function<void(const Read&)>& visit) const;

 private:
  struct Files;

  const Files& opened(const char* call) const;

  std::unique_ptr<Files> files_;
};

}  // namespace relay
