// One process's end of a conveyor: the engine on real links, with a real clock and naps.
#pragma once

#include <memory>
#include <optional>

#include "conveyor/engine.hpp"
#include "conveyor/lookout.hpp"
#include "conveyor/probe.hpp"
#include "job/process.hpp"
#include "link/adapter.hpp"

namespace relay {

class Station final : private Waiter::Client {
 public:
  Station(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation,
          std::size_t max_item_bytes, const ConveyorOptions& options);
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station();

  Engine& engine() { return *engine_; }
  bool is_inherited() const { return process_->is_inherited(); }

  void begin(std::size_t item_bytes, Ending ending);
  Status advance(bool no_more_pushes);
  /// See Engine::look_ahead().
  bool look_ahead();

  /// See ConveyorBase.
  void note_caller(detail::CallerKind kind);
  bool may_skip_turn() const;
  void set_keeper(detail::Keeper keeper) { keeper_ = std::move(keeper); }

  // For the lookout.

  bool is_containers() const { return is_containers_; }
  Time advanced_at() const { return advanced_at_; }
  /// The two halves of tending, which do nothing to a plain conveyor.
  void pass_on(Time now);
  void set_aside(Time now, Relief relief);
  /// Of the time since the last call. A look at the network costs a system call for each link.
  Stance take_stance(bool looks_at_network);

  std::optional<Failure> failure() const;
  Statistics statistics() const;

 private:
  static constexpr std::size_t first_allowance_bytes = 8 << 20;

  std::uint64_t activity() const override { return engine_->activity(); }
  Time deadline() const override { return engine_->deadline(); }

  void connect(const ConveyorOptions& options);
  void poll_sockets(Time now);

  std::shared_ptr<Process> process_;
  std::shared_ptr<Generation> generation_;
  std::size_t max_item_bytes_;
  Duration max_nap_{};
  ConveyorId id_ = 0;
  bool is_containers_;
  detail::Keeper keeper_;
  /// How much the keeper may set aside in this phase, and since when that has not been enough.
  std::size_t allowance_bytes_ = first_allowance_bytes;
  std::optional<Time> at_allowance_since_;
  /// Null unless some of the engine's links need it.
  std::unique_ptr<Adapter> adapter_;
  std::optional<Engine> engine_;
  std::optional<Probe> probe_;
  std::vector<Link*> network_links_;
  bool has_sockets_ = false;
  /// An epoch has begun, and advance() has not returned `done`.
  bool is_unfinished_ = false;

  Time advanced_at_{};
  /// The last advance() in which anything moved, or that followed begin().
  Time moved_at_{};
  std::optional<std::uint64_t> activity_when_advanced_;
  Stance stance_;

  Time next_examination_{};
  /// Those that the engine does not keep.
  Statistics own_statistics_;
};

}  // namespace relay
