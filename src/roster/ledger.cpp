#include "roster/ledger.hpp"

#include <algorithm>
#include <exception>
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

LedgerMemory::Reading LedgerMemory::read() {
  Reading reading;
  for (const Row& row : rows()) {
    reading.done.push_back(row.done);
    reading.possible.push_back(std::max<Epoch>(reading.done.back(), row.voted));
    reading.made.push_back(row.is_made ? 1 : 0);
    reading.complete.push_back(row.complete);
  }
  while (!reading.made.empty() && reading.made.back() == 0) reading.made.pop_back();
  while (!reading.possible.empty() && reading.possible.back() == 0) reading.possible.pop_back();
  reading.done.resize(reading.possible.size());
  reading.complete.resize(reading.possible.size());
  return reading;
}

void LedgerMemory::reset() {
  for (Row& row : rows()) {
    row.voted = row.done = row.complete = 0;
    row.is_made = false;
  }
  header().is_halted = false;
  header().conduct.has_progressed = false;
  header().conduct.epochs_begun = 0;
  // Until the process has counted the losses that led to this generation.
  header().recovery.spare_nodes = 0;
}

ConveyorId Ledger::add_conveyor() {
  const std::scoped_lock lock{mutex_};
  const auto conveyor = static_cast<ConveyorId>(awaited_.size());
  // A shortage of memory must show now, and not at a vote.
  if (!is_halted()) memory_.row(conveyor);
  awaited_.push_back(0);
  if (done_.size() < awaited_.size()) done_.push_back(0);
  return conveyor;
}

void Ledger::begin_connecting(ConveyorId conveyor) {
  const std::scoped_lock lock{mutex_};
  connecting_ = conveyor;
  check_against_leavers(conveyor);
}

void Ledger::finish_connecting(ConveyorId conveyor) {
  const std::scoped_lock lock{mutex_};
  connecting_.reset();
  if (!is_halted()) memory_.row(conveyor).is_made = true;
}

void Ledger::await(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  awaited_[conveyor] = epoch;
  check_against_leavers(conveyor);
}

bool Ledger::vote(ConveyorId conveyor, Epoch epoch, bool is_complete) {
  const std::scoped_lock lock{mutex_};
  if (!is_halted() && is_complete) memory_.row(conveyor).complete = epoch;
  if (!is_halted()) memory_.row(conveyor).voted = epoch;
  return !is_halted();
}

void Ledger::withdraw_vote(ConveyorId conveyor) {
  const std::scoped_lock lock{mutex_};
  if (!is_halted()) memory_.row(conveyor).voted = 0;
}

bool Ledger::finish(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  if (!is_halted()) memory_.row(conveyor).done = epoch;
  if (is_halted()) return false;
  done_[conveyor] = std::max(done_[conveyor], epoch);
  return true;
}

void Ledger::raise_alarm(Cause cause) {
  const std::scoped_lock lock{mutex_};
  if (!alarm_) alarm_ = cause;
  record_cause(std::move(cause));
}

void Ledger::note_silent_link(Rank peer) {
  const std::scoped_lock lock{mutex_};
  if (!is_halted() && silent_links_.insert(peer)) on_cause_();
}

Ledger::Unwinding::Unwinding(Ledger& ledger) : ledger_(ledger) {
  ++ledger_.unwinding_scopes_;
}

Ledger::Unwinding::~Unwinding() {
  --ledger_.unwinding_scopes_;
  ledger_.raise_withheld();
}

bool Ledger::withhold(const Cause& cause) {
  if (cause.reason != Reason::misuse || std::uncaught_exceptions() == 0) return false;
  const std::scoped_lock lock{mutex_};
  if (unwinding_scopes_ == 0) return false;
  if (!withheld_) withheld_ = cause;
  is_halted_ = true;
  return true;
}

void Ledger::raise_withheld() {
  if (!is_halted_) return;
  const std::scoped_lock lock{mutex_};
  if (!withheld_ || alarm_) return;
  alarm_ = std::exchange(withheld_, std::nullopt);
  record_cause(*alarm_);
}

Status Ledger::status(ConveyorId conveyor, Epoch epoch) {
  raise_withheld();
  const std::scoped_lock lock{mutex_};
  if (epoch <= done_[conveyor]) return Status::done;
  return verdict_ ? Status::failed : Status::working;
}

std::optional<Verdict> Ledger::verdict() const {
  const std::scoped_lock lock{mutex_};
  return verdict_;
}

std::optional<Cause> Ledger::alarm() const {
  const std::scoped_lock lock{mutex_};
  return alarm_;
}

std::optional<Cause> Ledger::take_cause() {
  const std::scoped_lock lock{mutex_};
  return std::exchange(cause_, std::nullopt);
}

Ledger::Progress Ledger::progress_of(ConveyorId conveyor) const {
  const std::scoped_lock lock{mutex_};
  if (conveyor >= awaited_.size()) return {};
  const Epoch awaited = awaited_[conveyor];
  return {awaited, done_[conveyor], !is_halted() && memory_.row(conveyor).voted == awaited};
}

void Ledger::learn_done(ConveyorId conveyor, Epoch epoch) {
  const std::scoped_lock lock{mutex_};
  // No epoch is done without this process's vote, so any other is an old one.
  if (is_halted() || epoch <= epoch_of(done_, conveyor) || epoch != epoch_of(awaited_, conveyor))
    return;
  memory_.row(conveyor).done = epoch;
  if (is_halted()) return;
  done_[conveyor] = epoch;
  has_news_ = true;
}

RankSet Ledger::take_silent_links() {
  const std::scoped_lock lock{mutex_};
  return std::exchange(silent_links_, {});
}

void Ledger::note_leavers(const EpochByConveyor& done, const EpochByConveyor& done_by_all,
                          const EpochByConveyor& made_by_all) {
  const std::scoped_lock lock{mutex_};
  if (verdict_) return;
  if (raise_to(done_, done)) has_news_ = true;
  done_by_all_leavers_ = done_by_all;
  made_by_all_leavers_ = made_by_all;
  for (ConveyorId conveyor = 0; conveyor < awaited_.size(); ++conveyor) {
    check_against_leavers(conveyor);
  }
}

bool Ledger::has_leavers() const {
  const std::scoped_lock lock{mutex_};
  return done_by_all_leavers_.has_value();
}

void Ledger::rule(const Verdict& verdict, const EpochByConveyor& done) {
  const std::scoped_lock lock{mutex_};
  if (verdict_) return;
  verdict_ = verdict;
  raise_to(done_, done);
  is_halted_ = true;
}

void Ledger::record_cause(Cause cause) {
  if (!cause_ || cause < *cause_) cause_ = std::move(cause);
  is_halted_ = true;
  on_cause_();
}

void Ledger::check_against_leavers(ConveyorId conveyor) {
  if (!done_by_all_leavers_ || is_halted()) return;
  const bool lacks_links = connecting_ == conveyor && epoch_of(made_by_all_leavers_, conveyor) == 0;
  if (lacks_links || awaited_[conveyor] > epoch_of(*done_by_all_leavers_, conveyor)) {
    record_cause(leaving_cause());
  }
}

}  // namespace relay
