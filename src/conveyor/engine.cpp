#include "conveyor/engine.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

std::vector<Porter> make_porters(std::vector<HopRoutes> hops, const Engine::MakeLinks& make_links,
                                 const FlushPolicy& policy) {
  std::vector<Porter> porters;
  for (HopRoutes& routes : hops) {
    LinkSet links = make_links(static_cast<int>(porters.size()), routes.peers);
    porters.emplace_back(std::move(routes), std::move(links), policy);
  }
  return porters;
}

/// See PushState::direct_targets.
bool are_direct(const Routes& routes) {
  for (std::size_t target = 0; target < routes.first_turns.size(); ++target) {
    if (routes.first_turns[target].link != target) return false;
  }
  return routes.hops.front().tag_bytes == 0;
}

Cause cause_of(const FaultyLink& link, Rank self) {
  const std::string ends = concat("rank ", self, " and rank ", link.peer);
  switch (link.fault) {
    case LinkFault::mismatched:
      return {Reason::misuse, ends + " began the same epoch with different item sizes"};
    case LinkFault::damaged:
      return {Reason::broken_link, "a frame between " + ends + " arrived damaged"};
    case LinkFault::closed:
      return {Reason::broken_link, concat("rank ", link.peer, " let go of a conveyor that rank ",
                                          self, " is still using")};
    default:
      return {Reason::broken_link, "the connection between " + ends + " broke"};
  }
}

bool has_bad_bytes(const Link* link) {
  return link->fault() == LinkFault::damaged || link->fault() == LinkFault::mismatched;
}

}  // namespace

Engine::Engine(Ledger& ledger, ConveyorId conveyor, Rank self, Routes routes,
               const TreePosition& tree, const MakeLinks& make_links, const FlushPolicy& policy)
    : ledger_(ledger),
      conveyor_(conveyor),
      self_(self),
      policy_(policy),
      are_routes_direct_(are_direct(routes)),
      first_turns_(std::move(routes.first_turns)),
      porters_(make_porters(std::move(routes.hops), make_links, policy)),
      shut_windows_(porters_.front().links().size()),
      waves_(tree, make_links(LinkId::tree, WaveLinks::peers_of(tree))),
      endgame_(ledger, conveyor, tree) {}

Engine::~Engine() {
  part_with_connections();
  if (!is_running() || ledger_.is_halted()) return;
  const Cause cause = abandonment_cause(self_);
  if (!ledger_.withhold(cause)) ledger_.raise_alarm(cause);
}

void Engine::attach(detail::PushState& push, detail::PullState& pull) {
  push_ = &push;
  pull_ = &pull;
}

void Engine::set_packing(bool is_on) {
  for (Porter& porter : porters_) porter.set_packing(is_on);
}

void Engine::set_in_background(bool is_in_background) {
  for (const Porter& porter : porters_) {
    for (const auto& link : porter.links()) link->set_in_background(is_in_background);
  }
}

void Engine::begin(std::size_t item_bytes, Ending ending) {
  if (is_running()) {
    throw MisuseError("begin: the last epoch has not ended. Call advance() until it does");
  }
  ending_ = ending;
  pulled_by_tally_before_last_ = pulled_by_last_tally_ = tally().delivered;
  if (!std::exchange(opened_early_at_, std::nullopt)) open_links(item_bytes);
  endgame_.begin(++epoch_, {static_cast<std::uint32_t>(item_bytes), ending, revision_});
  set_phase(Phase::open);
}

void Engine::open_links(std::size_t item_bytes) {
  for (Porter& porter : porters_) porter.begin(epoch_ + 1, item_bytes);
  *push_ = {.turns = first_turns_.data(),
            .windows = shut_windows_.data(),
            .record_bytes = porters_.front().record_bytes()};
  allow_pushes(true);
}

void Engine::allow_pushes(bool are_allowed) {
  push_->targets = are_allowed ? static_cast<unsigned>(first_turns_.size()) : 0;
  push_->direct_targets = are_routes_direct_ ? push_->targets : 0;
}

void Engine::shut_windows() {
  porters_.front().take_windows_back();
  push_->windows = shut_windows_.data();
}

void Engine::pass_on(std::size_t item_bytes, Time now) {
  shut_windows();
  porters_.back().release_arrivals(*pull_);
  if (!is_running() && !opened_early_at_) {
    open_links(item_bytes);
    opened_early_at_ = passed_on();
  }
  deadline_ = never;
  move_items(now, /*is_caller_streaming=*/false);
  mend_links(now);
  // Until an item has come there may be no next epoch, and peers may let go of their links.
  if (opened_early_at_ == passed_on()) return;
  for (Porter& porter : porters_) {
    if (const auto faulty = porter.find_fault()) ledger_.raise_alarm(cause_of(*faulty, self_));
  }
}

Status Engine::advance(bool no_more_pushes, Time now) {
  if (phase_ == Phase::unused) throw MisuseError("advance: no epoch has begun. Call begin() first");
  if (!is_running()) return has_failed() ? Status::failed : Status::done;

  shut_windows();
  const bool has_left_some = pull_->next != pull_->end;
  porters_.back().release_arrivals(*pull_);
  const bool has_asked = std::exchange(has_asked_for_arrivals_, false);
  leaves_arrivals_ = has_left_some || (!has_asked && porters_.back().has_arrivals());
  note_closing(no_more_pushes);
  pulled_after_unpull_.reset();
  is_congested_ = std::exchange(refused_by_last_advance_, refused_) != refused_;
  if (std::exchange(is_waiting_elsewhere_, false)) is_congested_ = has_asked_for_room_ = true;
  deadline_ = never;

  if (ledger_.has_news()) {
    const Status ruling = ledger_.status(conveyor_, epoch_);
    if (ruling == Status::done) waves_.send(endgame_.accept_done());
    if (ruling != Status::working) return end_epoch(ruling);
    if (ledger_.is_halted()) {
      mend_links(now);
      return Status::working;
    }
  }
  if (may_have_items_to_move()) {
    is_streaming_ = is_caller_streaming(now);
    move_items(now, is_streaming_);
  }
  run_endgame(now);
  if (!endgame_.is_done()) mend_links(now);
  report_faults();
  return endgame_.is_done() ? end_epoch(Status::done) : Status::working;
}

void Engine::flush(Time now) {
  if (phase_ == Phase::unused) throw MisuseError("flush: no epoch has begun. Call begin() first");
  if (!is_running() || ledger_.is_halted()) return;
  pushed_by_last_flush_ = pushed_by_last_advance_ = porters_.front().taken();
  has_asked_for_room_ = is_streaming_ = false;
  streaming_until_ = {};
  empty_turns_left_ = 0;
  for (Porter& porter : porters_) porter.set_time(now);
  porters_.front().flush_now();
  // A route may lead from this process to itself, and then on.
  const std::size_t hops = may_have_items_to_move() ? porters_.size() : 1;
  for (std::size_t hop = 1; hop < hops; ++hop) {
    porters_[hop - 1].forward_now(porters_[hop], self_);
    porters_[hop - 1].serve();
    porters_[hop].flush_now();
  }
  porters_[hops - 1].serve();
}

bool Engine::admit_push(Rank target) {
  const auto job_size = static_cast<Rank>(first_turns_.size());
  if (target < 0 || target >= job_size) {
    throw MisuseError(concat("push: rank ", self_, " pushed to rank ", target,
                             ", but the job's ranks are 0 to ", job_size - 1));
  }
  if (has_failed()) return false;
  if (!is_running()) throw MisuseError("push: no epoch is running. Call begin() first");
  if (ending_ == Ending::when_closed) {
    throw MisuseError(concat("push: rank ", self_, " pushed after advance(true) had closed it"));
  }
  reopen();
  return true;
}

bool Engine::renew_window(std::size_t link) {
  Porter& porter = porters_.front();
  if (!porter.has_room(link)) {
    has_asked_for_room_ = true;
    if (porter.has_had_its_turn()) return false;
    if (ledger_.is_halted() || !porter.renew_window(link)) {
      ++refused_;
      return false;
    }
  }
  push_->windows = porter.windows();
  return true;
}

bool Engine::push_pair(detail::Turn turn, detail::WordPair item) {
  if (!renew_window(turn.link)) return false;
  porters_.front().write_pair(turn, item);
  return true;
}

bool Engine::next_arrivals() {
  if (opened_early_at_) return !ledger_.is_halted() && porters_.back().next_arrivals(*pull_);
  if (phase_ == Phase::unused) throw MisuseError("pull: no epoch has begun. Call begin() first");
  has_asked_for_arrivals_ = true;
  // A failed epoch leaves records in the links, and they must never come out in a later one.
  return is_running() && !ledger_.is_halted() && porters_.back().next_arrivals(*pull_);
}

void Engine::unpull() {
  if (porters_.back().pulled_from(*pull_) == 0 || has_unpulled()) {
    throw MisuseError("unpull: it must directly follow a pull that returned an item");
  }
  pull_->next -= pull_->record_bytes;
  pulled_after_unpull_ = pulled();
}

void Engine::give_notice(Revision revision) {
  if (!is_running() && !ledger_.is_halted()) waves_.send(endgame_.give_notice(revision));
}

bool Engine::look_ahead() {
  if (is_running() || ledger_.is_halted()) return false;
  bool has_begun = false;
  for (const WaveMessage& message : waves_.peek(epoch_)) {
    has_begun = endgame_.overhear(message, revision_) || has_begun;
  }
  return has_begun;
}

bool Engine::expects_more() const {
  if (ending_ == Ending::when_quiet && tally().delivered != pulled_by_tally_before_last_)
    return true;
  return std::ranges::any_of(porters_, &Porter::expects_more);
}

std::uint64_t Engine::activity() const {
  std::uint64_t count = porters_.front().taken() + porters_.back().pulled_from(*pull_) +
                        waves_.activity() + epochs_done_ + work_noted_;
  for (const Porter& porter : porters_) count += porter.activity();
  return count;
}

Statistics Engine::statistics() const {
  Statistics statistics{.epochs_done = epochs_done_,
                        .pushed = porters_.front().taken(),
                        .refused = refused_,
                        .pulled = pulled()};
  for (const Porter& porter : std::span{porters_}.subspan(1)) {
    statistics.forwarded += porter.taken();
  }
  const auto add = [&](const LinkTraffic& traffic) {
    statistics.frames_sent += traffic.frames_sent;
    statistics.wire_bytes += traffic.wire_bytes;
  };
  add(waves_.traffic());
  for (const Porter& porter : porters_) add(porter.traffic());
  return statistics;
}

std::vector<Link*> Engine::links() const {
  std::vector<Link*> links = waves_.links();
  for (const Porter& porter : porters_) {
    for (const auto& link : porter.links()) links.push_back(link.get());
  }
  return links;
}

Transit Engine::transit() const {
  Transit sum;
  for (const Porter& porter : porters_) {
    for (const auto& link : porter.links()) {
      const Transit transit = link->transit();
      sum = {sum.balance + transit.balance, sum.may_send || transit.may_send};
    }
  }
  return sum;
}

std::uint64_t Engine::pulled() const {
  return porters_.back().passed_on() + porters_.back().pulled_from(*pull_);
}

Tally Engine::tally() const {
  Tally sums{pushed(), pulled()};
  for (const Engine* const follower : followers_) {
    sums.pushed += follower->pushed();
    sums.delivered += follower->pulled();
  }
  return sums;
}

std::uint64_t Engine::passed_on() const {
  std::uint64_t count = 0;
  for (const Porter& porter : porters_) count += porter.passed_on();
  return count;
}

std::uint64_t Engine::carried() const {
  std::uint64_t count = 0;
  for (const Porter& porter : porters_) count += porter.taken();
  return count;
}

void Engine::set_phase(Phase phase) {
  phase_ = phase;
  allow_pushes(phase == Phase::open);
}

void Engine::note_closing(bool no_more_pushes) {
  if (no_more_pushes) {
    set_phase(Phase::closed);
    pulled_when_closed_ = tally().delivered;
  } else if (phase_ == Phase::closed && ending_ == Ending::when_quiet) {
    reopen();
  }
}

/// Only a delivery may wake a process that has come to rest, or two equal waves would prove
/// nothing. An item that was put back will do: it must be delivered before the process rests again.
void Engine::reopen() {
  if (tally().delivered == pulled_when_closed_ && !has_unpulled()) {
    throw MisuseError(concat("rank ", self_, " called advance(true), and then had more to push ",
                             "although it had pulled nothing since"));
  }
  set_phase(Phase::open);
}

/// A caller that has pushed, or tried to, since the last advance is taken to have more. One that
/// has had a turn without is not, unless that was only an instant beside the pushing before it.
/// The instant is counted in turns too, since one turn with sockets may outlast the whole lull.
bool Engine::is_caller_streaming(Time now) {
  constexpr std::uint64_t most_items = 20'000;
  constexpr int items_per_empty_turn = 32;
  const std::uint64_t pushed = porters_.front().taken();
  const bool has_pushed = std::exchange(pushed_by_last_advance_, pushed) != pushed;
  const bool has_tried = std::exchange(has_asked_for_room_, false) || has_pushed;
  if (phase_ == Phase::closed && ending_ == Ending::when_closed) return false;

  if (has_tried) {
    const auto items = static_cast<int>(std::min(pushed - pushed_by_last_flush_, most_items));
    streaming_until_ = now + policy_.lull_per_item * items;
    empty_turns_left_ = std::min(items / items_per_empty_turn, policy_.most_empty_turns);
  } else if (empty_turns_left_ > 0) {
    --empty_turns_left_;
  } else if (now >= streaming_until_) {
    return false;
  }
  // A turn without a refusal may be followed by one that does nothing, and that must not nap.
  if (!is_congested_) deadline_ = std::max(streaming_until_, now);
  return true;
}

/// Where deliveries can't push, a vote means that there is nothing left to move.
bool Engine::may_have_items_to_move() const {
  return !endgame_.has_voted() || ending_ == Ending::when_quiet;
}

void Engine::move_items(Time now, bool is_caller_streaming) {
  if (!is_caller_streaming) pushed_by_last_flush_ = pushed_by_last_advance_;
  for (Porter& porter : porters_) porter.set_time(now);
  deadline_ = std::min(deadline_, porters_.front().flush(is_caller_streaming));
  for (std::size_t hop = 1; hop < porters_.size(); ++hop) {
    Porter& earlier = porters_[hop - 1];
    earlier.forward_to(porters_[hop]);
    deadline_ = std::min({deadline_, earlier.serve(), porters_[hop].flush(earlier.expects_more())});
    if (const Time until = earlier.expects_more_until(); until > now) {
      deadline_ = std::min(deadline_, until);
    }
  }
  deadline_ = std::min(deadline_, porters_.back().serve());
}

void Engine::run_endgame(Time now) {
  waves_.feed(endgame_, epoch_);
  if (has_carried_items() || std::ranges::any_of(followers_, &Engine::has_carried_items)) {
    endgame_.note_items();
  }
  const auto is_at_rest = [&] {
    return phase_ == Phase::closed && std::ranges::none_of(porters_, &Porter::holds_items);
  };
  // Counts run on from epoch to epoch: each earlier one ended with its sums in balance.
  if (endgame_.wants_tally(now) && is_at_rest()) {
    pulled_by_tally_before_last_ = std::exchange(pulled_by_last_tally_, tally().delivered);
    Tally own = tally();
    if (update_sum_ != nullptr) own.update_sum = *update_sum_;
    waves_.send(endgame_.answer(own, now));
    if (endgame_.wants_tally(now)) deadline_ = now;
  }
  deadline_ = std::min(deadline_, endgame_.deadline(now));
}

/// While others may have let go in good order, only `done` is missing. If the epoch goes on after
/// all, whoever has something to send calls.
Engine::NeededLinks Engine::needed_links() const {
  using enum NeededLinks;
  if (is_running()) return endgame_.may_be_done_elsewhere() ? parent : all;
  return opened_early_at_ && opened_early_at_ != passed_on() ? all : none;
}

void Engine::mend_links(Time now) {
  if (ledger_.is_halted()) {
    if (std::exchange(needed_links_, NeededLinks::none) == NeededLinks::none) return;
    waves_.report_dead_links(now);
    for (const Porter& porter : porters_) {
      for (const auto& link : porter.links()) link->report_if_dead(now);
    }
    return;
  }
  if (const NeededLinks needed = needed_links(); std::exchange(needed_links_, needed) != needed) {
    waves_.set_needed(needed != NeededLinks::none, needed == NeededLinks::all);
    for (const Porter& porter : porters_) {
      if (!porter.has_gateway()) continue;
      for (const auto& link : porter.links()) link->set_needed(needed == NeededLinks::all);
    }
  }
  waves_.mend(now);
  for (Porter& porter : porters_) deadline_ = std::min(deadline_, porter.mend(now));
}

/// The tree's are never parted with. Their end is what tells a peer that this process has let go.
void Engine::part_with_connections() {
  for (const Porter& porter : porters_) {
    for (const auto& link : porter.links()) link->part_with_connection();
  }
}

void Engine::report_faults() {
  std::optional<FaultyLink> faulty = waves_.find_fault(endgame_.may_be_done_elsewhere());
  // After the vote no item is on its way, and peers that have heard `done` may let go of their
  // links.
  if (!endgame_.has_voted() && !faulty) {
    for (Porter& porter : porters_) faulty = faulty ? faulty : porter.find_fault();
    // They may after an early vote too. If a link has really lost an item, its sender reports it.
    if (faulty && endgame_.may_be_done_elsewhere() &&
        std::ranges::none_of(links(), has_bad_bytes)) {
      return;
    }
  }
  // A parent that has let go may have said with it that the epoch is done.
  if (!faulty || ledger_.progress_of(conveyor_).done >= epoch_) return;
  ledger_.note_broken_link(faulty->peer);
  ledger_.raise_alarm(cause_of(*faulty, self_));
}

Status Engine::end_epoch(Status outcome) {
  set_phase(outcome == Status::done ? Phase::done : Phase::failed);
  carried_before_epoch_ = carried();
  epochs_done_ += outcome == Status::done ? 1 : 0;
  deadline_ = never;
  return outcome;
}

}  // namespace relay
