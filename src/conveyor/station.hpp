// One process's end of a conveyor: the engine on real links, with a real clock and naps.
#pragma once

#include <memory>
#include <optional>

#include "conveyor/allowance.hpp"
#include "conveyor/engine.hpp"
#include "conveyor/lookout.hpp"
#include "conveyor/probe.hpp"
#include "job/process.hpp"
#include "link/adapter.hpp"

namespace relay {

class Station final : private Waiter::Client {
 public:
  /// As it was asked for. The label, which the links have checked, stands for a container's types.
  struct Kind {
    /// Leaves out the options that may differ between processes.
    static Kind of(std::size_t max_item_bytes, ConveyorOptions options) {
      options.max_nap.reset();
      options.packing.reset();
      return {max_item_bytes, options};
    }

    std::size_t max_item_bytes = 0;
    ConveyorOptions options;

    bool operator==(const Kind&) const = default;
  };

  Station(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation,
          std::size_t max_item_bytes, const ConveyorOptions& options,
          detail::ConveyorClient* client);
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station();

  Engine& engine() { return *engine_; }
  bool is_inherited() const { return process_->is_inherited(); }

  void begin(std::size_t item_bytes, Ending ending);
  Status advance(bool no_more_pushes);
  /// See Engine::look_ahead().
  bool look_ahead();

  /// See ConveyorBase and ConveyorClient.
  void note_caller(detail::CallerKind kind);
  bool may_skip_turn() const;
  bool is_standstill_a_circle(std::optional<double> free_share);

  // For spare_stations.hpp.

  const Kind& kind() const { return kind_; }
  ConveyorId id() const { return id_; }
  detail::ConveyorClient* client() const { return client_; }
  bool is_unfinished() const { return is_unfinished_; }
  /// Until take_up(), it is like a plain conveyor between epochs. `revision` is its family's.
  void lay_up(const Revision& revision);
  /// Its statistics start again from zero.
  void take_up(detail::ConveyorClient& client, const ConveyorOptions& options);

  // For the lookout.

  bool is_containers() const { return client_ != nullptr; }
  bool is_laid_up() const { return family_revision_ != nullptr; }
  Time advanced_at() const { return advanced_at_; }
  /// The two halves of tending, which do nothing to a plain conveyor.
  void pass_on(Time now);
  void set_aside(Time now, Relief relief);
  /// See Engine::mend_links().
  void mend_links(Time now);
  /// Of the time since the last call. A look at the network costs a system call for each link.
  Stance take_stance(bool looks_at_network);
  void add_to(QueueSurvey& survey);

  std::optional<Failure> failure() const;
  Statistics statistics() const;

 private:
  std::uint64_t activity() const override { return engine_->activity(); }
  Time deadline() const override { return engine_->deadline(); }

  void connect(const ConveyorOptions& options);
  /// Those that are not in its Kind.
  void adopt_own_options(const ConveyorOptions& options);
  void poll_sockets(Time now);
  void take_terms();
  void take_notes();

  std::shared_ptr<Process> process_;
  std::shared_ptr<Generation> generation_;
  std::size_t max_item_bytes_;
  Kind kind_;
  Duration max_nap_{};
  ConveyorId id_ = 0;
  /// Null for a plain conveyor.
  detail::ConveyorClient* client_;
  /// Set while it is laid up.
  const Revision* family_revision_ = nullptr;
  Allowance allowance_;
  /// Null unless some of the engine's links need it.
  std::unique_ptr<Adapter> adapter_;
  std::optional<Engine> engine_;
  std::optional<Probe> probe_;
  bool has_sockets_ = false;
  Duration examination_interval_{};
  /// An epoch has begun, and advance() has not returned `done`.
  bool is_unfinished_ = false;

  Time advanced_at_{};
  /// The last advance() in which anything moved, or that followed begin().
  Time moved_at_{};
  std::optional<std::uint64_t> activity_when_advanced_;
  Stance stance_;

  /// Those that the engine does not keep.
  Statistics own_statistics_;
  /// The engine's, as of take_up().
  Statistics earlier_counts_;
};

/// A forked child's copy is left as it is. Its links lie in memory that the parent still uses, and
/// its locks may be held by a thread that the child lacks.
inline void abandon_if_inherited(std::unique_ptr<Station>& station) {
  if (station && station->is_inherited()) static_cast<void>(station.release());
}

}  // namespace relay
