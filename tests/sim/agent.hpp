// One simulated agent from start to end: the real AgentCore, and the little that src/agent does
// around it. It is its processes' launcher too.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "fake_network.hpp"
#include "membership/agent_core.hpp"
#include "population.hpp"
#include "wiretap.hpp"

namespace relay::sim {

class Agent {
 public:
  Agent(Population& population, int id, int host, std::uint16_t port);

  AgentBody& body() { return body_; }
  AgentAddress address() const { return network_.address(); }
  /// All that it has ever had.
  const std::vector<Process*>& processes() const { return processes_; }
  /// The latest that it knows of, or null.
  const Cohort* cohort() const { return cohort_; }

  // Each of these takes effect at the agent's next step.

  void connect_to(std::shared_ptr<const AgentList> agents, std::function<void()> on_connected);
  void start(const Roster& roster);
  void enrol(Process& process, bool is_applicant);
  void hear(const Process& process, FromProcess message);
  void note_exit(Process& process);
  void give_notice();
  /// Without waiting until it is no longer needed.
  void leave();

  void kill(bool has_lost_power);
  /// Closes all that it has open, as its kernel does at its end.
  void let_go(FakeNetwork::Parting parting);

 private:
  void post(std::function<void()> errand);
  void step();
  void follow_roster();
  void keep_record();
  void pass_on(std::vector<AgentCore::Notice> notices);
  void restart(const Process& process);
  void end(FakeNetwork::Parting parting, Duration delay);

  Population& population_;
  Stage& stage_;
  AgentBody body_;
  Wiretap wiretap_;
  FakeNetwork network_;
  std::optional<AgentCore> core_;

  std::vector<std::function<void()>> errands_;
  std::function<void()> on_connected_;
  /// Those that a pause in the middle of a step has held back.
  std::vector<AgentCore::Notice> notices_;
  std::vector<Process*> processes_;
  /// Counting those that it is about to restart.
  int processes_left_ = 0;
  int restarts_due_ = 0;
  Cohort* cohort_ = nullptr;
  /// Its own in that cohort, unless it is an outsider.
  AgentRecord* record_ = nullptr;
};

}  // namespace relay::sim
