#include "job/control_plane.hpp"

#include "job/disowning.hpp"
#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration retry_after_shortage = 100ms;
constexpr Duration patience_for_a_verdict = 1s;
constexpr std::chrono::seconds applicants_keepalive = 1s;

}  // namespace

ControlPlane::ControlPlane(Switchboard& switchboard, Member self, std::vector<os::Socket> listeners,
                           Doorbell& doorbell, const Attendance& attendance,
                           std::function<void()> on_cause)
    : switchboard_(switchboard),
      self_(std::move(self)),
      doorbell_(doorbell),
      attendance_(attendance),
      on_cause_(std::move(on_cause)) {
  for (os::Socket& listener : listeners) {
    receptions_.emplace_back(switchboard.poller, std::move(listener), switchboard.secret,
                             callees_of_process(self_.incarnation));
  }
}

void ControlPlane::enter(Roster roster, Time now) {
  OldWatches old_watches;
  if (mesh_) {
    succession_ = succession_between(generation_->roster, roster);
    old_watches = mesh_->hand_over_to(roster, *succession_, now);
  }
  for (const Applicant& applicant : applicants_) tell(*applicant.channel, Elsewhere{roster});
  link_broker_.reset();
  mesh_.reset();
  first_shortage_.reset();
  entered_at_ = now;

  const Rank rank = roster.rank_of(self_.incarnation);
  generation_ = std::make_shared<Generation>(std::move(roster), rank, on_cause_);
  mesh_.emplace(switchboard_, *generation_, attendance_, std::move(old_watches), now);
  link_broker_.emplace(switchboard_, *generation_, mesh_->lookout(), doorbell_);
  switchboard_.wake_by(now);
  os::log(os::LogLevel::debug, "launch rank ", self_.launch_rank, " is rank ", rank, " of ",
          generation_->roster.size(), " in generation ", generation_->roster.generation);
}

void ControlPlane::apply_to(Roster roster) {
  application_.emplace(switchboard_, self_, std::move(roster));
}

bool ControlPlane::is_application_hopeless() const {
  return application_ && application_->is_hopeless();
}

bool ControlPlane::may_leave(Time now) {
  if (!mesh_ || first_shortage_) return true;
  const Membership& membership = mesh_->membership();
  if (membership.is_lost(generation_->self)) return true;
  if (membership.must_stay_for_sleepers()) return false;
  if (membership.is_alarmed() && !mesh_->lookout().has_reached_successors()) return false;
  return !membership.must_hand_on_outcome() || mesh_->hand_on_outcome(now);
}

void ControlPlane::leave(Time now) {
  if (!leave_by_) leave_by_ = now + patience_for_a_verdict;
  // A paused neighbour can be told only over the connections that it already has.
  // Any other alarm may be over this very departure, and its list must not be settled without it.
  if (mesh_ && mesh_->membership().is_settling_a_crash() && now < *leave_by_) {
    switchboard_.wake_by(*leave_by_);
    return;
  }
  has_left_ = true;
  application_.reset();
  applicants_.clear();
  if (!mesh_) return;
  mesh_->say_farewell(now);
  link_broker_.reset();
  mesh_.reset();
  generation_->ledger.halt();
  generation_->ledger.rule({{Reason::misuse, "this process has left the job"}, {}}, {});
}

void ControlPlane::note_running_at(Time time) {
  const std::optional<Duration>& pause_limit = switchboard_.timeouts.pause_limit;
  if (pause_limit && last_ran_at_ && time >= *last_ran_at_ + *pause_limit / 2) woke_at_ = time;
  last_ran_at_ = time;
}

void ControlPlane::step(Time now) {
  note_running_at(now);
  // The listeners stay open until the farewells are out, or a refusal could get there first.
  if (!has_left_) {
    const std::optional<std::string> shortage_for_callers = answer_callers(now);
    if (auto grant = application_ ? application_->step(now) : std::nullopt) {
      application_.reset();
      enter(std::move(grant->roster), now);
      const Rank sponsor = generation_->rank_of(grant->sponsor);
      if (sponsor != Roster::newcomer) mesh_->keep_as_old_watch(sponsor, std::move(grant->channel));
    }
    if (mesh_) step_generation(now);

    // Whoever is left waiting may be a stranger, which is no reason to fail a running epoch. It
    // matters only to an errand, or once there is a failure to settle.
    const bool is_own_shortage = switchboard_.shortage.has_value();
    if (!is_own_shortage) switchboard_.shortage = shortage_for_callers;
    if (mesh_ && (is_own_shortage || generation_->ledger.is_halted())) report_shortage(now);
  }
  switchboard_.continue_hanging_up(now);
}

std::optional<std::string> ControlPlane::answer_callers(Time now) {
  std::optional<std::string> shortage;
  for (Reception& reception : receptions_) {
    try {
      for (Caller& caller : reception.step(now)) answer(std::move(caller), now);
      switchboard_.wake_by(reception.deadline());
    } catch (const os::Exhausted& error) {
      shortage = error.what();
      switchboard_.wake_by(now + retry_after_shortage);
    }
  }
  return shortage;
}

void ControlPlane::answer(Caller caller, Time now) {
  const Callee callee = caller.channel->callee();
  if (callee.purpose == Purpose::status) return answer_enquiry(std::move(caller), now);
  const auto message = wire::decode<Message>(caller.introduction);
  const Hello* const hello = message ? std::get_if<Hello>(&*message) : nullptr;
  if (hello == nullptr || hello->callee() != callee) return;

  if (mesh_ && hello->purpose == Purpose::apply && hello->applicant) {
    if (has_named_lost(hello->from)) disown(*caller.channel);
    tell(*caller.channel, Accepted{});
    if (hello->roster_id != generation_->roster.id) {
      tell(*caller.channel, Elsewhere{generation_->roster});
    }
    caller.channel->socket().keep_alive(applicants_keepalive);
    applicants_.push_back({*hello->applicant, std::move(caller.channel)});
    return;
  }
  if (!mesh_ || hello->roster_id != generation_->roster.id) {
    tell(*caller.channel, refusal_of(*hello));
    switchboard_.hang_up(std::move(caller.channel), now);
    return;
  }
  const Rank rank = generation_->rank_of(hello->from);
  if (rank == Roster::newcomer || rank == generation_->self) return;
  if (hello->purpose == Purpose::link && hello->link) {
    link_broker_->welcome(rank, *hello->link, std::move(caller.channel));
  } else if (hello->purpose == Purpose::control || hello->purpose == Purpose::watch ||
             hello->purpose == Purpose::tether) {
    mesh_->welcome(rank, hello->purpose, std::move(caller.channel));
  } else if (hello->purpose == Purpose::inquiry) {
    tell(*caller.channel, Here{});
    switchboard_.hang_up(std::move(caller.channel), now);
  }
}

void ControlPlane::answer_enquiry(Caller caller, Time now) {
  const auto reply = observer_ ? observer_->answer(caller.introduction, now) : std::nullopt;
  if (!reply) return;
  caller.channel->send(*reply);
  switchboard_.hang_up(std::move(caller.channel), now);
}

/// For a caller that is not in this process's generation.
Message ControlPlane::refusal_of(const Hello& hello) {
  if (!mesh_) return Later{};
  const Roster& roster = generation_->roster;
  if (succession_ && hello.roster_id == roster.previous_id) return *succession_;
  const Membership& membership = mesh_->membership();
  const bool will_never_follow =
      membership.refusal() || membership.is_lost(generation_->self) || has_named_lost(hello.from);
  if (hello.generation > roster.generation && !will_never_follow) return Later{};
  return Elsewhere{roster};
}

bool ControlPlane::has_named_lost(std::uint64_t incarnation) {
  const Rank rank = generation_->rank_of(incarnation);
  return rank != Roster::newcomer && mesh_->membership().is_lost(rank);
}

void ControlPlane::look_after_applicants(Time now) {
  sweep(applicants_, [&](Applicant& applicant) {
    if (has_named_lost(applicant.member.incarnation)) {
      switchboard_.hang_up(std::move(applicant.channel), now);
      return true;
    }
    if (const Rank rank = generation_->rank_of(applicant.member.incarnation);
        rank != Roster::newcomer) {
      mesh_->keep_as_old_watch(rank, std::move(applicant.channel));
      return true;
    }
    applicant.channel->receive();
    if (applicant.channel->is_closed()) return true;
    // One whose host has gone silent would cost the next generation a whole timeout.
    if (applicant.channel->socket().peer_signs().silence < 2 * applicants_keepalive) {
      mesh_->membership().sponsor(applicant.member, now);
    }
    return false;
  });
}

void ControlPlane::weigh_last_pause() {
  if (!woke_at_) return;
  Membership& membership = mesh_->membership();
  // An epoch that began after the pause is done, so the others did not go on without this process.
  if (entered_at_ >= *woke_at_ && membership.is_an_epoch_done()) {
    woke_at_.reset();
    membership.witness().forget_long_absence();
  } else {
    membership.witness().note_long_absence(*woke_at_);
  }
}

void ControlPlane::step_generation(Time now) {
  weigh_last_pause();
  try {
    look_after_applicants(now);
    link_broker_->step(now);
    mesh_->step(now);
  } catch (const os::Exhausted& error) {
    // The channel that threw is now broken, so the next step gets further.
    switchboard_.shortage = error.what();
    switchboard_.wake_by(now);
  }
  if (generation_->ledger.has_news()) doorbell_.ring();
  if (const auto& successor = mesh_->membership().successor()) enter(*successor, now);
}

void ControlPlane::report_shortage(Time now) {
  if (!switchboard_.shortage) return;
  const Cause cause{Reason::aborted, concat(name_ranks(generation_->roster, {generation_->self}),
                                            ' ', *switchboard_.shortage)};
  // Only once: each alarm wakes this thread, which would meet the shortage again.
  if (!first_shortage_) {
    first_shortage_ = now;
    generation_->ledger.raise_alarm(cause);
  }
  // Without descriptors it may never hear from the others, and must not wait for them for ever.
  if (now >= *first_shortage_ + switchboard_.timeouts.timeout) {
    mesh_->membership().resign(cause, now);
    switchboard_.wake_by(now + retry_after_shortage);
  }
}

}  // namespace relay
