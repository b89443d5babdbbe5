// The whole input, read by all processes together.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "input/share_reader.hpp"
#include "settings.hpp"
#include "team/team.hpp"

namespace kmer {

struct Intake {
  ReadTotals totals;
  /// How many processes had something to read.
  std::uint64_t readers = 0;
  /// What an earlier attempt had left: super-k-mers, or distinct k-mers.
  std::uint64_t resumed_items = 0;

  /// In one process's part.
  void add_own(const ReadTotals& more) {
    totals += more;
    readers = totals.bases > 0 ? 1 : 0;
  }

  void operator+=(const Intake& other) {
    totals += other.totals;
    readers += other.readers;
    resumed_items += other.resumed_items;
  }
};

struct Census {
  ReadTotals totals;
  /// Each as often as it occurs.
  std::uint64_t kmers = 0;
};

class Reads {
 public:
  using BlockScanner = std::function<void(const TextBlock&)>;

  /// Collective. Throws unless all processes see the same files. `examined` lasts through all
  /// attempts, so that none goes on with other files than the first has read.
  Reads(Team& team, const Settings& settings, std::vector<InputFile>& examined,
        std::span<const relay::Rank> left_out);

  int k() const { return k_; }
  /// A rough guess, and the same in every process.
  std::uint64_t estimate_bases() const;
  /// Of all the content, and the same in every process. A scan that meets other content throws.
  std::uint64_t fingerprint() const { return fingerprint_; }
  /// Of only each file's size and ends, as a checkpoint of format 1 knows the reads.
  std::uint64_t fingerprint_of_ends() const;

  bool has_gzipped() const;
  /// How many slices of the plain files each process should read, if none is to be smaller.
  int count_rounds(std::uint64_t least_slice_bytes) const;

  /// Every k-mer of the plain files is in one block of one slice.
  ReadTotals scan_plain(int slice, int slices, const BlockScanner& scan_block);
  /// Every k-mer of the others is in one block of one process.
  ReadTotals scan_gzipped(const BlockScanner& scan_block);

  /// Collective, after scan_gzipped() and before anything of it is kept. It returns nowhere if a
  /// split file was damaged.
  void verify_gzipped() const;

  /// Collective, in place of the other scans: reads everything, and only adds up. The lead gets
  /// the sums.
  Census take_census();

  /// Collective, after the scans. The lead gets the sum of all processes' parts.
  Intake conclude(const Intake& own) const;

 private:
  void add_gzip_shares();
  ReadTotals scan(std::span<const Share> shares, const BlockScanner& scan_block);

  Team& team_;
  int k_;
  std::vector<InputFile> inputs_;
  std::uint64_t fingerprint_ = 0;
  std::vector<Share> gzip_shares_;
  /// For the progress of this process.
  std::uint64_t own_bytes_ = 0;
  std::uint64_t finished_bytes_ = 0;
  Checksums checksums_;
};

}  // namespace kmer
