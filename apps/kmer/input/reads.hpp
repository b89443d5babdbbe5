// The whole input, read by all processes together.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "input/share_reader.hpp"
#include "team/team.hpp"

namespace kmer {

struct Intake {
  ReadTotals totals;
  /// How many processes had something to read.
  std::uint64_t readers = 0;
};

class Reads {
 public:
  /// Collective. Throws unless all processes see the same files.
  Reads(Team& team, const std::vector<std::string>& paths, int k);

  int k() const { return k_; }
  /// A rough guess, and the same in every process.
  std::uint64_t estimate_bases() const;
  /// Of the files' sizes and ends, and the same in every process.
  std::uint64_t fingerprint() const;

  /// Reads this process's shares. Every k-mer of the input is in one block of one process.
  void scan(const std::function<void(const TextBlock&)>& scan_block);

  /// Collective, after scan(). The lead gets the result.
  /// Throws if a split gzipped file was damaged.
  Intake conclude() const;

 private:
  void require_same_everywhere() const;
  void add_gzip_shares();

  Team& team_;
  int k_;
  std::vector<InputFile> inputs_;
  std::vector<Share> shares_;
  ReadTotals totals_;
  Checksums checksums_;
};

}  // namespace kmer
