#include "conveyor/probe.hpp"

#include <algorithm>
#include <new>
#include <utility>

namespace relay {
namespace {

using insight::Phase;

constexpr Duration shortest_interval = 10ms;
/// On top of the longest nap, for a crowded core.
constexpr Duration scheduling_allowance = 250ms;
/// An epoch that is shorter would feel a sample at its end, and gets one only for the history.
constexpr Duration short_epoch = 1ms;

/// The processes of a core share one budget for samples, each of which meets cold caches.
Duration interval_for(int crowding) {
  return std::clamp<Duration>(crowding * 4ms, shortest_interval, 250ms);
}

}  // namespace

Probe::Probe(insight::Logbook& logbook, const SharedRoster& roster, ConveyorId conveyor,
             Duration max_nap, int crowding)
    : logbook_(logbook),
      page_(logbook.open_page(roster.generation, conveyor, [this] { catch_up(); })),
      roster_(roster),
      sample_interval_(logbook.keeps_history() ? shortest_interval : interval_for(crowding)),
      absence_(max_nap + scheduling_allowance + sample_interval_ - shortest_interval) {}

Probe::~Probe() {
  catch_up();
  logbook_.idle_meter().remove(*this);
  logbook_.close_page(page_);
}

void Probe::attach(Engine& engine) {
  engine_ = &engine;
  logbook_.idle_meter().add(*this);
  int hop = 0;
  for (const Porter& porter : engine.porters()) {
    for (const Rank peer : porter.peers()) {
      links_.push_back({hop, peer, roster_.members[peer].launch_rank});
    }
    ++hop;
  }
  page_.set_position(0, Phase::unused);
}

void Probe::begin(Time now) {
  is_running_ = true;
  since_ = now;
  begun_ = now;
  page_.set_position(++epoch_, Phase::open);
}

void Probe::look(const Call& call) {
  if (!is_running_) return;
  is_running_ = call.status == Status::working;
  if (call.now >= next_sample_ || call.now >= begun_ + short_epoch || logbook_.keeps_history()) {
    sample(call);
  } else {
    page_.set_unsampled(engine_->pushed() - recorded_.pushed,
                        engine_->pulled() - recorded_.delivered);
  }
  const Phase running = call.is_closed ? Phase::closed : Phase::open;
  const Phase ended = call.status == Status::done ? Phase::done : Phase::failed;
  page_.set_position(epoch_, is_running_ ? running : ended);
}

void Probe::sample(const Call& call) {
  record(call.now, logbook_.idle_meter().take());
  next_sample_ = call.now + sample_interval_;
}

void Probe::catch_up() noexcept {
  if (!logbook_.keeps_history() || epoch_ == 0) return;
  if (engine_->pushed() == recorded_.pushed && engine_->pulled() == recorded_.delivered) return;
  try {
    // Nobody knows how the time since the last sample was spent, so this one covers none.
    record(since_, {});
  } catch (const std::bad_alloc&) {
    // The statistics are not worth the process.
  }
}

void Probe::record(Time until, insight::Idleness idleness) {
  auto link = links_.begin();
  for (Porter& porter : engine_->porters()) {
    for (LinkLoad& load : porter.loads()) {
      link->bytes = std::exchange(load.sent_bytes, 0);
      link->is_full = std::exchange(load.is_full, false);
      ++link;
    }
  }
  const Statistics statistics = engine_->statistics();
  // An unpull() may follow catch_up().
  const insight::Counts counts{statistics.pushed, std::max(statistics.pulled, recorded_.delivered),
                               statistics.wire_bytes};
  logbook_.record(page_, {.from = since_,
                          .to = until,
                          .was_away = until - since_ > absence_,
                          .idleness = idleness,
                          .counts = counts - recorded_,
                          .links = links_});
  recorded_ = counts;
  since_ = until;
}

}  // namespace relay
