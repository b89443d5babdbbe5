// What a retry does again between the calls of its State, although the last commit has it already.
//
// That is undone at the call which made the commit. A resumable call undoes all. A plain loop
// spares what each attempt may set anew for its own job. See journal/2700-what-a-retry-repeats.md.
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

  Repeats(Store& store, Exchange& exchange, Contents& contents, Committer& committer);

  /// Before and after the program's restore. It may write through a reference from before that.
  void note_references();
  void begin_attempt();
  /// Returns whether all processes must finish the phase, and then call judge(). It takes no epoch.
  bool note_call(const Call& call);
  Undoing judge(const Call& call);
  /// The program has broken out of the loop of the last call.
  void note_break() {
    if (!call_.is_resumable) store_.end_of_broken_loop = call_.end;
  }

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
  struct Traces;

  const Manifest& last() const { return committer_.last()->manifest; }
  std::set<std::size_t> find_own_changes(bool looks_for_writes);
  bool have_values_changed() const;
  /// They are just as when the call that made the commit began, and so were set back.
  bool are_values_reset() const;
  std::vector<Traces> agree_on_traces(std::uint64_t& objections);
  /// Whether that change may be one for each attempt to make. It keeps CallRecord::presets.
  bool note_setting(std::size_t container, const Traces& traces, bool starts_the_work);
  Undoing judge_plain(const Call& call);

  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  Call call_;
  CallRecord record_;
  std::uint64_t restored_phases_ = 0;
  std::uint64_t calls_ = 0;
  /// A plain loop has had phases left since the restore.
  bool has_entered_ = false;
  /// The containers that this process had changed by the first call, and had only opened.
  std::set<std::size_t> changed_at_first_;
  std::set<std::size_t> opened_at_first_;
};

}  // namespace relay::state
