// The layout of a file in the K-mer File Format 1.0, as kmc_tools needs it: sorted sections of
// single k-mers with their counts, an index of the sections, and a footer.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "output/output_file.hpp"
#include "settings.hpp"

namespace kmer {

/// The same in all sections, or kmc_tools would misread them when it merges.
int kff_count_bytes(const Settings& settings);

class KffFile {
 public:
  KffFile(OutputFile& file, const Settings& settings);

  /// Returns where the caller is to write the records: each a k-mer in (k + 3) / 4 bytes and its
  /// count, both with the highest byte first.
  std::uint64_t add_section(std::uint64_t records);
  void finish();

 private:
  struct Section {
    char type = 0;
    std::uint64_t offset = 0;
  };

  void append(std::string_view bytes);
  void append_section(std::string_view bytes);

  OutputFile& file_;
  const Settings& settings_;
  std::uint64_t end_ = 0;
  std::vector<Section> sections_;
};

}  // namespace kmer
