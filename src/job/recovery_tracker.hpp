// What a process knows of its own power to recover, and keeps its agent told of: whether it has a
// Checkpoints, whether it will regroup, and how many nodes its commits can spare.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "job/generation.hpp"
#include "roster/loss_budget.hpp"

namespace relay {

/// For the application's thread.
class RecoveryTracker {
 public:
  /// `flags` must outlive it.
  explicit RecoveryTracker(RecoveryFlags& flags);
  RecoveryTracker(const RecoveryTracker&) = delete;
  RecoveryTracker& operator=(const RecoveryTracker&) = delete;
  ~RecoveryTracker();

  /// A Checkpoints has been made (1) or destroyed (-1), in any thread. It belongs to no job yet.
  static void count_checkpoints(int change);

  RecoveryFlags& flags() { return flags_; }
  void enter(std::shared_ptr<Generation> generation);
  /// Nothing outside run_with_recovery(). Returns what it was before.
  std::optional<int> set_max_regroups(std::optional<int> max_regroups);
  /// That Store's last commit now outlives so many nodes.
  void note_secured(const std::weak_ptr<const void>& store, int spare_nodes);
  /// A phase has been committed, which is when a regroup costs least.
  void note_commit() { is_just_after_commit_ = true; }
  /// Call as an epoch begins. Returns whether to fail it, so that a regroup admits somebody.
  bool should_admit();
  /// Call when the generation has progressed.
  void publish();

 private:
  int spare_nodes() const;

  RecoveryFlags& flags_;
  const int process_id_;
  /// Off by default. It shortens the wait for a dead host, but gives up live ones behind cuts that
  /// the timeout would outlast. See journal/bugs/950-early-drops-by-default.md.
  const Duration short_timeout_;
  std::shared_ptr<Generation> generation_;
  bool is_newcomer_ = true;
  bool has_seen_progress_ = false;
  std::optional<int> max_regroups_;
  std::map<std::weak_ptr<const void>, LossBudget, std::owner_less<>> budgets_;
  bool is_just_after_commit_ = false;
};

}  // namespace relay
