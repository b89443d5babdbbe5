// Standard input and other pipes can be read only once, and only by one process. That one copies
// them to nameless files, which the processes of its host then share and can read again.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>

#include "input/input_file.hpp"
#include "input/unread_input.hpp"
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
  void require_no_more(Team& team, std::span<const InputFile> inputs);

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
  /// Collective.
  void drain_beside_the_others(Team& team, std::size_t standard_input);
  /// Collective.
  void share_sum_of(Team& team, const InputFile& standard_input);
  void refuse_other_input(Team& team, std::span<const InputFile> inputs);

  /// Not in a replacement, which would get only what the lost process had left in the pipe.
  bool is_reader_;
  std::list<Copy> copies_;
  std::optional<UnreadInput> unread_;
  /// Of standard input, if some process can't reach that copy.
  std::optional<StreamSum> sum_of_copy_;
};

}  // namespace kmer
