// What a retry does again between the calls of its State, although the last commit has it already.
//
// A resumable call that is skipped or was begun undoes all. A plain loop that was begun spares what
// each attempt may set anew for its own job. See journal/2700-what-a-retry-repeats.md.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "state/committer.hpp"

namespace relay::state {

class Keeper::Repeats {
 public:
  /// What must go back to the last commit.
  struct Undoing {
    bool of_values = false;
    bool of_containers = false;
    /// But not these.
    std::vector<std::size_t> spared = {};
  };

  Repeats(Exchange& exchange, Contents& contents, Committer& committer);

  /// Call it after the program's restore.
  void begin_attempt() { restored_phases_ = committer_.phases(); }
  /// Returns whether all processes must finish the phase, and then call judge(). It takes no epoch.
  bool note_call(const Call& call);
  Undoing judge(const Call& call);

  /// For a commit that the last call makes, or that the program makes itself.
  CallRecord record(bool is_by_call) const;

  /// By how many processes have found any since the last commit or restore.
  struct Changes {
    std::uint64_t of_containers = 0;
    std::uint64_t of_values = 0;

    bool any() const { return of_containers + of_values > 0; }
  };
  /// An epoch.
  Changes find_changes(bool looks_for_writes);

 private:
  const Manifest& last() const { return committer_.last()->manifest; }
  std::set<std::size_t> find_own_changes(bool looks_for_writes);
  Undoing judge_plain();

  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  Call call_;
  std::uint64_t restored_phases_ = 0;
  std::uint64_t calls_ = 0;
  /// The containers that this process had changed by the first call, if that is a plain one.
  std::set<std::size_t> changed_at_first_;
};

}  // namespace relay::state
