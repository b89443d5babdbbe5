#include "conveyor/station.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "conveyor/survey.hpp"
#include "conveyor/wiring.hpp"
#include "os/log.hpp"
#include "os/text.hpp"
#include "plan/wish.hpp"

namespace relay {
namespace {

constexpr std::chrono::microseconds default_max_nap = 250ms;
/// A longer one might overflow the clock.
constexpr std::chrono::microseconds longest_max_nap = 24h;

Duration max_nap_of(const ConveyorOptions& options) {
  return std::min(options.max_nap.value_or(default_max_nap), longest_max_nap);
}

/// Once for each new peak, since a program may make conveyors without end.
void warn_if_passed(std::optional<std::size_t> given_bytes, std::size_t needed_bytes, Rank self) {
  static std::atomic<std::size_t> peak_bytes = 0;
  if (!given_bytes || needed_bytes <= std::max(*given_bytes, peak_bytes.load())) return;
  peak_bytes = needed_bytes;
  os::log(os::LogLevel::warn, "a conveyor of rank ", self, " takes ", needed_bytes,
          " bytes, since uneven nodes or small packets need more than its memory bound of ",
          *given_bytes);
}

}  // namespace

Station::Station(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation,
                 std::size_t max_item_bytes, const ConveyorOptions& options,
                 detail::ConveyorClient* client)
    : process_(std::move(process)),
      generation_(std::move(generation)),
      max_item_bytes_(max_item_bytes),
      kind_(Kind::of(max_item_bytes, options)),
      client_(client) {
  if (max_item_bytes == 0) throw MisuseError("a conveyor's items must have at least one byte");
  if (!generation_->lookout) {
    generation_->lookout = std::make_shared<Lookout>(*generation_);
    generation_->part_with_connections = [&generation = *generation_] {
      const detail::ThreadGuard::Entry entry{generation.thread_guard};
      if (!entry) return;
      for (Station* const station : generation.stations) station->engine().part_with_connections();
    };
  }
  connect(with_environment(options));
  generation_->stations.push_back(this);
  process_->waiter().add(*this);
  if (is_containers()) take_up(*client, options);
}

Station::~Station() {
  if (is_containers()) generation_->lookout->count_containers(-1);
  process_->waiter().remove(*this);
  std::erase(generation_->stations, this);
  for (Station* const other : generation_->stations) other->engine().dismiss(*engine_);
}

void Station::lay_up(const Revision& revision) {
  client_ = nullptr;
  family_revision_ = &revision;
  generation_->lookout->count_containers(-1);
}

void Station::take_up(detail::ConveyorClient& client, const ConveyorOptions& options) {
  adopt_own_options(with_environment(options));
  client_ = &client;
  client.station_ = this;
  if (std::exchange(family_revision_, nullptr) != nullptr) earlier_counts_ = engine_->statistics();
  own_statistics_.naps = 0;
  generation_->lookout->count_containers(1);
}

void Station::adopt_own_options(const ConveyorOptions& options) {
  max_nap_ = max_nap_of(options);
  engine_->set_packing(options.packing.value_or(true));
}

void Station::connect(const ConveyorOptions& options) {
  Generation& generation = *generation_;
  // Newcomers must choose alike, and they do not know what shapes the job has had.
  const bool may_squeeze = generation.roster.generation > 0 && !BoundIsAWish::holds();
  const Occasion occasion = may_squeeze ? Occasion::regroup : Occasion::launch;
  const Plan plan{generation.shape, max_item_bytes_, options, occasion};
  own_statistics_ = {.hops = plan.hops(),
                     .neighbours = plan.neighbours_of(generation.self),
                     .memory_bound_bytes = plan.memory_bytes_of(generation.self)};

  // From here on the others count on this process, so they must hear if it can't go on.
  const ConveyorId conveyor = generation.ledger.add_conveyor();
  id_ = conveyor;
  generation.lookout->note_made(conveyor);
  const auto meanwhile = [&] {
    return generation.lookout->while_connecting(Clock::now(), is_containers());
  };
  try {
    probe_.emplace(process_->logbook(), generation.roster, conveyor, max_nap_of(options),
                   process_->waiter().crowding());
    Routes routes = plan.routes_of(generation.self);
    const TreePosition tree = tree_position(generation.shape, generation.self);
    Wiring wiring{*process_, generation, conveyor, plan, routes, tree, adapter_, meanwhile};
    engine_.emplace(generation.ledger, conveyor, generation.self, std::move(routes), tree,
                    std::bind_front(&Wiring::make_links, &wiring), wiring.flush_policy());
    adopt_own_options(options);
    probe_->attach(*engine_);
    has_sockets_ = wiring.has_sockets();
    examination_interval_ = wiring.examination_interval();
    own_statistics_.memory_bound_bytes += wiring.unplanned_bytes();
    if (!BoundIsAWish::holds() && wiring.packet_bytes() < GatewaySizes::usual_packet_bytes &&
        own_statistics_.memory_bound_bytes > plan.bound_bytes()) {
      refuse_small_packets(plan, generation.shape, max_item_bytes_, options, generation.self,
                           wiring.packet_bytes());
    }
    if (!BoundIsAWish::holds())
      warn_if_passed(options.memory_bytes, own_statistics_.memory_bound_bytes, generation.self);
  } catch (const std::exception& error) {
    process_->abort_for(generation, error);
    throw;
  }
}

void Station::begin(std::size_t item_bytes, Ending ending) {
  if (item_bytes == 0 || item_bytes > max_item_bytes_) {
    throw MisuseError(concat("begin: items of ", item_bytes,
                             " bytes, but this conveyor was made for ", "1 to ", max_item_bytes_));
  }
  if (is_containers()) take_terms();
  engine_->begin(item_bytes, ending);
  activity_when_advanced_.reset();
  moved_at_ = advanced_at_;
  if (!std::exchange(is_unfinished_, true)) process_->count_unfinished(*generation_, 1);
  probe_->begin(Clock::now());
}

void Station::take_terms() {
  const auto terms = client_->terms();
  engine_->set_revision(terms.revision);
  engine_->set_update_sum(terms.update_sum);
  if (terms.gives_notice) engine_->give_notice(terms.revision);
  std::vector<const Engine*> followers;
  for (const auto* const follower : terms.followers) {
    followers.push_back(&follower->station_->engine());
  }
  engine_->lead(std::move(followers));
}

void Station::take_notes() {
  const auto notes = std::exchange(client_->notes_, {});
  if (notes.has_worked) engine_->note_work();
  if (notes.waits_elsewhere) engine_->note_wait_elsewhere();
  stance_.is_closed = notes.wants_to_close;
  if (notes.caller) note_caller(*notes.caller);
}

void Station::poll_sockets(Time now) {
  Waiter& waiter = process_->waiter();
  if (has_sockets_) {
    waiter.poll_for_turn(now);
    if (adapter_ && adapter_->poll()) waiter.disarm();
  }
}

void Station::mend_links(Time now) {
  if (!has_sockets_) return;
  poll_sockets(now);
  engine_->mend_links(now);
}

Status Station::advance(bool no_more_pushes) {
  const Time now = Clock::now();
  Waiter& waiter = process_->waiter();
  poll_sockets(now);
  if (is_containers()) take_notes();

  const Status status = engine_->advance(no_more_pushes, now);
  if (status != Status::working) {
    probe_->observe({now, status, no_more_pushes});
    if (status == Status::done && std::exchange(is_unfinished_, false)) {
      process_->count_unfinished(*generation_, -1);
      allowance_ = {};
    }
    if (status == Status::failed) {
      generation_->has_told_failure = true;
      process_->note_failure(*generation_);
    }
    return status;
  }

  if (adapter_ && waiter.is_armed() && !adapter_->arm()) waiter.disarm();
  const bool is_ending = no_more_pushes && !engine_->expects_more();
  const bool is_held_up = no_more_pushes || engine_->is_congested();
  advanced_at_ = now;
  const std::uint64_t activity = engine_->activity();
  if (std::exchange(activity_when_advanced_, activity) != activity) moved_at_ = now;
  stance_.is_advanced = true;
  stance_.is_awaited = stance_.is_awaited || is_held_up;
  stance_.is_closed = no_more_pushes || (is_containers() && stance_.is_closed);
  Lookout& lookout = *generation_->lookout;
  Duration max_nap = std::min(max_nap_, lookout.longest_nap(now));
  // Nothing wakes a process whose connection has fallen silent.
  if (has_sockets_) max_nap = std::min(max_nap, examination_interval_);
  if (!is_containers()) {
    using enum Lookout::Manner;
    const auto manner = engine_->has_voted() ? has_voted : is_held_up ? held_up : free_to_push;
    max_nap = std::min(max_nap, lookout.tend_in_epoch(now, manner));
  }
  lookout.note_advance(now, max_nap_);
  const Waiter::Call call{now, is_ending, is_held_up, engine_->leaves_arrivals(), max_nap};
  if (waiter.rest(*this, call)) ++own_statistics_.naps;
  // A sample must end where the count of idleness does, or the difference would pass for work.
  probe_->observe({waiter.last_return(), status, no_more_pushes, is_held_up});
  return Status::working;
}

/// An arrival is delayed by at most an eighth of the quiet before it. A nap must follow a look at
/// every conveyor. See journal/209-idle-containers.md.
bool Station::may_skip_turn() const {
  constexpr Duration longest_skip = 1ms;
  const Waiter& waiter = process_->waiter();
  const Time due = advanced_at_ + std::min((advanced_at_ - moved_at_) / 8, longest_skip);
  return !client_->notes_.has_worked && !waiter.is_armed() &&
         waiter.last_return() < std::min(due, engine_->deadline());
}

bool Station::is_standstill_a_circle(std::optional<double> free_share) {
  const Time now = Clock::now();
  auto& standstill = client_->standstill_;
  // A target that is only busy may have to serve every other process first.
  if (!standstill) standstill = {.trace_at = now + 2ms + generation_->roster.size() * 200us};
  if (now < standstill->trace_at) {
    generation_->lookout->wake_by(standstill->trace_at);
    return false;
  }
  if (!standstill->is_circle) {
    standstill->is_circle = std::make_shared<std::atomic<bool>>(false);
    generation_->wait_board.post_standstill({id_, standstill->is_circle, free_share});
  }
  return *standstill->is_circle;
}

void Station::add_to(QueueSurvey& survey) {
  const bool is_lifted = generation_->wait_board.take_lift(id_);
  if (!is_containers() || !is_unfinished_) return;
  if (is_lifted) client_->lift_precaution();
  const auto obstacles = client_->obstacles();
  ContainerWaits waits{.target = obstacles.target,
                       .needs_consent = obstacles.needs_consent,
                       .is_precaution = obstacles.is_precaution,
                       .is_advanced = Clock::now() < advanced_at_ + 1s};
  if (obstacles.of_handler != nullptr) waits.handler_awaits = obstacles.of_handler->station_->id();
  survey_queues(*engine_, {generation_->self, id_}, waits, survey);
}

bool Station::look_ahead() {
  if (has_sockets_) process_->waiter().poll();
  if (is_containers()) engine_->set_revision(client_->terms().revision);
  // Whoever has taken it up has made one more container than this process has so far.
  if (is_laid_up()) engine_->set_revision(*family_revision_ + 1);
  return engine_->look_ahead();
}

void Station::note_caller(detail::CallerKind kind) {
  stance_.is_awaited = true;
  generation_->lookout->note_caller(kind);
}

void Station::pass_on(Time now) {
  if (!is_containers() || client_->is_in_handler()) return;
  poll_sockets(now);
  engine_->pass_on(max_item_bytes_, now);
  Waiter& waiter = process_->waiter();
  if (adapter_ && waiter.is_armed() && !adapter_->arm()) waiter.disarm();
}

void Station::set_aside(Time now, Relief relief) {
  if (!is_containers() || client_->is_in_handler()) return;
  allowance_.grow(now, relief);
  const detail::Room room = client_->keep_up(allowance_.bytes());
  stance_.is_tended = room == detail::Room::left;
  stance_.is_at_allowance = room == detail::Room::not_within_the_allowance;
  allowance_.set_used_up(stance_.is_at_allowance, now,
                         std::chrono::system_clock::now().time_since_epoch());
}

Stance Station::take_stance(bool looks_at_network) {
  Stance stance = std::exchange(stance_, {});
  stance.conveyor = id_;
  stance.epochs_done = engine_->epochs_done();
  stance.is_containers = is_containers();
  stance.is_unfinished = is_unfinished_;
  // A call that waits for several conveyors goes on advancing those whose epochs have ended.
  stance.is_awaited = stance.is_awaited && is_unfinished_;
  stance.has_voted = engine_->awaits_outcome();
  const Statistics counts = engine_->statistics();
  stance.pushed = counts.pushed;
  stance.pulled = counts.pulled;
  if (looks_at_network) {
    // UCX shows what has arrived only once it has been polled.
    if (adapter_ && adapter_->poll()) process_->waiter().disarm();
    const Transit transit = engine_->transit();
    const bool is_served = stance.is_advanced || is_containers();
    if (!(is_served && transit.may_send)) stance.network_balance = transit.balance;
  }
  return stance;
}

std::optional<Failure> Station::failure() const {
  if (!engine_->has_failed()) return std::nullopt;
  return explain(generation_->ledger.verdict().value(), generation_->roster);
}

Statistics Station::statistics() const {
  Statistics statistics = engine_->statistics();
  for (const auto count :
       {&Statistics::epochs_done, &Statistics::pushed, &Statistics::refused, &Statistics::pulled,
        &Statistics::forwarded, &Statistics::frames_sent, &Statistics::wire_bytes}) {
    statistics.*count -= earlier_counts_.*count;
  }
  statistics.naps = own_statistics_.naps;
  statistics.hops = own_statistics_.hops;
  statistics.neighbours = own_statistics_.neighbours;
  statistics.memory_bound_bytes = own_statistics_.memory_bound_bytes;
  return statistics;
}

}  // namespace relay
