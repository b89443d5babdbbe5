#include "membership/agent_core.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"

namespace relay {

AgentCore::AgentCore(Network& network, AgentAddress self, const Timeouts& timeouts,
                     QueueGauge is_queue_full, const TrafficLimits& limits)
    : mesh_(network, std::move(self), timeouts.timeout, limits),
      timeouts_(timeouts),
      most_to_broadcast_(limits.most_to_broadcast),
      queues_(context_, std::move(is_queue_full)) {
  mesh_.set_quorum_rule([this](const std::vector<AgentId>& out) { return is_quorum_without(out); });
}

bool AgentCore::is_quorum_without(const std::vector<AgentId>& out) const {
  if (!membership_) return false;
  const Findings& known = membership_->known();
  AgentSet rest = electorate().everyone() - known.written_off();
  for (const AgentId id : out) {
    if (const std::optional<int> agent = electorate().number_of(id)) rest.erase(*agent);
  }
  return known.is_quorum(rest);
}

void AgentCore::connect_to(const std::vector<AgentAddress>& agents, Time now) {
  for (const AgentAddress& agent : agents) {
    if (agent.id != mesh_.self().id) mesh_.add(agent, now);
  }
}

bool AgentCore::is_connected() const {
  return std::ranges::all_of(mesh_.peers(), [&](AgentId peer) { return is_connected_with(peer); });
}

void AgentCore::forget(AgentId peer) {
  mesh_.forget(peer);
  forget_early_words_of(peer);
}

void AgentCore::forget_early_words_of(AgentId peer) {
  std::erase_if(early_, [&](const Mesh::Event& event) { return event.peer == peer; });
}

void AgentCore::enrol(const Member& member, bool is_applicant, const Timeouts& timeouts,
                      LedgerMemory& ledger) {
  processes_.enrol(member, is_applicant, ledger);
  if (!std::exchange(has_own_timeouts_, true)) timeouts_ = timeouts;
  timeouts_.timeout = std::min(timeouts_.timeout, timeouts.timeout);
  timeouts_.pause_limit = shorter_limit(timeouts_.pause_limit, timeouts.pause_limit);
  mesh_.set_timeout(timeouts_.timeout);
}

void AgentCore::hear(std::uint64_t incarnation, const FromProcess& message, Time now) {
  LocalProcess& process = processes_.at(incarnation);
  if (std::holds_alternative<RegroupRequest>(message) && !process.is_member())
    return processes_.refuse(process, refusal_of_the_excluded);
  if (!process.is_present) return;
  if (const auto* const query = std::get_if<QueueQuery>(&message)) {
    if (process.rank) queues_.ask(incarnation, query->rank, now);
  } else if (std::holds_alternative<QueueEmptied>(message)) {
    if (std::exchange(process.is_asked_about_queue, false)) ++process.times_emptied;
  } else if (const auto* const pace = std::get_if<Pace>(&message)) {
    if (process.rank) slow_hosts_.hear_process(*pace, now);
  } else if (const auto* const order = std::get_if<Order>(&message)) {
    take_order(process, *order, now);
  } else if (const auto* const failure = std::get_if<FailedHandOver>(&message)) {
    if (process.rank) drain_.hear(*failure, now);
  } else if (process.rank) {
    hear_of_a_link(*process.rank, message, now);
  }
  processes_.hear(process, message, now);
}

void AgentCore::take_order(const LocalProcess& process, const Order& order, Time now) {
  const std::uint64_t incarnation = process.standing.member.incarnation;
  if (process.rank && order.is_eviction()) return evictor_.take(incarnation, order, now);
  std::optional<std::string> objection = "the process that was asked is no longer in the job";
  if (process.rank) {
    objection = order.is_trial
                    ? drain_.objection_to_order({order.to_drain.begin(), order.to_drain.end()}, now)
                    : drain_.order(now, order.to_drain);
  }
  if (!objection && order.is_drain()) drain_.reply_through(incarnation, order);
  processes_.tell({{incarnation}, OrderReply{order.id, objection.value_or("")}});
}

void AgentCore::hear_of_a_link(Rank rank, const FromProcess& message, Time now) {
  const auto is_a_rank = [&](Rank peer) { return peer >= 0 && peer < roster()->size(); };
  const auto agent_of = [&](Rank peer) { return roster()->members[peer].agent; };
  if (const auto* const link = std::get_if<DeadLink>(&message)) {
    if (is_a_rank(link->peer)) report_dead_link(rank, *link);
  } else if (const auto* const call = std::get_if<UnansweredCall>(&message)) {
    if (is_a_rank(call->peer)) membership_->complaints().note_unanswered_call(call->peer, now);
  } else if (const auto* const silent = std::get_if<SilentLink>(&message)) {
    if (is_a_rank(silent->peer)) evictor_.note_silent_link(agent_of(silent->peer), now);
  }
}

void AgentCore::report_dead_link(Rank rank, const DeadLink& link) {
  // Refusals are only for the ruling to judge. A complaint would cost a host, whatever it holds.
  if (link.is_refused) {
    membership_->own_report().refusing.insert(link.peer);
  } else {
    membership_->complaints().note_dead_link(link.peer);
    const AgentId peer = roster()->members[link.peer].agent;
    evictor_.note_dead_link(peer);
    const auto are_most = [](int some, int rest) { return some > 1 && (some - 1) / 2 >= rest; };
    AgentSet& cut_off = membership_->own_report().cut_off;
    if (are_most(link.near_thirds, link.far_thirds)) cut_off.insert(*electorate().number_of(peer));
    if (are_most(link.far_thirds, link.near_thirds)) cut_off.insert(membership_->self());
  }
  processes_.raise_alarm(
      {Reason::broken_link, concat("rank ", rank, " could not connect to ",
                                   name_ranks(*roster(), {link.peer}), " for the timeout")});
}

bool AgentCore::is_hung(std::uint64_t incarnation, Time now) const {
  const LocalProcess& process = processes_.at(incarnation);
  if (!process.is_present || process.is_new || !timeouts_.pause_limit) return false;
  return process.absence(now) >= *timeouts_.pause_limit &&
         (!process.rank || (membership_->ruling() && membership_->is_excluded(*process.rank)));
}

bool AgentCore::has_any_given_up() const {
  return membership_ && membership_->ruling() && membership_->known().has_quitter();
}

std::vector<AgentCore::Notice> AgentCore::step(Time now) {
  if (processes_.need_direct_paths()) mesh_.stop_detours();
  for (const Mesh::Event& event : mesh_.step(lineage_.encode(Ping{}), now)) {
    if (event.message) {
      hear(event.peer, *event.message, now);
    } else {
      repeat_to(event.peer, now);
    }
  }
  leaving_.step(now);
  if (!roster() || leaving_.has_begun()) return processes_.take_notices();

  queues_.answer_for_the_gone();
  third_release_.step(now);
  drain_.keep_applicants_out();
  while (membership_) {
    if (const auto cause = membership_->look_for_trouble(now)) processes_.raise_alarm(*cause);
    watch_for_pauses(now);
    evictor_.make_requests(now);
    drain_.step(now);
    dead_paths_.step(now);
    admissions_.announce_applicants(now);
    // Nobody needs to know of them until there is a regroup.
    if (Report& report = membership_->own_report(); report.cause) {
      report.spare_nodes = processes_.spare_nodes();
      report.holds_nothing = processes_.hold_nothing();
      if (membership_->known().is_end_of_a_dead_link()) processes_.report_partners();
      report.misfit = std::max(report.misfit, processes_.misfit());
      processes_.report_untried();
      report.applicants = processes_.applicants();
      report.expects_applicant = expects_applicant_ && !drain_.has_notice();
    }
    Wishes wishes = processes_.wishes();
    if (wishes.is_ready && admissions_.regroups_for_applicants()) {
      wishes = {.is_ready = true,
                .replacements_due = Time{},
                .news = {.goes_on = true,
                         .has_checkpoints = roster()->has_had_checkpoints,
                         .late_abort = wishes.news.late_abort}};
    }
    if (wishes.is_ready) wishes.outsiders = admissions_.outsiders();
    if (wishes.is_ready) wishes.bridges = bridging_.bridges_left();
    membership_->step(wishes, now);
    evictor_.hear_ruling(now);
    // The ruling may have taken the last heir, and the processes are about to act on it.
    if (membership_->ruling()) drain_.step(now);
    processes_.tell_news();
    if (!membership_->succession()) break;
    succeed(*membership_->succession(), now);
  }
  for (const AgentId peer : admissions_.drop_absent_outsiders()) forget_early_words_of(peer);
  if (was_removed()) processes_.refuse_applicants("this host was removed from the job");
  admissions_.apply(now);
  bridging_.step(now);
  return processes_.take_notices();
}

Time AgentCore::deadline() const {
  if (leaving_.has_begun()) return std::min(mesh_.deadline(), leaving_.deadline());
  const Time of_mesh = std::min(mesh_.deadline(), bridging_.deadline());
  if (!membership_) return std::min(of_mesh, admissions_.deadline());
  return std::min({of_mesh, membership_->deadline(), pauses_->deadline(), evictor_.deadline(),
                   drain_.deadline(), admissions_.deadline()});
}

void AgentCore::hear(AgentId from, const PeerMessage& message, Time now) {
  const PeerMessage::Body& body = message.body;
  if (std::holds_alternative<Ping>(body)) lineage_.send(from, Pong{}, now);
  if (leaving_.has_begun()) return leaving_.hear(message);
  if (const auto* const links = std::get_if<CarriedLinks>(&body))
    return dead_paths_.hear(from, *links);
  if (std::holds_alternative<Pong>(body)) third_release_.note_pong(from);
  if (is_from_a_rival(from, message)) return give_up({electorate().number_of(from).value()});
  if (!roster() || message.generation > roster()->generation)
    return hear_too_early(from, message, now);

  const std::optional<int> agent = electorate().number_of(from);
  admissions_.hear(from, body, now);
  third_release_.hear(from, message, now);
  if (const auto* const others = std::get_if<OtherApplicants>(&body))
    connect_to(others->agents, now);
  if (std::holds_alternative<Farewell>(body)) {
    departed_.insert(from);
    if (message.generation < roster()->generation) note_departure(from, now);
  }
  const auto* const succession = std::get_if<Succession>(&body);
  if (message.roster_id != roster()->id) {
    if (succession == nullptr && !std::holds_alternative<PackedRoster>(body)) {
      lineage_.bring_up_to_date(from, message.roster_id, now);
    }
  } else if (succession != nullptr &&
             roster()->can_be_followed_by(*succession, electorate().size())) {
    // A newcomer may be the only one awake that knows. What a quorum decided holds, whoever tells.
    if (membership_ && !agent && !succession->minority.empty()) return;
    if (membership_ && agent && membership_->is_secession(*agent, *succession))
      return give_up(succession->minority.ranks());
    if (membership_) membership_->hear(agent.value_or(membership_->self()), body, now);
    succeed(*succession, now);
  } else if (agent && membership_) {
    if (std::holds_alternative<PresenceQuery>(body))
      lineage_.send(from, processes_.presence(now), now);
    if (const auto* const theirs = std::get_if<Presence>(&body)) {
      pauses_->hear(*agent, *theirs, now);
      drain_.hear(*theirs, now);
    }
    queues_.hear(from, body, now);
    if (const auto* const pace = std::get_if<Pace>(&body)) slow_hosts_.hear_pace(from, *pace, now);
    if (std::holds_alternative<TooSlow>(body)) slow_hosts_.hear_too_slow(now);
    membership_->hear(*agent, body, now);
  }
}

void AgentCore::give_up(const std::vector<int>& rivals) {
  for (const int agent : rivals) {
    if (agent >= electorate().size()) continue;
    membership_->own_report().given_up.insert(agent);
    rivals_.insert(electorate().id_of(agent));
  }
  processes_.raise_alarm({Reason::lost, "joined another side of the job"});
}

/// With allow_minority, two sides may both admit a newcomer. It joins one, and is lost to the
/// other.
bool AgentCore::is_from_a_rival(AgentId from, const PeerMessage& message) const {
  if (!membership_ || !std::holds_alternative<PackedRoster>(message.body) ||
      message.roster_id == roster()->id || message.generation < roster()->generation)
    return false;
  if (!lineage_.has_only_newcomers(from)) return false;
  // It has joined this generation if it has gone on from there.
  const std::optional<Roster> next = std::get<PackedRoster>(message.body).unpack();
  return !next || next->previous_id != roster()->id;
}

void AgentCore::hear_too_early(AgentId from, const PeerMessage& message, Time now) {
  if (const auto* const packed = std::get_if<PackedRoster>(&message.body);
      packed != nullptr && roster()) {
    // Anyone else may be of a side that went on by itself.
    const bool is_trusted = electorate().number_of(from) && !rivals_.contains(from);
    auto next = is_trusted ? packed->unpack() : std::nullopt;
    if (next && next->generation == message.generation) enter(std::move(*next), now);
    return;
  }
  if (std::holds_alternative<Pong>(message.body) || std::holds_alternative<Ping>(message.body)) {
    // The peer answers this with what was missed.
    if (roster()) lineage_.send(from, Pong{}, now);
    return;
  }
  early_.push_back({from, message});
  hear_too_early(from, {message.roster_id, message.generation, Pong{}}, now);
}

/// One that left before it knew of this generation has cast no vote in it.
void AgentCore::note_departure(AgentId peer, Time now) {
  const std::optional<int> agent = electorate().number_of(peer);
  if (!agent || !membership_) return;
  membership_->hear(*agent, Farewell{{.version = 1, .cause = leaving_cause(), .has_left = true}},
                    now);
}

void AgentCore::repeat_to(AgentId peer, Time now) {
  if (!roster()) return;
  lineage_.repeat_to(peer, now);
  leaving_.repeat_to(peer, now);
  if (leaving_.has_begun()) return;
  lineage_.send(peer, Pong{}, now);
  admissions_.repeat_to(peer, now);
  dead_paths_.repeat_to(peer, now);

  const std::optional<int> agent = electorate().number_of(peer);
  if (!agent || !membership_) return;
  membership_->repeat_to(*agent, now);
  pauses_->ask_again(*agent, now);
  queues_.repeat_to(peer, now);
  lineage_.send(peer, processes_.presence(now), now);
}

void AgentCore::succeed(Succession succession, Time now) {
  admissions_.pass_on(succession, now);
  processes_.hear(succession);
  if (!succession.minority.empty()) lineage_.note_secession(succession);
  if (membership_ && succession.taken_along.contains(membership_->self())) drain_.take_along(now);
  Roster next = roster()->after(succession);
  enter(std::move(next), now, std::move(succession));
}

void AgentCore::enter(Roster next, Time now, std::optional<Succession> succession) {
  LocalProcesses::RanksByIncarnation ranks;
  for (Rank rank = 0; rank < next.size(); ++rank) ranks[next.members[rank].incarnation] = rank;
  // A succession that was voted for before an agent died still has it, and those that saw it die
  // may not be in the next generation.
  std::vector<AgentId> dead;
  if (membership_) {
    for (const int agent : membership_->known().dead.ranks())
      dead.push_back(electorate().id_of(agent));
    evictor_.close_generation(now);
    close_generation(ranks);
  } else if (roster()) {
    leaving_.note_unmet_members();
  }
  lineage_.advance(std::move(next), std::move(succession));
  mesh_.set_members(electorate().list());
  mesh_.call_members(now);
  for (const AgentAddress& agent : roster()->agents) {
    if (!electorate().number_of(agent.id)) connect_to({agent}, now);
  }
  admissions_.open_generation(now);
  rivals_.clear();

  if (electorate().number_of(mesh_.self().id)) {
    membership_.emplace(*roster(), electorate(), mesh_, most_to_broadcast_);
    if (roster()->pause_limit_ms)
      timeouts_.pause_limit = pause_limit_from(roster()->pause_limit_ms);
    pauses_.emplace(*roster(), *membership_, timeouts_);
    processes_.admit(ranks);
  }
  evictor_.open_generation(now);
  for (const AgentId id : dead) {
    const std::optional<int> agent = electorate().number_of(id);
    if (!membership_ || !agent || id == mesh_.self().id) continue;
    membership_->own_report().gone.insert(*agent);
    membership_->own_report().dead.insert(*agent);
    processes_.raise_alarm(crash_cause());
  }
  for (const AgentId peer : std::exchange(departed_, {})) note_departure(peer, now);
  for (const Mesh::Event& event : std::exchange(early_, {})) hear(event.peer, *event.message, now);
}

void AgentCore::close_generation(const LocalProcesses::RanksByIncarnation& staying) {
  leaving_.close_generation();
  third_release_.close_generation();
  processes_.close_generation(staying);
  slow_hosts_.close_generation();
  drain_.close_generation();
  dead_paths_.close_generation();
  bridging_.close_generation();
  queues_.close_generation();
  pauses_.reset();
  membership_.reset();
}

void AgentCore::watch_for_pauses(Time now) {
  if (now < pauses_->deadline()) return;
  const Report& report = membership_->own_report();
  const auto count_given_up = [&] { return report.expelled.count() + report.given_up.count(); };
  const int before = count_given_up();
  const std::optional<std::string> line = pauses_->review(processes_.presence(now), now);
  if (count_given_up() > before)
    processes_.raise_alarm({Reason::lost, "was paused for longer than the pause limit"});
  if (!line) return;
  const auto waiting = std::ranges::find_if(processes_, [&](const auto& entry) {
    return entry.second.is_member() && entry.second.absence(now) < PauseMonitor::lapse;
  });
  if (waiting != processes_.end()) processes_.tell({{waiting->first}, Warning{*line}});
}

bool AgentCore::is_regroup_overdue(Time now) const {
  return membership_ && timeouts_.pause_limit && !membership_->known().awaits_replacements() &&
         membership_->known().alarmed_at < now - 2 * *timeouts_.pause_limit;
}

bool AgentCore::is_needed(bool can_be_replaced) const {
  const auto was_lost = [&](const auto& entry) {
    const LocalProcess& process = entry.second;
    // Of two agents, each is a quorum once the other has left, but not if that stays and dies.
    return process.rank && !process.is_present &&
           (!process.has_left || (process.has_left_excluded && electorate().size() > 2));
  };
  const bool is_vote_needed = membership_ && std::ranges::any_of(processes_, was_lost) &&
                              membership_->needs_own_vote(can_be_replaced);
  return !leaving_.has_begun() && (is_vote_needed || bridging_.is_needed()) && has_members_left();
}

bool AgentCore::is_vacated() const {
  const auto has_gone_in_order = [](const auto& entry) {
    const LocalProcess& process = entry.second;
    return !process.is_present && (process.has_left || !process.rank);
  };
  return membership_ && !electorate().ranks_of(membership_->self()).empty() &&
         !expects_applicant_ && std::ranges::all_of(processes_, has_gone_in_order) && !is_needed();
}

}  // namespace relay
