// Samples one conveyor for the logbook. Between samples it costs advance() two comparisons,
// unless a history is kept.
//
// Counts are exact. A queue that a sample finds full is taken to have been so since the last one,
// as a profiler would have it.
#pragma once

#include <vector>

#include "conveyor/engine.hpp"
#include "roster/shared_roster.hpp"
#include "stats/logbook.hpp"

namespace relay {

class Probe final : private insight::IdleMeter::Source {
 public:
  /// One call of advance().
  struct Call {
    Time now;
    Status status = Status::working;
    bool is_closed = false;
    /// The caller has closed, or a push has been refused since the last call.
    bool is_held_up = false;
  };

  /// The conveyor shows as connecting until attach().
  Probe(insight::Logbook& logbook, const SharedRoster& roster, ConveyorId conveyor,
        Duration max_nap, int crowding);
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;
  ~Probe();

  /// The engine must outlive the probe.
  void attach(Engine& engine);
  void begin(Time now);
  void observe(const Call& call) {
    if (logbook_.keeps_history() && call.status == Status::working) {
      logbook_.idle_meter().count(*this, call.is_held_up, call.now);
    }
    if (call.now >= next_sample_ || call.status != Status::working) look(call);
  }

 private:
  std::uint64_t activity() const override { return engine_->activity(); }

  void look(const Call& call);
  void sample(const Call& call);
  /// For an epoch that may see no further advance().
  void catch_up() noexcept;
  void record(Time until, insight::Idleness idleness);

  insight::Logbook& logbook_;
  insight::Logbook::Page& page_;
  const SharedRoster& roster_;
  Duration sample_interval_;
  /// No nap explains a gap between two samples that is longer than this.
  Duration absence_;
  Engine* engine_ = nullptr;

  Epoch epoch_ = 0;
  bool is_running_ = false;
  Time begun_{};
  /// The last sample or the beginning of the epoch, whichever is later.
  Time since_{};
  Time next_sample_{};
  insight::Counts recorded_;
  std::vector<insight::LinkSample> links_;
};

}  // namespace relay
