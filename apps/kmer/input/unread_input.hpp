// The standard input of a process that is not the one to copy it. srun gives every process the same
// bytes, and stalls unless all take them. A wrapper may give each its own, which must not be
// dropped in silence.
#pragma once

#include <cstdint>

#include "system/file.hpp"
#include "team/team.hpp"

namespace kmer {

class UnreadInput {
 public:
  /// It is left alone if it is a terminal, or the very stream that the reader has.
  explicit UnreadInput(const FileVersion& of_reader);

  bool has_ended() const { return has_ended_; }
  /// False if nothing came in that time.
  bool take_some(int wait_ms);
  /// Throws unless it is the start of the reader's copy. It waits for the end only under a
  /// launcher that is known to bring one.
  void require_start_of(Team& team, const File& copy);

 private:
  bool has_ended_ = true;
  std::uint64_t bytes_ = 0;
  std::uint32_t checksum_ = 0;
  std::uint64_t compared_bytes_ = 0;
  std::uint32_t checksum_of_copy_ = 0;
};

}  // namespace kmer
