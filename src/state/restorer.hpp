// One process's steps in a restore.
#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "state/committer.hpp"
#include "state/dealer.hpp"
#include "state/restore_plan.hpp"

namespace relay::state {

class Keeper::Restorer {
 public:
  Restorer(Job& job, const std::shared_ptr<Store>& store, Exchange& exchange, Contents& contents,
           DiskWriter& disk, Committer& committer, StepTimes& times);

  void run();

 private:
  /// Returns whether it must be done again.
  bool restore_once();
  /// An Error in that step costs only this process, if it is new to the job or to the Store.
  void drop_out_on_error(const std::function<void()>& step);
  Setup own_setup() const;
  void agree_on_store();
  Inventory own_inventory();
  RestorePlan make_plan(std::span<const Inventory> inventories);
  std::pair<RestorePlan::Choice, RestorePlan::Orders> agree_on_plan();
  void adopt(const RestorePlan::Choice& choice);
  FirstContents agree_on_first_contents(const RestorePlan::Choice& choice);
  void empty_containers(const RestorePlan::Choice& choice);
  void add_sequel(const RestorePlan::Choice& choice);
  void commit_anew(const RestorePlan::Choice& choice, Dealer& dealer);

  Job& job_;
  std::shared_ptr<Store> shared_store_;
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
