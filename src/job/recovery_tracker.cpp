#include "job/recovery_tracker.hpp"

#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "os/environment.hpp"

namespace relay {
namespace {

struct Registry {
  std::mutex mutex;
  std::vector<RecoveryTracker*> trackers;
  std::atomic<int> checkpoints = 0;
};

/// It is never destroyed, since a static Job or Checkpoints may outlive any other static.
Registry& registry() {
  static auto* const instance = new Registry;
  return *instance;
}

RankSet dropped_between(const SharedRoster& earlier, const SharedRoster& later) {
  RankSet dropped;
  for (Rank rank = 0; rank < earlier.size(); ++rank) dropped.insert(rank);
  for (const Rank previous : later.previous_ranks) {
    if (previous != Roster::newcomer) dropped.erase(previous);
  }
  return dropped;
}

}  // namespace

RecoveryTracker::RecoveryTracker(RecoveryFlags& flags, state::Custody& custody)
    : flags_(flags),
      custody_(custody),
      process_id_(::getpid()),
      short_timeout_(os::seconds_from_environment("RELAY_SHORT_TIMEOUT_S").value_or(0s)) {
  const std::scoped_lock lock{registry().mutex};
  registry().trackers.push_back(this);
  flags_.has_checkpoints = registry().checkpoints > 0;
}

RecoveryTracker::~RecoveryTracker() {
  const std::scoped_lock lock{registry().mutex};
  std::erase(registry().trackers, this);
}

void RecoveryTracker::count_checkpoints(int change) {
  const std::scoped_lock lock{registry().mutex};
  registry().checkpoints += change;
  for (RecoveryTracker* const tracker : registry().trackers) {
    // A forked child shares the flags with its parent.
    if (tracker->process_id_ == ::getpid())
      tracker->flags_.has_checkpoints = registry().checkpoints > 0;
  }
}

std::size_t RecoveryTracker::count_jobs() {
  const std::scoped_lock lock{registry().mutex};
  return registry().trackers.size();
}

void RecoveryTracker::enter(std::shared_ptr<Generation> generation) {
  if (generation->roster.generation == 0) custody_.is_new = false;
  flags_.tries_its_heirs = false;
  flags_.notice_wait = Duration{};
  if (generation_ && !budgets_.empty()) {
    const RankSet dropped = dropped_between(generation_->roster, generation->roster);
    for (auto& [store, budget] : budgets_) budget.note_losses(generation_->roster, dropped);
    if (dropped == leavers_) {
      for (const auto& [store, budget] : budgets_of_heirs_)
        budgets_.insert_or_assign(store, budget);
    }
  }
  budgets_of_heirs_.clear();
  generation_ = std::move(generation);
  is_just_after_commit_ = is_last_conveyor_strange_ = false;
  publish();
}

std::optional<int> RecoveryTracker::set_max_regroups(std::optional<int> max_regroups) {
  if (!max_regroups || !max_regroups_) custody_.furthest.reset();
  std::swap(max_regroups, max_regroups_);
  publish();
  return max_regroups;
}

void RecoveryTracker::note_secured(const std::weak_ptr<const void>& store, int spare_nodes) {
  std::erase_if(budgets_, [](const auto& entry) { return entry.first.expired(); });
  budgets_.insert_or_assign(store, LossBudget{spare_nodes});
  publish();
}

void RecoveryTracker::note_handed_over(const std::weak_ptr<const void>& store, int spare_nodes,
                                       const RankSet& leavers) {
  if (leavers.empty()) return note_secured(store, spare_nodes);
  budgets_of_heirs_.insert_or_assign(store, LossBudget{spare_nodes});
  leavers_ = leavers;
}

void RecoveryTracker::note_inherited(const std::weak_ptr<const void>& store, int spare_nodes) {
  budgets_.try_emplace(store, spare_nodes);
  publish();
}

void RecoveryTracker::note_conveyor(std::uint64_t label) {
  is_last_conveyor_strange_ = !custody_.labels.empty() && !custody_.labels.contains(label);
  if (!custody_.is_new) custody_.note_label(label);
  publish();
}

bool RecoveryTracker::should_admit() {
  return std::exchange(is_just_after_commit_, false) && is_in_recovery() && flags_.has_applicant;
}

void RecoveryTracker::publish() {
  if (process_id_ != ::getpid()) return;
  const int regroups = generation_->has_progressed ? 0 : generation_->roster.fruitless_regroups;
  flags_.will_recover = regroups < max_regroups_.value_or(0);
  flags_.would_give_up = max_regroups_ && !flags_.will_recover;
  flags_.short_timeout = flags_.will_recover ? short_timeout_ : 0s;
  flags_.spare_nodes = spare_nodes();
  has_seen_progress_ |= generation_->has_progressed;
  flags_.holds_nothing = custody_.is_new && !has_seen_progress_;
  const Misfit otherwise = custody_.is_new ? Misfit::untried : Misfit::nothing;
  flags_.misfit = is_last_conveyor_strange_ ? Misfit::strange : otherwise;
}

int RecoveryTracker::spare_nodes() const {
  // The others may hold commits of which it has yet to hear.
  if (custody_.is_new) return 0;
  int least = RecoveryFlags::any_number;
  for (const auto& [store, budget] : budgets_) {
    if (!store.expired()) least = std::min(least, budget.spare_nodes());
  }
  return least;
}

}  // namespace relay
