// Who may change a directory of commits. Its folder `relay-claim` holds one empty file, whose name
// is a random number: the claim. Each restore draws a new one, and renames the file. Of those who
// try that from the same name only one succeeds, however long any of them is paused.
// The job that has made a claim locks one byte of that file, to show that it is still there.
#pragma once

#include <cstdint>
#include <filesystem>

#include "os/descriptor.hpp"

namespace relay::state {

using Claim = std::uint64_t;

constexpr Claim no_claim = 0;

/// Its upper bits stand for the run of the job, unless `run_key` is 0.
Claim draw_claim(std::uint64_t run_key);
bool is_of_run(Claim claim, std::uint64_t run_key);

/// All calls throw Error, with the path, if the system refuses.
class ClaimFolder {
 public:
  explicit ClaimFolder(const std::filesystem::path& directory) : path_(directory / "relay-claim") {}

  const std::filesystem::path& path() const { return path_; }

  Claim current() const;
  /// A claim that has been replaced never comes back.
  bool has(Claim claim) const;

  /// The claim counts as in use while the descriptor is open. These two never throw.
  os::Descriptor hold(Claim claim) const;
  /// False if that can't be told.
  bool is_abandoned(Claim claim) const;

  /// These return false if the current claim is not `old`, or if there is one already.
  bool replace(Claim old, Claim claim) const;
  /// `draft` is a path beside the folder, where that is made so as to appear with its file.
  bool make_first(Claim claim, const std::filesystem::path& draft) const;

 private:
  std::filesystem::path path_;
};

}  // namespace relay::state
