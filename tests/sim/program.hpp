// What a process's application does in one generation: the scenario's workload, epoch by epoch, in
// the loop that a user would write. It dawdles at random, but never for good.
#pragma once

#include <list>
#include <vector>

#include "lane.hpp"

namespace relay::sim {

class Program {
 public:
  explicit Program(const Post& post);

  /// Those that it has links to.
  std::vector<Rank> peers() const;
  bool is_connected() const;

  /// Once round the loop. Returns `working` until the last epoch is done or any has failed.
  Status step();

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
