#include "membership/ledger.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

Epoch epoch_of(const EpochByConveyor& epochs, std::size_t conveyor) {
  return conveyor < epochs.size() ? epochs[conveyor] : 0;
}

}  // namespace

bool raise_to(EpochByConveyor& epochs, const EpochByConveyor& floor) {
  if (epochs.size() < floor.size()) epochs.resize(floor.size());
  bool has_changed = false;
  for (std::size_t conveyor = 0; conveyor < floor.size(); ++conveyor) {
    has_changed |= floor[conveyor] > epochs[conveyor];
    epochs[conveyor] = std::max(epochs[conveyor], floor[conveyor]);
  }
  return has_changed;
}

bool lower_to(EpochByConveyor& epochs, const EpochByConveyor& ceiling) {
  bool has_changed = false;
  for (std::size_t conveyor = 0; conveyor < epochs.size(); ++conveyor) {
    has_changed |= epoch_of(ceiling, conveyor) < epochs[conveyor];
    epochs[conveyor] = std::min(epochs[conveyor], epoch_of(ceiling, conveyor));
  }
  return has_changed;
}

ConveyorId Ledger::add_conveyor() {
  const std::scoped_lock lock{mutex_};
  awaited_.push_back(0);
  voted_.push_back(0);
  if (done_.size() < voted_.size()) done_.push_back(0);
  return static_cast<ConveyorId>(voted_.size() - 1);
}

void Ledger::await(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  awaited_[conveyor] = epoch;
  check_against_leavers(conveyor);
}

bool Ledger::vote(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  if (is_halted()) return false;
  voted_[conveyor] = epoch;
  return true;
}

void Ledger::withdraw_vote(ConveyorId conveyor) {
  const std::scoped_lock lock{mutex_};
  voted_[conveyor] = 0;
}

bool Ledger::finish(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  if (is_halted()) return false;
  done_[conveyor] = std::max(done_[conveyor], epoch);
  return true;
}

void Ledger::raise_alarm(Cause cause) {
  const std::scoped_lock lock{mutex_};
  record_cause(std::move(cause));
}

Status Ledger::status(ConveyorId conveyor, Epoch epoch) const {
  const std::scoped_lock lock{mutex_};
  if (epoch <= done_[conveyor]) return Status::done;
  if (verdict_ && epoch > epoch_of(ruled_possible_, conveyor)) return Status::failed;
  return Status::working;
}

std::optional<Verdict> Ledger::verdict() const {
  const std::scoped_lock lock{mutex_};
  return verdict_;
}

std::optional<Cause> Ledger::take_cause() {
  const std::scoped_lock lock{mutex_};
  return std::exchange(cause_, std::nullopt);
}

void Ledger::halt() {
  const std::scoped_lock lock{mutex_};
  is_halted_ = true;
  has_news_ = true;
}

EpochByConveyor Ledger::done() const {
  const std::scoped_lock lock{mutex_};
  return done_;
}

EpochByConveyor Ledger::possible() const {
  const std::scoped_lock lock{mutex_};
  EpochByConveyor possible = done_;
  raise_to(possible, voted_);
  return possible;
}

void Ledger::learn_done(const EpochByConveyor& done) {
  const std::scoped_lock lock{mutex_};
  if (raise_to(done_, done)) has_news_ = true;
}

void Ledger::note_leaver(const EpochByConveyor& done) {
  learn_done(done);
  const std::scoped_lock lock{mutex_};
  if (!done_by_all_leavers_) done_by_all_leavers_ = done;
  lower_to(*done_by_all_leavers_, done);
  for (ConveyorId conveyor = 0; conveyor < awaited_.size(); ++conveyor) {
    check_against_leavers(conveyor);
  }
}

void Ledger::rule(const Verdict& verdict, const EpochByConveyor& possible) {
  const std::scoped_lock lock{mutex_};
  if (!verdict_) verdict_ = verdict;
  ruled_possible_ = possible;
}

void Ledger::record_cause(Cause cause) {
  if (!cause_ || cause < *cause_) cause_ = std::move(cause);
  is_halted_ = true;
  has_news_ = true;
  on_cause_();
}

void Ledger::check_against_leavers(ConveyorId conveyor) {
  if (!done_by_all_leavers_ || is_halted()) return;
  if (awaited_[conveyor] > epoch_of(*done_by_all_leavers_, conveyor)) {
    record_cause(leaving_cause());
  }
}

}  // namespace relay
