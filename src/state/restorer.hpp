// One process's steps in a restore.
#pragma once

#include <utility>

#include "state/committer.hpp"
#include "state/dealer.hpp"
#include "state/restore_plan.hpp"

namespace relay::state {

class Keeper::Restorer {
 public:
  Restorer(Job& job, Store& store, Exchange& exchange, Contents& contents, DiskWriter& disk,
           Committer& committer, StepTimes& times);

  void run();

 private:
  /// Returns whether it must be done again.
  bool restore_once();
  Inventory own_inventory();
  std::pair<RestorePlan::Choice, RestorePlan::Orders> agree_on_plan();
  void adopt(const RestorePlan::Choice& choice);
  void empty_containers(const RestorePlan::Choice& choice);
  void add_sequel(const RestorePlan::Choice& choice, Dealer& dealer);
  void commit_anew(const RestorePlan::Choice& choice, Dealer& dealer);

  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Updates& updates_;
  DiskWriter& disk_;
  const std::optional<Directory>& directory_;
  Committer& committer_;
  StepTimes& times_;
};

}  // namespace relay::state
