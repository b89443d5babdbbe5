// The whole input, read by all processes together.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "input/share_reader.hpp"
#include "team/team.hpp"

namespace kmer {

class Reads {
 public:
  /// Collective. Throws unless all processes see the same files.
  Reads(Team& team, const std::vector<std::string>& paths, int k);

  int k() const { return k_; }
  /// A rough guess, and the same in every process.
  std::uint64_t estimate_bases() const;

  /// Collective. Every k-mer of the input is in one block, which is scanned by one process.
  /// `keep_up` is called between blocks and while waiting, for the caller's own epoch.
  void scan(const std::function<void(const TextBlock&)>& scan_block,
            const std::function<void()>& keep_up);

  /// What this process has read.
  const ReadTotals& totals() const { return totals_; }

 private:
  void require_same_everywhere() const;
  void read_own_shares(const std::function<void(const TextBlock&)>& handle);

  Team& team_;
  int k_;
  std::vector<InputFile> inputs_;
  ReadTotals totals_;
};

}  // namespace kmer
