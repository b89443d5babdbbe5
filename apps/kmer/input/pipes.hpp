// Standard input and other pipes can be read only once, and only by one process. That one copies
// them to nameless files, which the processes of its host then share and can read again.
#pragma once

#include <cstdint>
#include <list>
#include <span>

#include "reads/input_file.hpp"
#include "team/team.hpp"

namespace kmer {

/// It lasts through all attempts, so the copying goes on after another process was lost.
class Pipes {
 public:
  /// Make it as soon as the process has joined.
  explicit Pipes(const relay::Job& job) : is_reader_(job.generation() == 0 && job.rank() == lead) {}

  /// Collective. Examines the copies of those inputs that are pipes, where they can be reached.
  void copy_and_share(Team& team, std::span<InputFile> inputs);
  /// Throws if a pipe has got more since it ended, which would go uncounted.
  void require_no_more() const;

 private:
  struct Copy {
    std::size_t input = 0;
    File pipe;
    File file;
    std::uint64_t bytes = 0;
    bool is_whole = false;
  };

  void open_all(std::span<const InputFile> inputs);
  void drain_all(Team& team);

  /// Not in a replacement, which would get only what the lost process had left in the pipe.
  bool is_reader_;
  std::list<Copy> copies_;
};

}  // namespace kmer
