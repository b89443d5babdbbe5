#include "program.hpp"

#include <algorithm>

namespace relay::sim {
namespace {

/// What one conveyor does in a step may let the other go on in the next.
constexpr int idle_steps_before_sleep = 2;

}  // namespace

Program::Program(const Post& post) : post_(post), scenario_(post.stage.scenario) {
  flows_.emplace_back(post);
  if (scenario_.workload == Workload::request_reply ||
      scenario_.workload == Workload::one_stalled) {
    flows_.emplace_back(post);
  }
}

bool Program::is_connected() const {
  return std::ranges::all_of(flows_, &Lane::is_connected, &Flow::lane);
}

Status Program::step() {
  if (std::ranges::none_of(flows_, &Lane::is_working, &Flow::lane)) {
    const auto has_failed = [](const Flow& flow) { return flow.lane.status() == Status::failed; };
    if (std::ranges::any_of(flows_, has_failed)) return Status::failed;
    const bool is_leaving_early = post_.body.must_leave && epochs_begun_ > 0;
    if (epochs_begun_ == scenario_.epochs || is_leaving_early) return Status::done;
    begin_epoch();
  }

  const std::uint64_t activity_before = activity();
  ++idle_steps_;
  for (Flow& flow : flows_) {
    flow.lane.advance(may_close(flow));
    if (!flow.lane.is_working()) continue;
    push_some(flow);
    if (scenario_.flushes && post_.stage.random.one_in(4)) flow.lane.flush();
    if (may_pull(flow)) pull_some(flow);
    post_.body.application.wake_by(flow.lane.engine().deadline());
  }
  if (activity() != activity_before) idle_steps_ = 0;
  if (idle_steps_ >= idle_steps_before_sleep) {
    idle_steps_ = 0;
  } else {
    post_.body.application.wake();
  }
  return Status::working;
}

void Program::begin_epoch() {
  ++epochs_begun_;
  cascade_budget_ = scenario_.most_items;
  for (Flow& flow : flows_) {
    flow.lane.begin(scenario_.workload == Workload::cascade ? Ending::when_quiet
                                                            : Ending::when_closed);
    if (scenario_.workload == Workload::request_reply && &flow == &flows_.back()) continue;
    flow.outbox.resize(post_.stage.random.between(0, scenario_.most_items));
    for (Rank& target : flow.outbox) target = draw_target();
  }
}

Rank Program::draw_target() {
  Random& random = post_.stage.random;
  return scenario_.has_hot_target && random.one_in(2) ? 0 : random.below(post_.cohort.shape.size());
}

bool Program::may_close(const Flow& flow) const {
  if (!flow.outbox.empty()) return false;
  if (scenario_.workload == Workload::stay_open) return flow.lane.have_own_items_arrived();
  const bool is_for_replies =
      scenario_.workload == Workload::request_reply && &flow != &flows_.front();
  return !is_for_replies || !flows_.front().lane.is_working();
}

bool Program::may_pull(const Flow& flow) const {
  const bool is_stalled =
      scenario_.workload == Workload::one_stalled && post_.rank == 0 && &flow != &flows_.front();
  return !is_stalled || !flows_.front().lane.is_working();
}

void Program::push_some(Flow& flow) {
  while (!flow.outbox.empty() && !dawdles() && flow.lane.push(flow.outbox.back())) {
    flow.outbox.pop_back();
  }
}

void Program::pull_some(Flow& flow) {
  while (!dawdles()) {
    const std::optional<Rank> sender = flow.lane.pull();
    // A pull may come back empty once in a while although the item put back is still there.
    if (std::exchange(flow.has_put_back, false) && !sender) idle_steps_ = 0;
    if (!sender) return;
    if ((scenario_.unpulls && dawdles()) || !react(flow, *sender)) {
      flow.lane.unpull();
      flow.has_put_back = true;
      return;
    }
    flow.lane.keep();
  }
}

bool Program::react(Flow& flow, Rank sender) {
  if (scenario_.workload == Workload::request_reply && &flow == &flows_.front()) {
    return flows_.back().lane.push(sender);
  }
  if (scenario_.workload == Workload::cascade && cascade_budget_ > 0) {
    --cascade_budget_;
    flow.outbox.push_back(draw_target());
  }
  return true;
}

bool Program::dawdles() {
  if (!post_.stage.random.one_in(8)) return false;
  idle_steps_ = 0;
  return true;
}

std::uint64_t Program::activity() const {
  std::uint64_t count = 0;
  for (const Flow& flow : flows_) {
    count += flow.lane.engine().activity() + (flow.lane.is_working() ? 0 : 1);
  }
  return count;
}

}  // namespace relay::sim
