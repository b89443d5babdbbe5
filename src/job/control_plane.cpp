#include "job/control_plane.hpp"

#include <algorithm>

#include "os/log.hpp"

namespace relay {
namespace {

constexpr Duration retry_after_shortage = 100ms;
/// To a caller that waits for this process's roster it looks paused, so that must not last.
constexpr int early_calls_per_timeout = 8;

bool is_an_echo(const Caller& caller) {
  if (caller.channel->callee().purpose != Purpose::link) return false;
  const auto message = wire::decode<Message>(caller.introduction);
  return message && std::holds_alternative<Echo>(*message);
}

}  // namespace

ControlPlane::ControlPlane(Switchboard& switchboard, Parts parts, std::function<void()> on_cause)
    : switchboard_(switchboard), parts_(std::move(parts)), on_cause_(std::move(on_cause)) {
  if (parts_.agent.call_board) switchboard.board = std::move(*parts_.agent.call_board);
  for (os::Socket& listener : parts_.listeners) {
    receptions_.emplace_back(switchboard.poller, std::move(listener), switchboard.secret,
                             callees_of_process(parts_.self.incarnation));
  }
  if (parts_.agent.channel) {
    parts_.agent.channel->move_to(switchboard.poller);
  } else {
    enter(SharedRoster{Roster::first(random_number(), {parts_.self})});
  }
}

void ControlPlane::step(Time now) {
  if (parts_.agent.channel) hear_agent(now);
  if (leave_by_) {
    switchboard_.wake_by(now < *leave_by_ ? *leave_by_ : never);
  } else {
    switchboard_.wake_by(switchboard_.kept.step(now));
    if (generation_) {
      try {
        link_broker_->step(now);
      } catch (const os::Exhausted& error) {
        // The channel that threw is now broken, so the next step gets further. Nobody will send its
        // descriptors again, so it is too late to make room.
        switchboard_.kept.close_all();
        switchboard_.note_shortage(error);
        switchboard_.wake_by(now);
      }
      deadlock_watch_->step(now);
      presence_check_->step(now);
      wait_tracer_->step(now);
      switchboard_.wake_by(switchboard_.thirds.step(now, switchboard_.round_trip()));
      if (auto gauges = link_broker_->take_gauges(); !gauges.empty())
        parts_.observer.watch_connections(std::move(gauges));
      switchboard_.relieve_shortage();
      report_trouble();
      for (const Rank peer : refusal_watch_->step(now))
        tell_agent(DeadLink{peer, /*is_refused=*/true});
      report_pace(now);
      if (generation_->ledger.has_news()) parts_.doorbell.ring();
    }
    answer_callers(now);
    switchboard_.relieve_shortage();
  }
  switchboard_.continue_hanging_up(now);
}

void ControlPlane::hear_agent(Time now) {
  Channel& channel = *parts_.agent.channel;
  while (const auto message = channel.receive_as<bootstrap::FromAgent>()) {
    const auto* const news = std::get_if<ToProcess>(&*message);
    if (news != nullptr && !leave_by_) hear(*news, now);
    if (!std::holds_alternative<bootstrap::RosterImage>(*message)) continue;
    const std::vector<os::Descriptor> memory = channel.take_descriptors();
    if (leave_by_ || memory.size() != 1) continue;
    if (auto roster = SharedRoster::map(memory.front())) enter(std::move(*roster));
  }
  if (channel.needs_retry()) switchboard_.wake_by(Clock::now() + retry_after_shortage);
  if (!channel.is_closed() || leave_by_) return;

  refusal_ = concat("the agent on ", parts_.self.host, " has gone, and with it this node");
  if (!generation_ || generation_->ledger.verdict()) return;
  const RankSet lost = generation_->roster.ranks_of(parts_.self.agent);
  generation_->ledger.rule({{Reason::excluded, *refusal_}, lost}, {});
}

void ControlPlane::hear(const ToProcess& message, Time now) {
  if (const auto* const packed = std::get_if<PackedRoster>(&message)) {
    if (const std::optional<Roster> roster = packed->unpack()) enter(SharedRoster{*roster});
  } else if (const auto* const refusal = std::get_if<Refusal>(&message)) {
    refusal_ = refusal->why;
  } else if (const auto* const warning = std::get_if<Warning>(&message)) {
    os::log(os::LogLevel::warn, warning->line);
  } else if (const auto* const reply = std::get_if<OrderReply>(&message)) {
    const auto found = operators_.find(reply->id);
    if (found == operators_.end()) return;
    if (!found->second.awaits_drain || !reply->objection.empty()) answer_order(*reply);
  } else if (const auto* const queue = std::get_if<QueueState>(&message)) {
    if (link_broker_) link_broker_->hear(*queue, now);
  } else if (std::holds_alternative<QueueQuery>(message)) {
    is_asked_about_queue_ = true;
    for (Reception& reception : receptions_) reception.recheck();
  } else if (const auto* const leavers = std::get_if<Leavers>(&message);
             leavers != nullptr && generation_) {
    generation_->ledger.note_leavers(leavers->done, leavers->done_by_all, leavers->made_by_all);
  } else if (const auto* const ruling = std::get_if<Ruling>(&message);
             ruling != nullptr && generation_) {
    take_ruling(*ruling);
  }
}

void ControlPlane::take_ruling(Ruling ruling) {
  Verdict& verdict = ruling.verdict;
  const SharedRoster& roster = generation_->roster;
  const RankSet interim_seats = roster.interim_seats();
  if (!verdict.lost.fits(roster.size() - interim_seats.count()) ||
      !verdict.lost.includes(verdict.left))
    return;
  if (!interim_seats.empty()) {
    verdict.left = roster.shown_ranks(verdict.left);
    verdict.cause = std::min(verdict.cause, interim_cause());
    verdict.lost = roster.shown_ranks(verdict.lost) | interim_seats;
  }
  const Verdict own = verdict_for(generation_->self, ruling);
  if (own.cause.reason == Reason::aborted) conduct().has_starved = false;
  generation_->ledger.rule(own, ruling.done);
}

void ControlPlane::enter(SharedRoster roster) {
  const Rank rank = roster.rank_of(parts_.self.incarnation);
  const RankSet interim_seats = roster.interim_seats();
  if (rank == Roster::newcomer || roster.members[rank] != parts_.self ||
      interim_seats.contains(rank))
    return;
  wait_tracer_.reset();
  presence_check_.reset();
  deadlock_watch_.reset();
  refusal_watch_.reset();
  link_broker_.reset();
  is_regrouping_ = false;
  conduct().has_starved = false;
  generation_ =
      std::make_shared<Generation>(std::move(roster), rank, parts_.ledger_memory, on_cause_);
  // The agents know of no loss in it, and would look for one if they were given that as the reason.
  if (!interim_seats.empty())
    generation_->ledger.raise_alarm({Reason::regrouping, interim_cause().detail});
  const int ranks_here = generation_->roster.ranks_of(parts_.self.agent).count();
  next_pace_ = ranks_here < generation_->roster.size() ? Clock::now() + Pace::interval / 4 : never;
  switchboard_.enter(generation_->roster, rank);
  link_broker_.emplace(switchboard_, *generation_, parts_.doorbell);
  presence_check_.emplace(switchboard_, *generation_, parts_.ledger_memory->header().attendance,
                          parts_.observer, *link_broker_);
  refusal_watch_.emplace(switchboard_, *generation_);
  wait_tracer_.emplace(switchboard_, *generation_, *presence_check_, parts_.doorbell);
  deadlock_watch_.emplace(switchboard_, *generation_, *link_broker_,
                          parts_.ledger_memory->header().attendance);
  os::log(os::LogLevel::debug, "launch rank ", parts_.self.launch_rank, " is rank ", rank, " of ",
          generation_->roster.size(), " in generation ", generation_->roster.generation);
}

bool ControlPlane::may_regroup() const {
  return parts_.ledger_memory->header().recovery.may_regroup(generation_->roster.generation);
}

bool ControlPlane::report_shortage(const Shortage& shortage, const std::string& particulars) {
  if (generation_->is_starved) return true;
  if (generation_->roster.size() == 1 || !may_regroup()) return false;
  generation_->shortage = shortage.cause.detail + particulars;
  generation_->is_starved = true;
  tell_agent(shortage);
  generation_->ledger.raise_alarm(shortage.cause);
  return true;
}

bool ControlPlane::report_lack(const char* resource, const std::string& message) {
  const Cause cause{Reason::lost, concat("ran out of ", resource)};
  note_lack();
  return report_shortage({cause, message}, "; " + message);
}

void ControlPlane::note_lack() {
  if (generation_ && may_regroup()) conduct().has_starved = true;
}

void ControlPlane::report_trouble() {
  Ledger& ledger = generation_->ledger;
  if (switchboard_.shortage && !ledger.is_halted()) {
    const std::string message =
        concat(name_ranks(generation_->roster, {generation_->self}), ' ', *switchboard_.shortage);
    if (!report_lack(switchboard_.lacking, message)) ledger.raise_alarm({Reason::aborted, message});
  }
  for (const FromProcess& message : link_broker_->take_messages()) tell_agent(message);
  const std::optional<Cause> cause = ledger.take_cause();
  // Taken after the cause and sent before it, so that the agent knows of the link that it is about.
  for (const Rank peer : ledger.take_silent_links().ranks()) tell_agent(SilentLink{peer});
  if (!cause || ledger.verdict()) return;
  if (!parts_.agent.channel) ledger.rule({*cause}, {});
  tell_agent(*cause);
}

void ControlPlane::report_pace(Time now) {
  if (next_pace_ == never) return;
  switchboard_.wake_by(stop_meter_.look(switchboard_.poller.interruptions(), now));
  parts_.observer.set_time_stopped(stop_meter_.so_far());
  if (now >= next_pace_) {
    next_pace_ = now + Pace::interval;
    const std::optional<Pace> pace = parts_.observer.take_pace(now);
    if (pace && (pace->delivered > 0 || !pace->paths.empty())) tell_agent(*pace);
  }
  switchboard_.wake_by(next_pace_);
}

void ControlPlane::ask_to_regroup(const RegroupRequest& request) {
  refusal_.reset();
  is_regrouping_ = true;
  if (parts_.agent.channel) return tell_agent(request);
  generation_->ledger.rule({regroup_cause()}, {});
  enter(SharedRoster{generation_->roster.to_roster().after({.news = request.news})});
}

void ControlPlane::tell_agent(const FromProcess& message) {
  if (parts_.agent.channel) parts_.agent.channel->send(wire::encode(bootstrap::ToAgent{message}));
}

void ControlPlane::leave(Time now, Leave notice) {
  if (leave_by_) return;
  leave_by_ = parts_.agent.is_side_process ? now + switchboard_.timeouts.for_one_connection() : now;
  switchboard_.wake_by(now);
  if (generation_) report_trouble();
  tell_agent(notice);
  const bool is_drained = parts_.ledger_memory->header().conduct.is_drained;
  while (!operators_.empty()) {
    const auto& [id, waiting] = *operators_.begin();
    const bool is_done = is_drained && waiting.awaits_drain;
    answer_order({id, is_done ? "" : "the program ended or failed first. See its log"});
  }
  if (generation_)
    generation_->ledger.rule({{Reason::misuse, "this process has left the job"}}, {});
  wait_tracer_.reset();
  presence_check_.reset();
  deadlock_watch_.reset();
  link_broker_.reset();
  switchboard_.kept.close_all();
  receptions_.clear();
  early_callers_.clear();
}

bool ControlPlane::has_left(Time now) const {
  return leave_by_ && !switchboard_.is_hanging_up() &&
         (now >= *leave_by_ || parts_.agent.channel->is_closed());
}

void ControlPlane::answer_callers(Time now) {
  // Callers that were put off would call again and again, and keep a busy agent from sending it.
  if (parts_.is_member && !generation_) return;
  for (Reception& reception : receptions_) {
    try {
      answer_early_callers(now);
      for (Caller& caller : reception.step(now)) {
        if (!is_an_echo(caller)) {
          answer(std::move(caller), now);
          continue;
        }
        caller.channel->send(caller.introduction);
        reception.take_back(std::move(caller.channel), now);
      }
      switchboard_.wake_by(reception.deadline());
    } catch (const os::Exhausted& error) {
      // Whoever is left waiting may be a stranger, which is no reason to fail a running epoch. It
      // matters only to an errand.
      switchboard_.note_shortage(error);
      switchboard_.wake_by(now + retry_after_shortage);
    }
  }
  if (is_asked_about_queue_ && std::ranges::all_of(receptions_, &Reception::has_taken_all)) {
    is_asked_about_queue_ = false;
    tell_agent(QueueEmptied{});
  }
}

void ControlPlane::answer_early_callers(Time now) {
  const bool awaits_roster = is_regrouping_ && !refusal_;
  while (!early_callers_.empty()) {
    const Time until = early_callers_.front().until;
    if (awaits_roster && now < until) return switchboard_.wake_by(until);
    Caller caller = std::move(early_callers_.front().caller);
    early_callers_.pop_front();
    // A caller says nothing more before it is answered. One that has hung up will call again.
    if (caller.channel->receive() || caller.channel->is_closed()) continue;
    awaits_roster ? put_off(std::move(caller), now) : answer(std::move(caller), now);
  }
}

void ControlPlane::put_off(Caller caller, Time now) {
  tell(*caller.channel, Later{});
  switchboard_.hang_up(std::move(caller.channel), now);
}

void ControlPlane::take_order(const Order& order, std::unique_ptr<Channel> channel) {
  operators_[order.id] = {std::move(channel), order.is_drain()};
  Order stamped = order;
  stamped.received_ticks = Clock::now().time_since_epoch().count();
  if (parts_.agent.channel) return tell_agent(stamped);
  answer_order({order.id, "the job has only one process"});
}

void ControlPlane::answer_order(const OrderReply& reply) {
  std::unique_ptr<Channel> channel = std::move(operators_.extract(reply.id).mapped().channel);
  channel->send(wire::encode(insight::Reply{reply}));
  switchboard_.hang_up(std::move(channel), Clock::now());
}

std::optional<Message> ControlPlane::reply_to(const Message& question) {
  const auto is_ours = [&](const auto* ask) {
    return ask != nullptr && generation_ && ask->roster_id == generation_->roster.id;
  };
  if (const auto* const ask = std::get_if<AskWait>(&question))
    return is_ours(ask) ? deadlock_watch_->answer(*ask, Clock::now()) : WaitReport{};
  if (const auto* const ask = std::get_if<AskPresence>(&question); is_ours(ask))
    return presence_check_->answer(*ask, Clock::now());
  if (const auto* const ask = std::get_if<AskQueue>(&question); is_ours(ask))
    return wait_tracer_->answer(*ask, Clock::now());
  if (const auto* const ask = std::get_if<AskDone>(&question); is_ours(ask))
    return DoneReport{generation_->ledger.progress_of(ask->conveyor).done};
  return std::nullopt;
}

void ControlPlane::answer(Caller caller, Time now) {
  if (caller.channel->callee().purpose == Purpose::status) {
    const auto question = wire::decode<insight::Question>(caller.introduction);
    if (const Order* const order = question ? std::get_if<Order>(&*question) : nullptr)
      return take_order(*order, std::move(caller.channel));
    if (link_broker_) parts_.observer.set_detours(link_broker_->detoured_peers().ranks());
    const auto reply = parts_.observer.answer(caller.introduction, now);
    if (!reply) return;
    caller.channel->send(*reply);
    return switchboard_.hang_up(std::move(caller.channel), now);
  }
  const auto message = wire::decode<Message>(caller.introduction);
  if (!message) return;
  if (const std::optional<Message> reply = reply_to(*message)) {
    tell(*caller.channel, *reply);
    return switchboard_.hang_up(std::move(caller.channel), now);
  }
  const Hello* const hello = std::get_if<Hello>(&*message);
  if (hello == nullptr || hello->to != parts_.self.incarnation) return;
  if (!generation_ || hello->roster_id != generation_->roster.id) {
    if (!is_regrouping_ || refusal_) return put_off(std::move(caller), now);
    const Time until = now + switchboard_.timeouts.timeout / early_calls_per_timeout;
    early_callers_.push_back({std::move(caller), until});
    return switchboard_.wake_by(until);
  }
  const Rank rank = generation_->roster.rank_of(hello->from);
  if (rank == Roster::newcomer || rank == generation_->self) return;
  switchboard_.note_round_trip(caller.channel->socket());
  link_broker_->welcome(rank, *hello, std::move(caller.channel), now);
  switchboard_.wake_by(now);
}

}  // namespace relay
