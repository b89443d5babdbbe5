#include "relay/updates/detail/chute.hpp"

#include <algorithm>
#include <exception>
#include <string>
#include <utility>
#include <vector>

#include "os/text.hpp"
#include "relay/updates/detail/witness.hpp"

namespace relay::detail {
namespace {

/// What is set aside where there is no cap. A handler that feeds its own chute has to keep taking
/// items. Any other chute holds what one call of a handler sends, since that handler then waits.
std::size_t default_overflow_bytes(Reach reach) {
  return reach == Reach::anywhere ? std::size_t{4} << 20 : std::size_t{64} << 10;
}

constexpr const char* misplaced_key_advice =
    ". Send the work to the key's owner(), or call update()";

}  // namespace

Chute::Chute(Updates& updates, Reach reach, const UpdateOptions& options)
    : updates_(updates),
      work_flag_(updates.work_flag_),
      reach_(reach),
      label_(options.conveyor.label),
      backlog_(options.overflow_bytes.value_or(default_overflow_bytes(reach)),
               /*may_grow=*/!options.overflow_bytes),
      arrivals_(options.overflow_bytes),
      walk_stop_(options.overflow_bytes),
      stop_(options.overflow_bytes) {
  updates_.add(*this);
}

Chute::~Chute() {
  updates_.remove(*this);
}

void Chute::note_destruction() {
  if (status_ != Status::working || !updates_.is_in_slice_ || updates_.has_given_up_ ||
      std::uncaught_exceptions() > 0 || thread_guard().is_inherited())
    return;
  updates_.give_up(Reason::misuse,
                   "destroyed a container in a slice of run_resumable, where the phase is still "
                   "open. Make it before that call, and give it as an argument");
}

bool Chute::is_in_handler() const {
  return updates_.state_ == Updates::State::in_handler;
}

Chute::Terms Chute::terms() const {
  Terms terms{.revision = updates_.family_.revision,
              .gives_notice = this == updates_.chutes_.back(),
              .update_sum = &update_sum_};
  if (this != updates_.leader_) return terms;
  for (const Chute* const other : updates_.chutes_) {
    if (other != this && other->is_mailbox()) terms.followers.push_back(other);
  }
  return terms;
}

bool Chute::admit_updates_in_place() {
  if (!updates_.may_send_on(*this)) {
    throw MisuseError("an operation may not update a container. Use a mailbox, whose handler may");
  }
  begin_phase_if_needed();
  show_life();
  await_appliers();
  return !updates_.has_given_up_ && !updates_.failure();
}

void Chute::reject_misplaced_key(Rank owner) const {
  throw MisuseError(concat("update_here: rank ", updates_.job().rank(), " was given a key of rank ",
                           owner, misplaced_key_advice));
}

void Chute::give_up_for_misplaced_key(Rank owner) {
  if (updates_.has_given_up_) return;
  updates_.give_up(Reason::misuse,
                   concat("gave update_here() a key of rank ", owner, misplaced_key_advice));
}

void Chute::send_bytes(Rank target, std::span<const std::byte> item) {
  const Job& job = updates_.job();
  if (target < 0 || target >= job.size()) {
    throw MisuseError("send: rank " + std::to_string(job.rank()) + " sent to rank " +
                      std::to_string(target) + ", but the job's ranks are 0 to " +
                      std::to_string(job.size() - 1));
  }
  const ThreadGuard::Entry entry{thread_guard()};
  if (!entry) return;
  if (updates_.state_ == Updates::State::in_handler) {
    send_from_handler(target, item);
  } else {
    send_from_program(target, item);
  }
}

/// The item waits behind what is in the backlog, and ahead of what handlers add meanwhile. That
/// keeps the order, and admits new work only as old work leaves.
void Chute::send_from_program(Rank target, std::span<const std::byte> item) {
  begin_phase_if_needed();
  show_life();
  if (updates_.failure()) return;
  waiting_ = {.entry = {target, item}, .entries_ahead = backlog_.size()};
  updates_.sending_ = this;
  set_clearance(Clearance::none);
  try {
    if (!updates_.has_given_up_ && backlog_.empty()) drain_backlog();
    for (bool has_waited = false; waiting_ && !updates_.failure(); has_waited = true) {
      // The first turn shows which of the other chutes the program is streaming to.
      if (has_waited) {
        updates_.note_wait_for(*this);
        notes().caller = CallerKind::awaits_items;
      }
      updates_.take_turn(has_waited ? Updates::Turn::in_a_wait : Updates::Turn::single);
    }
  } catch (...) {
    updates_.sending_ = nullptr;
    waiting_.reset();
    throw;
  }
  updates_.sending_ = nullptr;
  waiting_.reset();
  update_clearance();
}

void Chute::send_from_handler(Rank target, std::span<const std::byte> item) {
  if (!updates_.may_send_on(*this)) {
    throw MisuseError("an operation may not update a container. Use a mailbox, whose handler may");
  }
  if (updates_.has_given_up_) return;
  const bool may_pass = may_pass_program(target);
  if ((clearance_ != Clearance::none || may_pass) && offer(target, item) == Offer::taken) return;
  // The offer may have started it.
  if (may_pass) waiting_->entries_ahead = 1;

  set_clearance(Clearance::none);
  if (!add_to_backlog(target, item)) return;
  Chute& sender = *updates_.handling_;
  if (sender.may_wait_for(*this)) {
    awaited_bytes_ += item.size();
  } else if (backlog_.may_grow() && backlog_.used_bytes() > brake_bytes_) {
    brake_handler();
  }
  if (stops_handler_of(sender)) {
    updates_.should_handler_yield_ = true;
    std::vector<Chute*>& stops = sender.stopped_by_;
    if (std::ranges::find(stops, this) == stops.end()) {
      stops.push_back(this);
      if (sender.may_wait_for(*this)) sender.heeds_large_calls_[this] = true;
    }
  }
}

const Chute* Chute::obstacle_to_handler() const {
  if (reach_ == Reach::nowhere) return obstacle_to_walk();
  for (const Chute* const other : updates_.chutes_) {
    if (!other->holds_a_large_call()) continue;
    const auto known = heeds_large_calls_.find(other);
    if (known != heeds_large_calls_.end() && known->second) return other;
  }
  if (!stopped_by_.empty()) return stopped_by_.front();
  for (const Chute* const walked : stopped_by_walks_of_) {
    if (const Chute* const full = walked->obstacle_to_walk()) return full;
  }
  return precaution();
}

const Chute* Chute::precaution() const {
  if (reach_ == Reach::nowhere) return nullptr;
  for (const Chute* const other : updates_.chutes_) {
    if (other->holds_a_large_call() && may_wait_for(*other) && !heeds_large_calls_.contains(other))
      return other;
  }
  return nullptr;
}

void Chute::lift_precaution() {
  if (const Chute* const other = precaution()) heeds_large_calls_[other] = false;
  notes().has_worked = true;
}

Chute::Obstacles Chute::obstacles() const {
  Obstacles found{.of_handler = obstacle_to_handler(), .needs_consent = needs_consent()};
  found.is_precaution = found.of_handler != nullptr && found.of_handler == precaution();
  if (is_in_a_series()) {
    found.target = series_.target;
  } else if (waiting_ && waiting_->entries_ahead == 0) {
    found.target = waiting_->entry.target;
  } else if (!backlog_.empty()) {
    found.target = backlog_.front().target;
  }
  return found;
}

void Chute::review_stops() {
  if (const Chute* const full = obstacle_to_walk()) {
    (full == this ? this : updates_.sending_)->break_circle();
  } else if (!waiting_ && backlog_.empty()) {
    end_standstill();
  }
  std::erase_if(stopped_by_walks_of_, [](const Chute* each) { return !each->is_walk_stopped(); });
  std::erase_if(stopped_by_, [&](Chute* full) {
    if (!may_wait_for(*full) && full->stops_handler_of(*this)) full->break_circle();
    return !full->stops_handler_of(*this);
  });
}

void Chute::break_circle() {
  std::optional<double> free_share;
  if (!backlog_.may_grow()) {
    const auto cap_bytes = static_cast<double>(std::max<std::size_t>(backlog_.capacity_bytes(), 1));
    free_share = 1 - static_cast<double>(backlog_.used_bytes()) / cap_bytes;
  }
  if (!is_standstill_a_circle(free_share)) return;
  end_standstill();
  stop_.rise(backlog_.used_bytes());
  for (Chute* const other : updates_.chutes_) {
    if (other->obstacle_to_walk() == this) other->walk_stop_.rise(other->arrivals_.queued_bytes());
  }
}

/// To stop this handler is dear, since all might wait for each other. So first it slows to an item
/// a turn, which holds back those who send to it. If it fans out, that would only put the growth
/// off, so the brake gives way for as long as items leave. Between two mailboxes, the other may be
/// the one that fans out. See journal/207-the-brake-gives-way.md.
void Chute::brake_handler() {
  constexpr std::size_t step_bytes = std::size_t{1} << 20;
  const bool may_fan_out =
      std::exchange(updates_.has_braked_handler_, true) || updates_.handling_ != this;
  updates_.should_handler_yield_ = true;
  if (may_fan_out && std::exchange(has_drained_, false)) {
    brake_bytes_ = backlog_.used_bytes() + step_bytes;
  }
}

bool Chute::add_to_backlog(Rank target, std::span<const std::byte> item) {
  const Backlog::Push outcome = backlog_.push(target, item);
  if (outcome == Backlog::Push::taken) return true;
  const std::size_t used_bytes = backlog_.used_bytes();
  // First, since the message takes memory too.
  backlog_.clear();
  if (outcome == Backlog::Push::lacks_memory) {
    updates_.give_up_for_memory("the system refused more than " + std::to_string(used_bytes) +
                                " bytes of overflow memory. Start less work in one phase");
  } else {
    updates_.give_up(Reason::overflow,
                     concat("has handlers that sent more than fits in ", backlog_.capacity_bytes(),
                            " bytes of overflow memory, and no disk has room for more of it. Raise "
                            "overflow_bytes, or set TMPDIR to a disk that is less than half full"));
  }
  return false;
}

bool Chute::pop_from_backlog() {
  try {
    backlog_.pop();
    return true;
  } catch (const Error& error) {
    updates_.give_up(Reason::aborted, concat("lost what its handlers had sent: ", error.what()));
    return false;
  }
}

bool Chute::may_pass_program(Rank target) const {
  return waiting_ && waiting_->entry.target != target && !waiting_->is_started &&
         backlog_.empty() && !is_in_a_series();
}

void Chute::start_series(Backlog::Entry items) {
  series_ = items;
  if (!continue_series()) set_clearance(Clearance::none);
}

bool Chute::continue_series() {
  if (!is_in_a_series()) return true;
  const std::size_t taken_bytes = offer_series(series_);
  if (taken_bytes > 0) end_standstill();
  series_.item = series_.item.subspan(taken_bytes);
  return !is_in_a_series();
}

void Chute::drain_backlog() {
  if (!continue_series()) return;
  while (waiting_ || !backlog_.empty()) {
    const bool is_programs_turn = waiting_ && waiting_->entries_ahead == 0;
    const Backlog::Entry entry = is_programs_turn ? waiting_->entry : backlog_.front();
    const Offer outcome = offer(entry.target, entry.item);
    if (is_programs_turn) waiting_->is_started = outcome == Offer::started;
    if (outcome != Offer::taken) return;
    end_standstill();
    if (is_programs_turn) {
      waiting_.reset();
    } else {
      if (!pop_from_backlog()) return;
      has_drained_ = true;
      awaited_bytes_ = std::min(awaited_bytes_, backlog_.used_bytes());
      stop_.fall(backlog_.used_bytes());
      if (waiting_) --waiting_->entries_ahead;
    }
  }
}

std::size_t Chute::memory_bound_bytes() const {
  std::size_t bytes = transport_bytes() + backlog_.memory_bound_bytes();
  for (const Holder* const holder : holders_) bytes += holder->memory_bound_bytes();
  return bytes;
}

bool Chute::holds_updates() const {
  return is_in_a_series() || std::ranges::any_of(holders_, &Holder::is_pending);
}

void Chute::serve_holders(bool is_ending) {
  if (status_ != Status::working || is_closed_) return;
  for (Holder* const holder : holders_) {
    if (holder->take_turn(is_ending)) note_work();
  }
}

void Chute::run_as_operation(const std::function<void()>& apply) {
  const auto leave = [this, outer = updates_.handling_, state = updates_.state_] {
    updates_.handling_ = outer;
    updates_.enter(state);
  };
  updates_.set_handling(this);
  try {
    const OwnWork own;
    apply();
  } catch (...) {
    // The update that it threw on is lost, so the phase must not be done.
    if (!updates_.has_given_up_) updates_.give_up_for_exception("has an operation that threw");
    leave();
    throw;
  }
  leave();
}

void Chute::update_clearance() {
  const bool is_clear = status_ == Status::working && !updates_.has_given_up_ && backlog_.empty() &&
                        !waiting_ && !is_in_a_series() && updates_.may_send_on(*this);
  const bool needs_flag = work_flag_.is_watched() && updates_.handling_ == nullptr;
  set_clearance(!is_clear    ? Clearance::none
                : needs_flag ? Clearance::clear_with_flag
                             : Clearance::clear);
}

void Chute::set_clearance(Clearance clearance) {
  clearance_ = clearance;
  const bool is_unwatched = updates_.witness_ == nullptr;
  clear_gate_.set_open(is_unwatched && clearance == Clearance::clear);
  flag_gate_.set_open(is_unwatched && clearance == Clearance::clear_with_flag);
}

bool Chute::does_witness_drop() const {
  Witness& witness = *updates_.witness_;
  witness.has_passed_mail |= is_mailbox();
  return witness.drops_updates && !is_mailbox();
}

void Chute::show_to_witness(const std::function<std::uint64_t()>& digest) {
  Witness& witness = *updates_.witness_;
  show_life();
  if (witness.updates == Witness::most_updates) return;
  witness.digest += hash_key(digest() + label_);
  if (++witness.updates == Witness::most_updates && !witness.drops_updates)
    updates_.set_witness(nullptr);
}

}  // namespace relay::detail
