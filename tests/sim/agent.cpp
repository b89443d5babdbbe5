#include "agent.hpp"

#include <algorithm>
#include <utility>

#include "process.hpp"

namespace relay::sim {
namespace {

/// A step looks at every peer, so in a large job many messages arrive during each.
constexpr Duration step_time_per_peer = 40us;

Timeouts timeouts_of(const Scenario& scenario) {
  return {timeout, scenario.pause_limit};
}

}  // namespace

Agent::Agent(Population& population, int id, int host, std::uint16_t port)
    : population_(population),
      stage_(population.stage),
      body_{id,
            host,
            {stage_, [this] { step(); }, stage_.scenario.host_count * step_time_per_peer},
            stage_.now()},
      wiretap_(population, body_),
      network_(stage_, population.listeners, body_, port,
               [this](std::span<const std::byte> message) {
                 wiretap_.note(message, processes_.front()->body().id);
               }) {
  core_.emplace(network_, network_.address(), timeouts_of(stage_.scenario), AgentCore::QueueGauge{},
                stage_.scenario.traffic_limits);
  core_->set_seater([this](Roster roster) { return population_.seating_of(std::move(roster)); });
}

void Agent::connect_to(std::shared_ptr<const AgentList> agents,
                       std::function<void()> on_connected) {
  on_connected_ = std::move(on_connected);
  post([this, agents = std::move(agents)] {
    for (int agent = 0; agent < agents->size(); ++agent)
      core_->connect_to({(*agents)[agent]}, stage_.now());
  });
}

void Agent::start(const Roster& roster) {
  post([this, &roster] { core_->start(roster, stage_.now()); });
}

void Agent::enrol(Process& process, bool is_applicant) {
  processes_.push_back(&process);
  ++processes_left_;
  post([this, &process, is_applicant] {
    core_->enrol(process.member(), is_applicant, timeouts_of(stage_.scenario),
                 process.ledger_memory());
  });
}

void Agent::hear(const Process& process, FromProcess message) {
  post([this, &process, message = std::move(message)] {
    core_->hear(process.member().incarnation, message, stage_.now());
  });
}

void Agent::note_exit(Process& process) {
  post([this, &process] {
    core_->note_exit(process.member().incarnation);
    --processes_left_;
    if (process.body().has_crashed && stage_.scenario.restarts_the_crashed && !body_.has_notice)
      restart(process);
  });
}

void Agent::give_notice() {
  body_.has_notice = true;
  body_.notice_at = std::min(body_.notice_at, stage_.now());
  post([this] { core_->give_notice(stage_.now()); });
}

void Agent::leave() {
  post([this] { body_.must_leave = true; });
}

void Agent::kill(bool has_lost_power) {
  if (!body_.is_alive()) return;
  body_.was_killed = true;
  if (has_lost_power) return end(FakeNetwork::Parting::vanish, {});
  end(FakeNetwork::Parting::close, stage_.random.skewed_up_to(stage_.scenario.longest_exit));
}

void Agent::let_go(FakeNetwork::Parting parting) {
  if (!core_) return;
  network_.shut(parting);
  core_.reset();
}

void Agent::post(std::function<void()> errand) {
  errands_.push_back(std::move(errand));
  body_.thread.wake();
}

void Agent::step() {
  const Time now = stage_.now();
  const std::uint64_t messages_before = stage_.messages;
  network_.resume();
  pass_on(std::exchange(notices_, {}));
  for (const auto& errand : std::exchange(errands_, {})) errand();
  follow_roster();
  std::vector<AgentCore::Notice> notices = core_->step(now);
  follow_roster();
  keep_record();
  if (core_->drain().is_taken_along() && !std::exchange(body_.has_notice, true)) {
    stage_.trace("agent {} is taken along", body_.id);
    body_.notice_at = now;
    cohort_->taken_along.push_back(&body_);
  }
  if (record_ != nullptr && record_->halted_at != never && !cohort_->messages_until_alarm)
    cohort_->messages_until_alarm = messages_before;
  if (!body_.thread.is_running()) {
    notices_ = std::move(notices);
    return body_.thread.wake();
  }
  pass_on(std::move(notices));
  if (on_connected_ && core_->is_connected()) std::exchange(on_connected_, {})();

  const bool is_vacated = restarts_due_ == 0 && errands_.empty() && core_->is_vacated() &&
                          stage_.scenario.plant != Plant::late_farewell;
  const auto has_left = [](Process* process) {
    return !process->body().is_alive() && !process->body().has_crashed;
  };
  const bool is_early =
      stage_.scenario.plant == Plant::early_farewell && std::ranges::any_of(processes_, has_left);
  const bool deserts =
      stage_.scenario.plant == Plant::deserting_bridge && core_->is_a_bridge_without_members();
  if (body_.left_at == never && (body_.must_leave || is_vacated || is_early ||
                                 (processes_left_ == 0 && (!core_->is_needed() || deserts)))) {
    stage_.trace("agent {} says farewell", body_.id);
    body_.left_at = now;
    core_->leave(now);
  }
  if (!body_.thread.is_running()) return body_.thread.wake();
  if (core_->has_left()) body_.parted_at = std::min(body_.parted_at, now);
  const bool awaits_children = processes_left_ > 0 && !body_.must_leave;
  if (core_->has_left() && !awaits_children) return end(FakeNetwork::Parting::close, {});
  body_.thread.wake_by(core_->deadline());
}

void Agent::follow_roster() {
  const Roster* const roster = core_->roster();
  if (roster == nullptr || (cohort_ != nullptr && cohort_->roster.id == roster->id)) return;
  // What it concluded after its death, nobody has heard of.
  if (!body_.is_alive()) return;
  cohort_ = &population_.cohort_of(*roster);
  const auto found = std::ranges::find(cohort_->agents, &body_, &AgentRecord::body);
  record_ = found == cohort_->agents.end() ? nullptr : &*found;
  if (record_ != nullptr) record_->entered_at = stage_.now();
  cohort_->messages_until_all_entered = stage_.messages;
  stage_.trace("agent {} on host {} {} generation {:x}", body_.id, body_.host,
               record_ != nullptr ? "enters" : "follows", roster->id);
}

void Agent::keep_record() {
  if (record_ == nullptr || record_->halted_at != never || record_->ranks.empty()) return;
  const std::vector<Rank> ranks = record_->ranks.ranks();
  const auto memory_of = [&](Rank rank) -> LedgerMemory& {
    return population_.processes[cohort_->body_of(rank).id]->ledger_memory();
  };
  if (!memory_of(ranks.front()).header().is_halted) return;
  record_->halted_at = stage_.now();
  record_->reading = memory_of(ranks.front()).read();
  for (const Rank rank : ranks) {
    const LedgerMemory::Reading reading = memory_of(rank).read();
    raise_to(record_->reading.complete, reading.complete);
    raise_to(record_->reading.done, reading.done);
    lower_to(record_->reading.possible, reading.possible);
  }
  for (const Rank rank : ranks) stage_.on_moment(Moment::alarm, cohort_->body_of(rank).id);
}

void Agent::pass_on(std::vector<AgentCore::Notice> notices) {
  for (AgentCore::Notice& notice : notices) {
    const auto* const packed = std::get_if<PackedRoster>(&notice.message);
    Cohort* const next = packed ? &population_.cohort_of(packed->unpack().value()) : nullptr;
    if (const auto* const reply = std::get_if<OrderReply>(&notice.message)) {
      for (const auto& agent : population_.agents) {
        AgentBody& body = agent->body();
        if (!reply->objection.empty()) body.evictions.erase(reply->id);
        if (body.evictions.contains(reply->id))
          body.evicted_at = std::min(body.evicted_at, stage_.now());
      }
      continue;
    }
    const auto message = std::make_shared<const ToProcess>(std::move(notice.message));
    for (const std::uint64_t incarnation : notice.to) {
      population_.processes[process_of(incarnation)]->hear({message, next});
    }
  }
}

void Agent::restart(const Process& process) {
  ++processes_left_;
  ++restarts_due_;
  stage_.timeline.at(stage_.now() + stage_.random.up_to(1s), [this, &process] {
    post([this, &process] {
      --processes_left_;
      --restarts_due_;
      if (!body_.must_leave) population_.add_process(*this, process.member().launch_rank, true);
    });
  });
}

/// Not at once, since this may be the middle of a step.
void Agent::end(FakeNetwork::Parting parting, Duration delay) {
  stage_.trace("agent {} ends", body_.id);
  body_.ended_at = stage_.now();
  body_.thread.end();
  stage_.timeline.at(stage_.now() + delay, [this, parting] {
    let_go(parting);
    for (Process* const process : processes_) process->hear({});
    stage_.on_moment(Moment::agent_end, processes_.front()->body().id);
  });
}

}  // namespace relay::sim
