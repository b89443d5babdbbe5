// One process's end of a conveyor: the engine on real links, with a real clock and naps.
#pragma once

#include <memory>
#include <optional>

#include "conveyor/engine.hpp"
#include "conveyor/probe.hpp"
#include "job/process.hpp"
#include "link/adapter.hpp"

namespace relay {

class Station final : private Waiter::Client {
 public:
  Station(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation,
          std::size_t max_item_bytes, const ConveyorOptions& options,
          const std::function<void()>& while_connecting);
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station();

  Engine& engine() { return *engine_; }
  bool is_inherited() const { return process_->is_inherited(); }

  void begin(std::size_t item_bytes, Ending ending);
  Status advance(bool no_more_pushes);
  /// See Engine::look_ahead().
  bool look_ahead();

  std::optional<Failure> failure() const;
  Statistics statistics() const;

 private:
  std::uint64_t activity() const override { return engine_->activity(); }
  Time deadline() const override { return engine_->deadline(); }

  void connect(const ConveyorOptions& options, const std::function<void()>& meanwhile);

  std::shared_ptr<Process> process_;
  std::shared_ptr<Generation> generation_;
  std::size_t max_item_bytes_;
  Duration max_nap_{};
  /// Null unless some of the engine's links need it.
  std::unique_ptr<Adapter> adapter_;
  std::optional<Engine> engine_;
  std::optional<Probe> probe_;
  bool has_sockets_ = false;
  /// An epoch has begun, and advance() has not returned `done`.
  bool is_unfinished_ = false;

  Time next_examination_{};
  /// Those that the engine does not keep.
  Statistics own_statistics_;
};

}  // namespace relay
