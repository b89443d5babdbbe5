#include "process.hpp"

#include <algorithm>
#include <array>

#include "agent.hpp"
#include "light_program.hpp"
#include "program.hpp"

namespace relay::sim {

Process::Generation::Generation(Process& process, Cohort& cohort)
    : ledger(process.ledger_memory_, [&thread = process.body_.control] { thread.wake(); }),
      post{process.stage_, process.body_,
           cohort,         cohort.roster.rank_of(process.member_.incarnation),
           ledger,         process.ledger_memory_} {}

Process::Process(Stage& stage, Agent& agent, int id, Rank launch_rank)
    : stage_(stage),
      agent_(agent),
      body_{.id = id,
            .host = agent.body().host,
            .agent = agent.body(),
            .application = {stage, [this] { step_application(); }},
            .control = {stage, [this] { step_control(); }},
            .started_at = stage.now()},
      member_{.incarnation = incarnation_of(id),
              .launch_rank = launch_rank,
              .node_key = stage.scenario.node_of(body_.host, launch_rank),
              .agent = id_of(agent.body())},
      ledger_memory_(stage, body_.application) {
  flags().has_checkpoints = true;
}

void Process::hear(Letter letter) {
  if (!body_.is_alive()) return;
  inbox_.push_back(std::move(letter));
  body_.control.wake();
}

void Process::crash() {
  if (!body_.is_alive()) return;
  body_.has_crashed = true;
  end();
}

const char* Process::occupation() const {
  constexpr std::array names{"applying", "connecting", "in an epoch", "regrouping", "leaving"};
  return names[static_cast<int>(phase_)];
}

void Process::step_application() {
  if (phase_ == Phase::connecting && connect()) phase_ = Phase::running;
  if (phase_ != Phase::running) return;
  if (std::exchange(body_.must_abort, false)) {
    Time& aborted_at = generation_->post.cohort.aborted_at;
    aborted_at = std::min(aborted_at, stage_.now());
    generation_->ledger.raise_alarm({Reason::aborted, "it was told to"});
  }
  if (std::exchange(body_.must_starve, false)) {
    body_.starved_at = std::min(body_.starved_at, stage_.now());
    agent_.hear(*this, Shortage{shortage_cause(), "it was refused memory"});
    generation_->ledger.raise_alarm(shortage_cause());
  }
  if (std::exchange(body_.must_hand_over, false)) {
    is_handing_over_ = has_chosen_to_leave_ = true;
    generation_->post.cohort.was_failed_for_a_regroup = true;
    generation_->ledger.raise_alarm({Reason::regrouping, "a process is leaving"});
  }
  if (stops_for_an_applicant()) {
    generation_->post.cohort.was_failed_for_a_regroup = true;
    generation_->ledger.raise_alarm({Reason::regrouping, "somebody waits"});
  }
  if (stage_.scenario.leaves_at_commits) heed_notice_at_commit();
  const Status status = generation_->program->step();
  if (stage_.scenario.keeps_state && generation_->post.record().has_committed()) {
    budget_.emplace(stage_.scenario.spare_nodes);
    publish_budget();
    if (!std::exchange(has_told_partners_, true)) agent_.hear(*this, partners());
  }
  if (status != Status::working && body_.is_alive()) end_program(status);
}

/// The next epoch that ends stands for the commit and the hand-over.
void Process::heed_notice_at_commit() {
  flags().notice_wait = timeout;
  if (!flags().leaves_at_commit || body_.must_leave) return;
  is_handing_over_ = body_.must_leave = true;
  generation_->post.record().has_left_at_commit = true;
}

bool Process::stops_for_an_applicant() {
  const Scenario& scenario = stage_.scenario;
  // The flag holds for a job with commits, where a launcher that returns needs no free seat.
  const bool can_admit = scenario.keeps_state || scenario.adds_the_spares ||
                         generation_->post.cohort.roster.size() < scenario.size();
  return scenario.admits_early && can_admit && !is_handing_over_ && flags().has_applicant &&
         !generation_->ledger.is_halted() && !generation_->post.record().outcomes.empty();
}

/// Even hosts make one group, and odd hosts another. That only sways which end of a dead link goes.
Partners Process::partners() const {
  const Cohort& cohort = generation_->post.cohort;
  Partners partners;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    if (cohort.body_of(rank).host % 2 == body_.host % 2) partners.ranks.insert(rank);
  }
  return partners;
}

void Process::publish_budget() {
  flags().spare_nodes = budget_ ? budget_->spare_nodes() : 0;
  flags().holds_nothing = !budget_;
}

void Process::count_losses(const Cohort& next) {
  if (next.roster.generation == 0) budget_.emplace(stage_.scenario.spare_nodes);
  if (!budget_ || !generation_ || stage_.scenario.plant == Plant::forgotten_losses) return;
  const Cohort& last = generation_->post.cohort;
  budget_->note_losses(last.roster,
                       last.ranks_of(last.roster.members) - last.ranks_of(next.roster.members));
}

bool Process::connect() {
  auto& [ledger, post, link_due, program] = *generation_;
  if (!program) {
    if (stage_.scenario.is_light) {
      program = std::make_unique<LightProgram>(post);
    } else {
      program = std::make_unique<Program>(post);
    }
    if (std::exchange(body_.must_miss_a_link, false)) link_due = stage_.now() + timeout;
  }
  if (ledger.is_halted()) return true;
  if (link_due == never) return program->is_connected();
  if (stage_.now() >= link_due) {
    const Rank peer = stage_.random.below(post.cohort.roster.size());
    post.cohort.unmade_links.emplace_back(post.rank, peer, stage_.now());
    send(DeadLink{peer});
    link_due = stage_.now() + 100 * timeout;
  }
  body_.application.wake_by(link_due);
  return false;
}

void Process::end_program(Status outcome) {
  const Scenario& scenario = stage_.scenario;
  MemberRecord& record = generation_->post.record();
  generation_->program.reset();
  record.has_finished = outcome == Status::done;
  if (outcome == Status::failed) {
    send(FailureSeen{});
  } else if (std::cmp_less(record.outcomes.rbegin()->first.epoch, scenario.epochs)) {
    record.quit_at = stage_.now();
  }
  record.has_left_at_commit &= outcome == Status::done;
  const bool regroups = outcome == Status::failed && (!body_.must_leave || is_handing_over_) &&
                        !has_lost_agent_ && stage_.random.below(100) < scenario.regrouping_percent;
  phase_ = regroups ? Phase::regrouping : Phase::leaving;
  if (!regroups) {
    // Of those that just give up, every other one returns from main and does not call leave().
    record.has_called_leave = body_.must_leave || (scenario.seed + body_.id) % 2 == 0;
    const bool is_implicit = !record.has_called_leave && scenario.plant != Plant::silent_exit;
    return send(Leave{.is_implicit = is_implicit});
  }
  record.asked_to_regroup_at = stage_.now();
  is_handing_over_ |= flags().has_notice;
  body_.must_leave = is_handing_over_;
  flags().is_regrouping = true;
  send(RegroupRequest{static_cast<std::uint64_t>(scenario.replacement_wait() / 1ms),
                      scenario.allows_minority || scenario.plant == Plant::minority_goes_on,
                      {.has_progressed = scenario.keeps_state && record.has_committed(),
                       .asks_for_hand_over = is_handing_over_,
                       .goes_on = !is_handing_over_,
                       .has_checkpoints = scenario.keeps_state,
                       .has_notice = is_handing_over_ && !has_chosen_to_leave_}});
  stage_.on_moment(Moment::regroup, body_.id);
}

void Process::step_control() {
  while (!inbox_.empty() && body_.control.is_running()) {
    const Letter letter = std::move(inbox_.front());
    inbox_.erase(inbox_.begin());
    read(letter);
  }
  if (!body_.control.is_running()) return body_.control.wake();
  if (generation_) {
    if (auto cause = generation_->ledger.take_cause()) agent_.hear(*this, std::move(*cause));
    if (generation_->ledger.has_news()) body_.application.wake();
  }
  for (FromProcess& message : std::exchange(outbox_, {})) agent_.hear(*this, std::move(message));
  if (phase_ != Phase::leaving) return;
  stage_.trace("process {} leaves", body_.id);
  end();
}

void Process::read(const Letter& letter) {
  if (!letter.message) {
    has_lost_agent_ = true;
    if (phase_ == Phase::applying || phase_ == Phase::regrouping) take_refusal("no agent");
    if (!generation_) return;
    Ruling ruling{.verdict = {{Reason::excluded, "its agent has gone"}}};
    ruling.verdict.lost.insert(generation_->post.rank);
    take_ruling(ruling);
  } else if (letter.cohort != nullptr) {
    enter(*letter.cohort);
  } else if (const auto* const leavers = std::get_if<Leavers>(&*letter.message)) {
    generation_->ledger.note_leavers(leavers->done, leavers->done_by_all, leavers->made_by_all);
  } else if (const auto* const ruling = std::get_if<Ruling>(&*letter.message)) {
    take_ruling(*ruling);
  } else if (const auto* const refusal = std::get_if<Refusal>(&*letter.message)) {
    take_refusal(refusal->why);
  } else if (stage_.scenario.plant != Plant::unlogged_wait) {
    stage_.trace("process {} logs: {}", body_.id, std::get<Warning>(*letter.message).line);
    generation_->post.cohort.was_wait_logged = true;
  }
}

void Process::enter(Cohort& cohort) {
  if (phase_ != Phase::applying && phase_ != Phase::regrouping) {
    return stage_.report("Quorum", "process {} got a roster while {}", body_.id, occupation());
  }
  if (phase_ == Phase::regrouping && stage_.springs(Plant::false_refusal)) {
    return take_refusal("planted");
  }
  count_losses(cohort);
  has_told_partners_ = false;
  generation_ = std::make_unique<Generation>(*this, cohort);
  generation_->post.record().entered_at = stage_.now();
  if (flags().has_notice && cohort.roster.begins_with_hand_over && phase_ == Phase::regrouping)
    body_.must_leave = is_handing_over_ = true;
  flags().is_regrouping = is_handing_over_;
  flags().short_timeout = stage_.scenario.short_timeout;
  flags().spare_nodes = stage_.scenario.plant == Plant::reckless_budget
                            ? RecoveryFlags::any_number
                            : stage_.scenario.spare_nodes;
  if (stage_.scenario.keeps_state) publish_budget();
  phase_ = Phase::connecting;
  body_.application.wake();
  stage_.trace("process {} of agent {} enters generation {:x} as rank {}", body_.id, body_.agent.id,
               cohort.roster.id, generation_->post.rank);
  stage_.on_moment(cohort.roster.generation == 0 ? Moment::start : Moment::new_generation,
                   body_.id);
}

void Process::take_ruling(Ruling ruling) {
  if (!apply_plant(ruling)) return;
  Time& told_at = generation_->post.record().told_at;
  told_at = std::min(told_at, stage_.now());
  generation_->ledger.rule(verdict_for(generation_->post.rank, ruling), ruling.done);
}

bool Process::apply_plant(Ruling& ruling) {
  RankSet& lost = ruling.verdict.lost;
  if (stage_.springs(Plant::wrong_list)) lost.insert(generation_->post.rank);
  if (stage_.scenario.plant == Plant::short_list) lost = {};
  if (stage_.scenario.plant == Plant::split_outcome) ruling.done = {};
  if (stage_.scenario.plant == Plant::split_list) {
    const Cohort& cohort = generation_->post.cohort;
    for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
      if (cohort.body_of(rank).has_crashed && body_.id % 2 == 0) lost.insert(rank);
    }
  }
  if (stage_.springs(Plant::late_news)) {
    stage_.timeline.at(stage_.now() + 1s,
                       [this, ruling] { hear({std::make_shared<const ToProcess>(ruling)}); });
    return false;
  }
  return !stage_.springs(Plant::no_news);
}

void Process::take_refusal(const std::string& why) {
  stage_.trace("process {} is refused: {}", body_.id, why);
  if (generation_) generation_->post.record().refused_at = stage_.now();
  body_.gone_at = std::min(body_.gone_at, stage_.now());
  phase_ = Phase::leaving;
  send(Leave{});
}

void Process::send(const FromProcess& message) {
  outbox_.push_back(message);
  body_.control.wake();
}

void Process::end() {
  body_.ended_at = stage_.now();
  body_.gone_at = std::min(body_.gone_at, stage_.now());
  body_.application.end();
  body_.control.end();
  // Not at once, since this may be the middle of a step.
  stage_.timeline.at(stage_.now(), [this] { let_go(); });
  const Duration own_work = body_.has_crashed ? 0s : stage_.scenario.work_after_leaving;
  stage_.timeline.at(
      stage_.now() + own_work + stage_.random.skewed_up_to(stage_.scenario.longest_exit),
      [this] { agent_.note_exit(*this); });
}

}  // namespace relay::sim
