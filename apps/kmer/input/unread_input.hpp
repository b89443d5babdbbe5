// The standard input of a process that is not the one to copy it. srun gives every process the same
// bytes, and stalls unless all take them. A wrapper may give each its own, which must not be
// dropped in silence.
#pragma once

#include <cstdint>
#include <span>

#include "system/file.hpp"
#include "team/team.hpp"

namespace kmer {

/// Stands for the first bytes of a stream.
struct StreamSum {
  std::uint64_t bytes = 0;
  std::uint32_t checksum = 0;

  void add(std::span<const char> more);
  /// Adds those of the file that follow, up to `end`. It stops short if the file does.
  void extend(Team& team, const File& file, std::uint64_t end);
  bool operator==(const StreamSum&) const = default;
};

class UnreadInput {
 public:
  /// It is left alone if it is a terminal, or the very stream that the reader has.
  explicit UnreadInput(const FileVersion& of_reader);

  bool has_ended() const { return has_ended_; }
  /// False if nothing came in that time.
  bool take_some(int wait_ms);
  /// Throws unless it is the start of the reader's copy. It waits for an end that is sure to come.
  void require_start_of(Team& team, const File& copy);
  /// The same for a process that can't reach the copy, as in a container of its own.
  void require_none_or_all_of(Team& team, const StreamSum& copy);

 private:
  void take_rest(Team& team, std::uint64_t most_bytes, bool waits);

  FileVersion of_reader_;
  bool has_ended_ = true;
  StreamSum taken_;
  StreamSum of_copy_;
};

}  // namespace kmer
