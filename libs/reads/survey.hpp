// Finds entries in the middle of an ordinary gzipped file, which has no index, or of BAM.
//
// A block may copy from the 32 KiB of text before it, which a process that starts in the middle
// does not know. So it first inflates its range twice, with two made-up windows that differ in
// every byte. Where the two results agree, the byte is real. Where they differ, the pair says from
// which byte of the window it was copied. Each process can then turn its predecessor's real window
// into its successor's at once, and all inflate for a third time, for real.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>

#include "crew/attendant.hpp"
#include "reads/inflater.hpp"
#include "reads/share.hpp"

namespace relay::reads {

struct Survey {
  static constexpr int probe_count = 2;

  /// Its entries still lack their windows.
  Share share;
  /// The window at its end, for each made-up window at its start.
  std::array<std::string, probe_count> probed_windows;

  /// Whether the next range needs window_at_end().
  bool passes_a_window() const { return !probed_windows[0].empty(); }
  std::string window_at_end(const std::string& window_at_start) const;
};

/// Nothing if the range can't be entered or is damaged. Then no range of that file may be used.
std::optional<Survey> survey_range(crew::Attendant& attendant, const Range& range);

/// Takes the checksums of consecutive ranges, once they have been read. Returns the first, if any,
/// in which a member ends that does not match its checksum.
std::optional<int> find_bad_range(std::span<const Checksums> ranges);

}  // namespace relay::reads
