#include "process.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace relay::sim {
namespace {

constexpr Duration approach_interval = 100ms;
constexpr Duration patience_for_a_verdict = 1s;

bool is_same(const Roster& one, const Roster& other) {
  return Roster::fields(one) == Roster::fields(other);
}

}  // namespace

Cohort& Population::cohort_of(const Roster& roster, Stage& stage) {
  for (Cohort& cohort : cohorts) {
    if (cohort.roster.id != roster.id) continue;
    if (!is_same(cohort.roster, roster)) stage.report("regroup", "two rosters share one id");
    return cohort;
  }
  Cohort& cohort = cohorts.emplace_back(roster, stage.scenario.hops);
  std::vector<int> ids;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    ids.push_back(process_of(roster.members[rank]));
    cohort.records[rank].body = &processes[ids.back()]->body();
  }
  stage.trace("generation {:x} follows {:x}, with processes {}", roster.id, roster.previous_id,
              ids);
  return cohort;
}

Process::Generation::Generation(Process& process, Cohort& cohort, OldWatches old_watches)
    : ledger([&thread = process.body_.control] { thread.wake(); }),
      post{process.stage_, process.body_, cohort,
           cohort.roster.rank_of(process.member_.incarnation), ledger},
      mesh(post, process.population_.backlogs, std::move(old_watches)) {}

Process::Process(Stage& stage, Population& population, int id, int host, Rank launch_rank)
    : stage_(stage),
      population_(population),
      body_{id, host, {stage, [this] { step_application(); }}, {stage, [this] { step_control(); }}},
      member_{.incarnation = incarnation_of(id),
              .launch_rank = launch_rank,
              .node_key = static_cast<std::uint64_t>(host)} {
  body_.control.wake();
}

void Process::enter(Cohort& cohort) {
  OldWatches old_watches = generation_ ? generation_->mesh.hand_over_to(cohort) : OldWatches{};
  if (!body_.is_alive()) return;
  generation_ = std::make_unique<Generation>(*this, cohort, std::move(old_watches));
  generation_->post.record().entered_at = stage_.now();
  phase_ = Phase::connecting;
  body_.application.wake();
  body_.control.wake();
  stage_.trace("process {} on host {} enters generation {:x} as rank {}", body_.id, body_.host,
               cohort.roster.id, generation_->post.rank);
  stage_.on_moment(cohort.roster.generation == 0 ? Moment::start : Moment::new_generation,
                   body_.id);
}

void Process::crash() {
  if (!body_.is_alive()) return;
  body_.has_crashed = true;
  end();
}

void Process::let_go() {
  generation_.reset();
  population_.backlogs.erase(body_.id);
}

bool Process::watches(const Process& other) const {
  if (!generation_) return false;
  const Rank rank = generation_->post.cohort.roster.rank_of(other.member_.incarnation);
  return generation_->mesh.lookout().peers().contains(rank);
}

const char* Process::occupation() const {
  constexpr std::array names{"applying", "connecting", "in an epoch", "regrouping", "leaving"};
  return names[static_cast<int>(phase_)];
}

void Process::step_application() {
  if (phase_ != Phase::connecting && phase_ != Phase::running) return;
  if (generation_->mesh.membership().is_gathering()) return;
  std::optional<Program>& program = generation_->program;
  FakeLookout& lookout = generation_->mesh.lookout();
  if (!program) {
    program.emplace(generation_->post);
    for (const Rank peer : program->peers()) lookout.watch(peer);
  }
  if (phase_ == Phase::connecting) {
    const bool is_halted = generation_->ledger.is_halted();
    if (!is_halted && !(generation_->mesh.is_established() && program->is_connected())) return;
    generation_->post.record().was_connected = !is_halted;
    phase_ = Phase::running;
  }
  const Status status = program->step();
  if (status != Status::working && body_.is_alive()) end_program(status);
}

void Process::end_program(Status outcome) {
  generation_->program.reset();
  const bool regroups = outcome == Status::failed && !body_.must_leave &&
                        stage_.random.below(100) < stage_.scenario.regrouping_percent;
  phase_ = regroups ? Phase::regrouping : Phase::leaving;
  body_.control.wake();
  if (!regroups) return;
  const Duration replacement_wait = stage_.scenario.restarts_the_crashed ? 1s : 0s;
  generation_->mesh.membership().ask_to_regroup({replacement_wait}, stage_.now());
  stage_.on_moment(Moment::regroup, body_.id);
}

void Process::step_control() {
  for (Call& call : std::exchange(population_.backlogs[body_.id], {})) {
    if (generation_) {
      generation_->mesh.answer(std::move(call));
    } else {
      call.socket.send(Later{});
    }
  }
  if (!generation_) return apply();

  Membership& membership = generation_->mesh.membership();
  for (const int id : applicants_) {
    Process& applicant = *population_.processes[id];
    if (applicant.body_.is_alive()) membership.sponsor(applicant.member_, stage_.now());
  }
  generation_->mesh.step();
  keep_record();
  if (!body_.is_alive()) return;
  if (generation_->ledger.has_news() || phase_ == Phase::connecting) body_.application.wake();

  if (membership.successor()) {
    enter(population_.cohort_of(*membership.successor(), stage_));
  } else if (phase_ == Phase::leaving || membership.refusal()) {
    try_to_leave();
  }
}

void Process::try_to_leave() {
  FakeMesh& mesh = generation_->mesh;
  const Membership& membership = mesh.membership();
  generation_->post.record().was_refused = membership.refusal().has_value();
  if (!membership.is_lost(generation_->post.rank)) {
    if (membership.must_stay_for_sleepers()) return;
    if (membership.is_alarmed() && !mesh.lookout().has_reached_successors()) return;
    if (membership.must_hand_on_outcome() && !mesh.hand_on_outcome()) return;
    if (!body_.is_alive()) return;
  }
  if (!leave_by_) leave_by_ = stage_.now() + patience_for_a_verdict;
  if (membership.is_settling_a_crash() && stage_.now() < *leave_by_) {
    return body_.control.wake_by(*leave_by_);
  }
  stage_.trace("process {} leaves. {}", body_.id, membership.refusal().value_or(""));
  body_.gone_at = std::min(body_.gone_at, stage_.now());
  mesh.say_farewell();
  stage_.timeline.at(body_.control.runs_at(), [this] { end(); });
}

void Process::keep_record() {
  Membership& membership = generation_->mesh.membership();
  if (!membership.is_alarmed()) return;
  MemberRecord& record = generation_->post.record();
  const View& view = membership.gossip().view;
  record.lost = view.lost;
  for (const Rank rank : view.disputed.ranks()) {
    if (membership.witness().has_watched(rank)) record.disputed.insert(rank);
  }
  const bool is_in_doubt = !view.exited.includes(view.disputed);
  record.doubted_until = is_in_doubt ? never : std::min(record.doubted_until, stage_.now());
  if (record.alarmed_at != never) return;
  record.alarmed_at = stage_.now();
  record.possible = generation_->ledger.possible();
  stage_.on_moment(Moment::alarm, body_.id);
}

/// Asks a member, which either knows a generation with this process in it or sponsors it.
void Process::apply() {
  std::vector<Process*> members;
  for (const auto& process : population_.processes) {
    const Time opening = stage_.network.opens_at(body_.host, process->body_.host, stage_.now());
    if (process->generation_ && opening != never) members.push_back(process.get());
  }
  if (members.empty()) {
    // Nobody says farewell for it, so to a generation that has admitted it this is a crash.
    stage_.trace("process {} is not admitted", body_.id);
    return crash();
  }
  body_.control.wake_by(stage_.now() + approach_interval);

  Process& member = *members[stage_.random.below(static_cast<int>(members.size()))];
  const bool answers = member.body_.control.runs_at() == stage_.now() &&
                       stage_.network.is_open(body_.host, member.body_.host, stage_.now());
  if (!answers) return;
  Cohort& cohort = member.generation_->post.cohort;
  if (cohort.roster.rank_of(member_.incarnation) != Roster::newcomer) return enter(cohort);
  member.applicants_.insert(body_.id);
  member.body_.control.wake();
}

void Process::end() {
  if (!body_.is_alive()) return;
  body_.ended_at = stage_.now();
  body_.gone_at = std::min(body_.gone_at, stage_.now());
  body_.application.end();
  body_.control.end();
  // Not at once, since this may be the middle of a step.
  stage_.timeline.at(stage_.now(), [this] { let_go(); });
}

}  // namespace relay::sim
