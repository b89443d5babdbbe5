// Where the files are cut into slices, and what each slice must hold. It follows from the files'
// bytes and the options alone, whoever does the work. See journal/2080-slices-of-reads.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "crew/crew.hpp"
#include "reads/share.hpp"
#include "relay/read_slices.hpp"

namespace relay::reads {

/// Where a slice begins. It ends at the next cut of its file, if there is one.
struct Cut {
  std::uint64_t input = 0;
  /// As in Entry.
  std::uint64_t bit = 0;
  std::uint64_t skipped = 0;
  /// Its window is this part of SliceIndex::windows.
  std::uint64_t window_begin = 0;
  std::uint64_t window_bytes = 0;
  /// As in Share.
  std::uint64_t text_bytes = 0;
};

struct SliceIndex {
  /// Collective. Reads all the inputs, and throws in a process that finds a fault.
  static SliceIndex build(crew::Crew& crew, std::span<const InputFile> inputs,
                          const ReadSliceOptions& options);
  /// Collective. Returns that of `root`.
  SliceIndex broadcast(crew::Crew& crew, Rank root) const;

  /// From then on, each block that is read of them is checked against its digest.
  void pin(std::span<InputFile> inputs) const;
  Share share_of(std::uint64_t slice, std::span<const InputFile> inputs) const;
  std::uint64_t fingerprint() const;

  /// Of all blocks of all the files.
  std::vector<std::uint64_t> digests;
  std::vector<Cut> cuts;
  std::string windows;
  /// The number of each slice's first read, and then the number of all reads.
  std::vector<std::uint64_t> first_reads;
};

}  // namespace relay::reads
