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
  void note(const relay::Job& job, const Holders& holders);

  /// One of `own` that this process has, and that nobody who stays is known to have. A newcomer's
  /// files are known once an attempt has begun with it.
  std::optional<std::string> find_one(std::span<const InputFile> own, const relay::Job& job,
                                      std::span<const relay::Rank> leavers) const;

 private:
  Holders holders_;
  std::map<relay::Rank, relay::Rank> view_by_launch_rank_;
};

}  // namespace kmer
