// What a process's application does in one generation: the scenario's workload, epoch by epoch, in
// the loop that a user would write. It dawdles at random, but never for good.
#pragma once

#include <list>
#include <vector>

#include "lane.hpp"

namespace relay::sim {

class Program final : public Application {
 public:
  explicit Program(const Post& post);

  bool is_connected() const override;
  Status step() override;

 private:
  struct Flow {
    explicit Flow(const Post& post) : lane(post) {}

    Lane lane;
    /// The targets of the items still to push, the next one last.
    std::vector<Rank> outbox;
    bool has_put_back = false;
  };

  void begin_epoch();
  Rank draw_target();
  bool may_close(const Flow& flow) const;
  bool may_pull(const Flow& flow) const;
  void push_some(Flow& flow);
  void pull_some(Flow& flow);
  /// Returns false if the item must be put back for now.
  bool react(Flow& flow, Rank sender);
  bool dawdles();
  std::uint64_t activity() const;

  Post post_;
  const Scenario& scenario_;
  /// One for each conveyor.
  std::list<Flow> flows_;
  int epochs_begun_ = 0;
  int cascade_budget_ = 0;
  int idle_steps_ = 0;
};

}  // namespace relay::sim
