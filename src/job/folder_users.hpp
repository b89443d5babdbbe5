// Which Checkpoints of this process has each of a job's folders of commits. Only the one that a
// retry makes in its place may take it over. See journal/1030-a-name-for-each-store.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace relay::state {

/// A Checkpoints goes by its number: see checkpoint_numbers.hpp. `made` is the highest so far.
class FolderUsers {
 public:
  struct Rival {
    std::int64_t number = 0;
    /// It has had phases to run there, and did not only read.
    bool has_worked = false;
  };

  /// The one that had the folder, unless this one stands for it.
  std::optional<Rival> rival_of(std::int64_t number, const std::string& folder) const;
  void take(std::int64_t number, const std::string& folder);
  void note_work(std::int64_t number);

  /// The program has been told of a failure, or regroups.
  void note_failure(std::int64_t made);
  /// The program has regrouped after a failure that no retry cures, such as an abort.
  void note_work_given_up();
  /// Of an outermost run_with_recovery().
  void begin_recovery(std::int64_t made);
  void end_recovery(bool has_failed);

 private:
  struct User : Rival {
    /// It has been restored since the last run_with_recovery() began.
    bool is_in_recovery = false;
    /// No retry makes it again.
    bool is_finished = false;
    /// It was made by an attempt that has failed. One with a higher number than this is a retry's.
    std::optional<std::int64_t> made_at_failure = {};
  };

  std::map<std::string, User> by_folder_;
  /// No retry goes back to where these were made.
  std::int64_t made_outside_ = 0;
};

}  // namespace relay::state
