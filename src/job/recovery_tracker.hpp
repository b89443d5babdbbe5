// What a process knows of its own power to recover, and keeps its agent told of: whether it has a
// Checkpoints, whether it will regroup, and how many nodes its commits can spare.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "job/custody.hpp"
#include "job/generation.hpp"
#include "relay/base/options.hpp"
#include "roster/loss_budget.hpp"

namespace relay {

/// For the application's thread.
class RecoveryTracker {
 public:
  /// Both must outlive it.
  RecoveryTracker(RecoveryFlags& flags, state::Custody& custody);
  RecoveryTracker(const RecoveryTracker&) = delete;
  RecoveryTracker& operator=(const RecoveryTracker&) = delete;
  ~RecoveryTracker();

  /// A Checkpoints has been made (1) or destroyed (-1), in any thread. It belongs to no job yet.
  static void count_checkpoints(int change);

  /// In how many this process is.
  static std::size_t count_jobs();

  RecoveryFlags& flags() { return flags_; }
  void enter(std::shared_ptr<Generation> generation);
  /// Nothing outside run_with_recovery(). Returns what it was before.
  std::optional<int> set_max_regroups(std::optional<int> max_regroups);
  bool is_in_recovery() const { return max_regroups_.has_value(); }
  /// Those of run_with_recovery(), or null. Returns what they were before.
  const RegroupOptions* set_options(const RegroupOptions* options) {
    return std::exchange(options_, options);
  }
  const RegroupOptions* options() const { return options_; }
  /// That Store's last commit now outlives so many nodes.
  void note_secured(const std::weak_ptr<const void>& store, int spare_nodes);
  /// The same once those have left, since a hand-over has given the rest all copies.
  void note_handed_over(const std::weak_ptr<const void>& store, int spare_nodes,
                        const RankSet& leavers);
  /// It does nothing if this process has counted for that Store before.
  void note_inherited(const std::weak_ptr<const void>& store, int spare_nodes);
  /// A phase has been committed, which is when a regroup costs least.
  void note_commit() { is_just_after_commit_ = true; }
  /// Call before a conveyor connects.
  void note_conveyor(std::uint64_t label);
  /// Call as an epoch begins. Returns whether to fail it, so that a regroup admits somebody.
  bool should_admit();
  bool may_regroup() const { return flags_.may_regroup(generation_->roster.generation); }
  /// Call when the generation has progressed.
  void publish();

 private:
  using Budgets = std::map<std::weak_ptr<const void>, LossBudget, std::owner_less<>>;

  int spare_nodes() const;

  RecoveryFlags& flags_;
  state::Custody& custody_;
  const int process_id_;
  /// Off by default. It shortens the wait for a dead host, but gives up live ones behind cuts that
  /// the timeout would outlast. See journal/bugs/950-early-drops-by-default.md.
  const Duration short_timeout_;
  std::shared_ptr<Generation> generation_;
  bool has_seen_progress_ = false;
  bool is_last_conveyor_strange_ = false;
  std::optional<int> max_regroups_;
  const RegroupOptions* options_ = nullptr;
  Budgets budgets_;
  /// They count if just the leavers of this generation's hand-over are missing from the next.
  Budgets budgets_of_heirs_;
  RankSet leavers_;
  bool is_just_after_commit_ = false;
};

}  // namespace relay
