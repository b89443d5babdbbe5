// Keeps a drain from taking the last copy of an input out of the job.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "input/holders.hpp"
#include "relay/job.hpp"

namespace kmer {

/// It lasts through all attempts.
class LastCopies {
 public:
  /// `holders` are those of `inputs`, which need not be all.
  void note(const relay::Job& job, std::span<const InputFile> inputs, const Holders& holders);
  /// Collective. Pipes may take hours to copy, so this first notes who has the other inputs.
  void note_files_beside_pipes(Team& team, std::span<const InputFile> inputs);

  /// One of `own` that this process has, and that nobody who stays is known to have. A newcomer's
  /// files are known once an attempt has begun with it.
  std::optional<std::string> find_one(std::span<const InputFile> own, const relay::Job& job,
                                      std::span<const relay::Rank> leavers) const;

 private:
  Holders holders_;
  /// In `holders_`, by an input's number.
  std::map<std::size_t, std::size_t> places_;
  std::map<relay::Rank, relay::Rank> view_by_launch_rank_;
};

}  // namespace kmer
