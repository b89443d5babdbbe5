#include "relay/conveyor_base.hpp"

#include <new>
#include <utility>

#include "api/two_threads.hpp"
#include "conveyor/spare_stations.hpp"
#include "conveyor/station.hpp"

namespace relay {
namespace {

Station& usable(const std::unique_ptr<Station>& station) {
  if (!station) throw MisuseError("this conveyor has been moved from");
  return *station;
}

/// For the calls that have no way to say "not now".
void require(const detail::ThreadGuard::Entry& entry, const Job& job) {
  if (!entry) throw MisuseError(two_threads_message(job));
}

}  // namespace

ConveyorBase::Entry::Entry(detail::ThreadGuard::Gate& gate)
    : detail::ThreadGuard::Entry(gate.guard()) {
  if (*this) gate.set_open(true);
}

ConveyorBase::Entry::~Entry() = default;

ConveyorBase::ConveyorBase(const Job& job, std::size_t max_item_bytes,
                           const ConveyorOptions& options, detail::ConveyorClient* client)
    : job_(job) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  require(entry, job_);
  SpareStations* const spares = SpareStations::of(client);
  if (spares != nullptr)
    station_ = spares->take(Station::Kind::of(max_item_bytes, options), push_, pull_);
  if (station_) {
    station_->take_up(*client, options);
  } else {
    station_ =
        std::make_unique<Station>(job.process_, job.generation_, max_item_bytes, options, client);
  }
  station_->engine().attach(push_, pull_);
}

ConveyorBase::ConveyorBase(ConveyorBase&& other) noexcept
    : job_(other.job_), gate_(std::move(other.gate_)) {
  take_station_of(other);
}

ConveyorBase& ConveyorBase::operator=(ConveyorBase&& other) noexcept {
  take_station_of(other);
  gate_ = std::move(other.gate_);
  job_ = other.job_;
  return *this;
}

void ConveyorBase::take_station_of(ConveyorBase& other) noexcept {
  // First, since the old station takes its last counts from the cursors.
  abandon_if_inherited(station_);
  station_ = std::move(other.station_);
  push_ = std::exchange(other.push_, {});
  pull_ = std::exchange(other.pull_, {});
  batch_end_ = other.batch_end_;
  was_peek_empty_ = other.was_peek_empty_;
  if (station_) station_->engine().attach(push_, pull_);
}

ConveyorBase::~ConveyorBase() {
  abandon_if_inherited(station_);
  try {
    SpareStations* const spares = station_ ? SpareStations::of(station_->client()) : nullptr;
    if (spares != nullptr) spares->offer(std::move(station_), push_, pull_);
  } catch (const std::bad_alloc& error) {
    // The others count on this process to have kept it.
    job_.process_->abort_for(*job_.generation_, error);
  }
}

Status ConveyorBase::advance(bool no_more_pushes) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  require(entry, job_);
  if (gate_.guard().has_refused() && !job_.generation_->ledger.is_halted()) {
    job_.abort(two_threads_message(job_), Reason::misuse);
  }
  was_peek_empty_ = false;
  return usable(station_).advance(no_more_pushes);
}

void ConveyorBase::flush() {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  require(entry, job_);
  usable(station_).engine().flush(Clock::now());
}

void ConveyorBase::unpull() {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  require(entry, job_);
  if (batch_end_ != nullptr && batch_end_ == pull_.next) {
    throw MisuseError("unpull: it can't follow a pull of many items");
  }
  usable(station_).engine().unpull();
}

std::optional<Failure> ConveyorBase::failure() const {
  return usable(station_).failure();
}

Statistics ConveyorBase::statistics() const {
  return usable(station_).statistics();
}

void ConveyorBase::begin_epoch(std::size_t item_bytes, Ending ending) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  require(entry, job_);
  usable(station_).begin(item_bytes, ending);
}

bool detail::ConveyorClient::may_skip_turn() const {
  return station_->may_skip_turn();
}

bool detail::ConveyorClient::is_standstill_a_circle(std::optional<double> free_share) {
  return station_->is_standstill_a_circle(free_share);
}

void ConveyorBase::note_caller(detail::CallerKind kind) {
  usable(station_).note_caller(kind);
}

void ConveyorBase::set_in_background(bool is_in_background) {
  usable(station_).engine().set_in_background(is_in_background);
}

detail::ThreadGuard& ConveyorBase::thread_guard_of(const Job& job) {
  return job.generation_->thread_guard;
}

void ConveyorBase::replay(const std::byte* record, std::size_t item_bytes, Rank from,
                          const std::function<void()>& pull_it) {
  // The engine goes on seeing its own state, since a handler may ask for statistics.
  detail::PullState own = std::exchange(
      pull_,
      {.next = record, .end = record + item_bytes, .senders = &from, .record_bytes = item_bytes});
  const auto set_replaying = [&](bool is_replaying) {
    is_replaying_ = is_replaying;
    was_peek_empty_ = false;
    if (!is_replaying) pull_ = own;
    station_->engine().attach(push_, is_replaying ? own : pull_);
  };
  set_replaying(true);
  try {
    pull_it();
  } catch (...) {
    set_replaying(false);
    throw;
  }
  set_replaying(false);
}

bool ConveyorBase::admit_push(Rank target) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  return entry && usable(station_).engine().admit_push(target);
}

bool ConveyorBase::renew_window(std::size_t link) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  return entry && station_->engine().renew_window(link);
}

bool ConveyorBase::push_pair(std::uint16_t link, detail::Tag tag, detail::WordPair item) {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  return entry && station_->engine().push_pair({link, tag}, item);
}

bool ConveyorBase::next_arrivals() {
  const detail::ThreadGuard::Entry entry{gate_.guard()};
  if (!entry) return false;
  was_peek_empty_ = false;
  batch_end_ = nullptr;
  return !is_replaying_ && usable(station_).engine().next_arrivals();
}

}  // namespace relay
