// One process's steps in a restore.
#pragma once

#include <functional>
#include <memory>
#include <vector>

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
  bool restore_once(bool may_hold_blocks);
  /// An Error in that step costs only this process, if it is new to the job or to the Store.
  void drop_out_on_error(const std::function<void()>& step);
  Setup own_setup() const;
  /// Returns whether any process holds a block of any commit.
  bool agree_on_store();
  MergedReports own_reports(const Censuses& censuses);
  RestorePlan make_plan(std::span<const Inventory> inventories, const MergedReports& reports);
  /// Only rank 0 gets more than the choice.
  RestorePlan agree_on_plan(const Censuses& censuses);
  void adopt(const RestorePlan::Choice& choice);
  FirstContents agree_on_first_contents(const RestorePlan::Choice& choice);
  std::vector<Dealer::Task> agree_on_tasks(const RestorePlan& plan, const Censuses& censuses,
                                           const RepairOrders& orders);
  std::vector<Reading> agree_on_readings(const RestorePlan& plan, const Censuses& censuses);
  void follow_owners(const RestorePlan::Choice& choice);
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
