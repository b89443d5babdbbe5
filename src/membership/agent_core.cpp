#include "membership/agent_core.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"

namespace relay {
namespace {

constexpr const char* excluded =
    "the others have named this process lost. Start it again to have it readmitted";

/// A request goes to everyone, so changes are gathered for this long.
constexpr Duration request_delay = 50ms;

/// Notices come in groups, and one to all hosts must not fail an epoch. The job runs on meanwhile.
constexpr Duration time_to_gather_notices = 500ms;

bool is_absent(const PeerStatus& status) {
  return status.is_gone || status.is_unreachable();
}

}  // namespace

AgentCore::AgentCore(Network& network, AgentAddress self, const Timeouts& timeouts,
                     QueueGauge is_queue_full, const TrafficLimits& limits)
    : mesh_(network, std::move(self), timeouts.timeout, limits),
      timeouts_(timeouts),
      most_to_broadcast_(limits.most_to_broadcast),
      is_queue_full_(std::move(is_queue_full)) {}

void AgentCore::expect(std::shared_ptr<const AgentList> agents, Time now) {
  mesh_.set_members(std::move(agents));
  mesh_.choose_ties(now);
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
  std::erase_if(early_, [&](const Mesh::Event& event) { return event.peer == peer; });
}

void AgentCore::enrol(const Member& member, bool is_applicant, const Timeouts& timeouts,
                      LedgerMemory& ledger) {
  processes_[member.incarnation] = {.standing = {member, is_applicant}, .ledger = &ledger};
  if (!std::exchange(has_own_timeouts_, true)) timeouts_ = timeouts;
  timeouts_.timeout = std::min(timeouts_.timeout, timeouts.timeout);
  if (timeouts.pause_limit) {
    timeouts_.pause_limit =
        std::min(*timeouts.pause_limit, timeouts_.pause_limit.value_or(Duration::max()));
  }
  mesh_.set_timeout(timeouts_.timeout);
}

void AgentCore::hear(std::uint64_t incarnation, const FromProcess& message, Time now) {
  Process& process = processes_.at(incarnation);
  if (std::holds_alternative<RegroupRequest>(message) && !process.is_member())
    return refuse(process, excluded);
  if (!process.is_present) return;
  if (const auto* const cause = std::get_if<Cause>(&message)) {
    if (process.rank && !process.request) raise_alarm(*cause);
  } else if (const auto* const link = std::get_if<DeadLink>(&message)) {
    if (process.rank && link->peer >= 0 && link->peer < roster_->size())
      report_dead_link(*process.rank, link->peer);
  } else if (const auto* const call = std::get_if<UnansweredCall>(&message)) {
    if (process.rank && call->peer >= 0 && call->peer < roster_->size())
      membership_->note_unanswered_call(call->peer, now);
  } else if (const auto* const query = std::get_if<QueueQuery>(&message)) {
    if (process.rank) ask_about_queue(incarnation, query->rank, now);
  } else if (std::holds_alternative<QueueEmptied>(message)) {
    if (std::exchange(process.is_asked_about_queue, false)) ++process.times_emptied;
  } else if (const auto* const silent = std::get_if<SilentLink>(&message)) {
    if (process.rank && !has_judged_links_ && silent->peer >= 0 && silent->peer < roster_->size())
      deaf_links_.note_silence(roster_->members[silent->peer].agent, now, silent->is_full);
  } else if (const auto* const stalled = std::get_if<StalledLink>(&message)) {
    if (process.rank && stalled->peer >= 0 && stalled->peer < roster_->size())
      mesh_.watch(roster_->members[stalled->peer].agent, now);
  } else if (const auto* const proven = std::get_if<ProvenLink>(&message)) {
    if (process.rank && !has_judged_links_ && proven->peer >= 0 && proven->peer < roster_->size())
      deaf_links_.note_proof(roster_->members[proven->peer].agent, proven->is_full);
  } else if (const auto* const request = std::get_if<RegroupRequest>(&message)) {
    process.request = *request;
    process.asked_at = now;
    process.standing.is_carrying_on = true;
    const char* const why = request->news.asks_for_hand_over
                                ? "a process is leaving, and hands over its state first"
                                : "a process called regroup()";
    if (!has_told_ruling_) raise_alarm({Reason::regrouping, why});
  } else if (const auto* const shortage = std::get_if<Shortage>(&message)) {
    if (!process.rank) return;
    Report& report = membership_->own_report();
    if (report.starved.empty()) report.shortage = *shortage;
    report.starved.insert(*process.rank);
    raise_alarm(shortage->cause);
  } else if (const auto* const pace = std::get_if<Pace>(&message)) {
    if (auto own = process.rank ? paces_.hear_process(*pace, now) : std::nullopt)
      hear_pace(mesh_.self().id, std::move(*own), now);
  } else if (const auto* const order = std::get_if<Order>(&message)) {
    std::optional<std::string> objection = "the process that was asked is no longer in the job";
    if (process.rank)
      objection = order->is_drain() ? drain(now) : evict(order->to_evict, spare_nodes());
    notices_.push_back({{incarnation}, OrderReply{order->id, objection.value_or("")}});
  } else if (std::holds_alternative<FailureSeen>(message)) {
    process.standing.has_failed = true;
    process.standing.is_carrying_on = false;
  } else if (const auto* const leave = std::get_if<Leave>(&message)) {
    process.has_left = true;
    process.has_called_leave = !leave->is_implicit;
    process.has_left_excluded = process.rank && membership_->is_excluded(*process.rank);
    note_exit(incarnation);
  }
}

void AgentCore::note_exit(std::uint64_t incarnation, bool is_orderly) {
  Process& process = processes_.at(incarnation);
  if (!std::exchange(process.is_present, false)) return;
  process.has_exited_in_order = is_orderly;
  if (process.rank && process.standing.has_failed && !process.request &&
      process.ledger->header().conduct.has_chosen_to_end)
    membership_->own_report().has_quitter = true;
  process.standing.is_carrying_on = false;
  process.request.reset();
  if (process.rank) report_exit(process);
}

void AgentCore::report_exit(const Process& process) {
  Report& report = membership_->own_report();
  report.exited.insert(*process.rank);
  if (!process.has_left)
    return raise_alarm(process.has_exited_in_order ? exit_cause() : crash_cause());
  if (!process.was_refused) report.left.insert(*process.rank);
  if (!process.was_refused && process.has_called_leave) report.withdrawn.insert(*process.rank);
  if (has_told_ruling_) report.dismissed.insert(*process.rank);
  if (report.cause) return;
  auto [done, possible, made] = process.ledger->read();
  // It may have been told of its last epoch by this agent, and not by the endgame.
  if (leavers_) raise_to(done, leavers_->done);
  raise_to(report.done, done);
  if (!report.done_by_leavers) {
    report.done_by_leavers = done;
    report.made_by_leavers = made;
  }
  lower_to(report.made_by_leavers, made);
  lower_to(*report.done_by_leavers, done);
}

void AgentCore::report_dead_link(Rank rank, Rank peer) {
  membership_->note_dead_link(peer);
  raise_alarm({Reason::broken_link, concat("rank ", rank, " could not connect to ",
                                           name_ranks(*roster_, {peer}), " for the timeout")});
}

void AgentCore::ask_about_queue(std::uint64_t process, Rank rank, Time now) {
  if (rank < 0 || rank >= roster_->size()) return;
  const bool is_first = !queue_askers_.contains(rank);
  queue_askers_[rank].insert(process);
  const AgentId agent = roster_->members[rank].agent;
  if (agent == mesh_.self().id) return pass_on(queue_state(rank));
  if (is_first) send(agent, QueueQuery{rank}, now);
}

void AgentCore::hear_about_queue(AgentId from, const PeerMessage::Body& message, Time now) {
  const auto is_of = [&](AgentId agent, Rank rank) {
    return rank >= 0 && rank < roster_->size() && roster_->members[rank].agent == agent;
  };
  if (const auto* const query = std::get_if<QueueQuery>(&message)) {
    if (!is_of(mesh_.self().id, query->rank)) return;
    queues_asked_by_[from].insert(query->rank);
    send(from, queue_state(query->rank), now);
  } else if (const auto* const state = std::get_if<QueueState>(&message)) {
    if (is_of(from, state->rank)) pass_on(*state);
  }
}

void AgentCore::repeat_about_queues(AgentId peer, Time now) {
  for (const auto& [rank, askers] : queue_askers_) {
    if (roster_->members[rank].agent == peer) send(peer, QueueQuery{rank}, now);
  }
  if (!queues_asked_by_.contains(peer)) return;
  for (const Rank rank : queues_asked_by_.at(peer).ranks()) send(peer, queue_state(rank), now);
}

QueueState AgentCore::queue_state(Rank rank) {
  const Member& member = roster_->members[rank];
  QueueState state{rank, is_queue_full_ && is_queue_full_(member)};
  const auto found = processes_.find(member.incarnation);
  if (found == processes_.end()) return state;
  Process& process = found->second;
  if (process.is_present && !std::exchange(process.is_asked_about_queue, true))
    notices_.push_back({{member.incarnation}, QueueQuery{rank}});
  state.times_emptied = process.times_emptied;
  return state;
}

void AgentCore::pass_on(const QueueState& state) {
  const auto askers = queue_askers_.extract(state.rank);
  if (askers) notices_.push_back({{askers.mapped().begin(), askers.mapped().end()}, state});
}

/// An agent that has left in good order raises no alarm, and will never answer.
void AgentCore::answer_for_the_gone() {
  for (auto next = queue_askers_.begin(); next != queue_askers_.end();) {
    const Rank rank = next++->first;
    if (mesh_.status_of(roster_->members[rank].agent).is_gone) pass_on({rank});
  }
}

void AgentCore::judge_silent_links(Time now) {
  Report& report = membership_->own_report();
  if (!report.cause || std::exchange(has_judged_links_, true)) return;
  const std::vector<AgentId> dead = deaf_links_.judge(roster_->generation, now);
  if (dead.empty()) return;
  report.is_suspect = deaf_links_.is_under_suspicion(roster_->generation);
  for (const AgentId peer : dead) {
    const std::optional<int> agent = electorate_->number_of(peer);
    if (agent && *agent != membership_->self()) membership_->note_deaf_link(*agent);
  }
}

bool AgentCore::is_carrying_on() const {
  return std::ranges::any_of(processes_, [](const auto& entry) {
    return entry.second.rank && entry.second.standing.is_carrying_on;
  });
}

bool AgentCore::is_hung(std::uint64_t incarnation, Time now) const {
  const Process& process = processes_.at(incarnation);
  if (!process.is_present || process.is_new || !timeouts_.pause_limit) return false;
  return process.absence(now) >= *timeouts_.pause_limit &&
         (!process.rank || (membership_->ruling() && membership_->is_excluded(*process.rank)));
}

bool AgentCore::has_any_given_up() const {
  return membership_ && membership_->ruling() && membership_->has_quitter();
}

std::vector<AgentCore::Notice> AgentCore::step(Time now) {
  for (const Mesh::Event& event : mesh_.step(encode(Ping{}), now)) {
    if (event.message) {
      hear(event.peer, *event.message, now);
    } else {
      repeat_to(event.peer, now);
    }
  }
  farewells_.step(now);
  if (is_farewell_held_ && farewells_.missed()) finish_leaving(now);
  if (farewell_) refuse_applicants("this node has left the job, as all its members have");
  if (!roster_ || farewell_) return std::exchange(notices_, {});

  survey_.step(now);
  answer_for_the_gone();
  publish_lateness(now);
  while (membership_) {
    if (const auto cause = membership_->look_for_trouble(now)) raise_alarm(*cause);
    watch_for_pauses(now);
    apply_short_timeout(now);
    follow_notice(now);
    announce_applicants();
    judge_silent_links(now);
    // Nobody needs to know of them until there is a regroup.
    if (Report& report = membership_->own_report(); report.cause) {
      report.applicants = applicants();
      report.expects_applicant = expects_applicant_;
    }
    membership_->step(wishes(), now);
    // The ruling may have taken the last heir, and the processes are about to act on it.
    if (membership_->ruling()) follow_notice(now);
    tell_processes();
    if (!membership_->succession()) break;
    succeed(*membership_->succession(), now);
  }
  look_after_applicants(now);
  return std::exchange(notices_, {});
}

Time AgentCore::deadline() const {
  const Time of_mesh = std::min(mesh_.deadline(), farewells_.deadline());
  if (farewell_) return of_mesh;
  if (!membership_) return std::min(of_mesh, request_due_);
  return std::min({of_mesh, survey_.deadline(), membership_->deadline(), pauses_->deadline(),
                   short_timeout_.deadline(), notice_due_});
}

void AgentCore::hear(AgentId from, const PeerMessage& message, Time now) {
  const PeerMessage::Body& body = message.body;
  if (std::holds_alternative<Ping>(body)) send(from, Pong{}, now);
  if (hear_of_farewells(from, body, now) || farewell_ || survey_.hear(from, body, now)) return;
  if (is_from_a_rival(from, message)) return give_up({electorate_->number_of(from).value()});
  if (!roster_ || message.generation > roster_->generation)
    return hear_too_early(from, message, now);

  const std::optional<int> agent = electorate_->number_of(from);
  if (const auto* const request = std::get_if<JoinRequest>(&body); request != nullptr && !agent) {
    if (join_requests_.insert_or_assign(from, *request).second) introduce(from, now);
  } else if (const auto* const others = std::get_if<OtherApplicants>(&body)) {
    connect_to(others->agents, now);
  }
  if (std::holds_alternative<Farewell>(body)) {
    departed_.insert(from);
    if (message.generation < roster_->generation) note_departure(from, now);
  }
  const auto* const succession = std::get_if<Succession>(&body);
  if (message.roster_id != roster_->id) {
    if (succession == nullptr && !std::holds_alternative<PackedRoster>(body)) {
      bring_up_to_date(from, message.roster_id, now);
    }
  } else if (succession != nullptr && succession->fits(roster_->size(), electorate_->size())) {
    // A newcomer may be the only one awake that knows. What a quorum decided holds, whoever tells.
    if (membership_ && !agent && !succession->minority.empty()) return;
    if (membership_ && agent && membership_->is_secession(*agent, *succession))
      return give_up(succession->minority.ranks());
    if (membership_) membership_->hear(agent.value_or(membership_->self()), body, now);
    succeed(*succession, now);
  } else if (agent && membership_) {
    if (std::holds_alternative<PresenceQuery>(body)) send(from, presence(now), now);
    if (const auto* const theirs = std::get_if<Presence>(&body))
      pauses_->hear(*agent, *theirs, now);
    hear_about_queue(from, body, now);
    if (const auto* const pace = std::get_if<Pace>(&body)) hear_pace(from, *pace, now);
    if (std::holds_alternative<TooSlow>(body)) hear_too_slow(now);
    membership_->hear(*agent, body, now);
  }
}

bool AgentCore::hear_of_farewells(AgentId from, const PeerMessage::Body& message, Time now) {
  if (const auto* const words = std::get_if<LastWords>(&message)) {
    if (words->author != from) return true;
    hear_last_words(*words, now);
    // One that is behind does not know all who are to be told.
    if (membership_ && words->generation <= roster_->generation) farewells_.take(*words, now);
  } else if (const auto* const farewells = std::get_if<Farewells>(&message)) {
    for (const LastWords& theirs : farewells->words) hear_last_words(theirs, now);
    for (const AgentId leaver : farewells->others) mesh_.release(leaver);
  } else if (const auto* const receipt = std::get_if<FarewellReceipt>(&message)) {
    farewells_.hear(from, *receipt);
  } else {
    return false;
  }
  return true;
}

void AgentCore::hear_last_words(const LastWords& words, Time now) {
  if (words.author == mesh_.self().id || words.generation < 0) return;
  mesh_.release(words.author);
  if (words.succession)
    hear(words.author, {words.previous_id, words.generation - 1, *words.succession}, now);
  hear(words.author, {words.roster_id, words.generation, words.farewell}, now);
}

void AgentCore::give_up(const std::vector<int>& rivals) {
  for (const int agent : rivals) {
    if (agent >= electorate_->size()) continue;
    membership_->own_report().given_up.insert(agent);
    rivals_.insert(electorate_->id_of(agent));
  }
  raise_alarm({Reason::lost, "joined another side of the job"});
}

/// With allow_minority, two sides may both admit a newcomer. It joins one, and is lost to the
/// other.
bool AgentCore::is_from_a_rival(AgentId from, const PeerMessage& message) const {
  if (!membership_ || !std::holds_alternative<PackedRoster>(message.body) ||
      message.roster_id == roster_->id || message.generation < roster_->generation)
    return false;
  const std::optional<int> agent = electorate_->number_of(from);
  const auto is_new = [&](Rank rank) { return roster_->previous_ranks[rank] == Roster::newcomer; };
  if (!agent || roster_->generation == 0 ||
      !std::ranges::all_of(electorate_->ranks_of(*agent).ranks(), is_new))
    return false;
  // It has joined this generation if it has gone on from there.
  const std::optional<Roster> roster = std::get<PackedRoster>(message.body).unpack();
  return !roster || roster->previous_id != roster_->id;
}

void AgentCore::hear_too_early(AgentId from, const PeerMessage& message, Time now) {
  if (const auto* const packed = std::get_if<PackedRoster>(&message.body);
      packed != nullptr && roster_) {
    // Anyone else may be of a side that went on by itself.
    const bool is_trusted = electorate_->number_of(from) && !rivals_.contains(from);
    auto roster = is_trusted ? packed->unpack() : std::nullopt;
    if (roster && roster->generation == message.generation) enter(std::move(*roster), now);
    return;
  }
  if (std::holds_alternative<Pong>(message.body) || std::holds_alternative<Ping>(message.body)) {
    // The peer answers this with what was missed.
    if (roster_) send(from, Pong{}, now);
    return;
  }
  early_.push_back({from, message});
  hear_too_early(from, {message.roster_id, message.generation, Pong{}}, now);
}

void AgentCore::bring_up_to_date(AgentId peer, std::uint64_t its_roster, Time now) {
  if (its_roster != 0 && informed_.insert({peer, its_roster}).second)
    send_what_followed(peer, its_roster, now);
}

void AgentCore::send_what_followed(AgentId peer, std::uint64_t its_roster, Time now) {
  if (succession_ && its_roster == roster_->previous_id) {
    mesh_.send(peer, wire::encode(PeerMessage{its_roster, roster_->generation - 1, *succession_}),
               now);
  } else {
    for (const wire::Bytes& secession : secessions_) mesh_.send(peer, secession, now);
    send(peer, PackedRoster{*roster_}, now);
  }
}

/// One that left before it knew of this generation has cast no vote in it.
void AgentCore::note_departure(AgentId peer, Time now) {
  const std::optional<int> agent = electorate_->number_of(peer);
  if (!agent || !membership_) return;
  membership_->hear(*agent, Farewell{{.version = 1, .cause = leaving_cause(), .has_left = true}},
                    now);
}

void AgentCore::introduce(AgentId outsider, Time now) {
  OtherApplicants others;
  for (const auto& [id, request] : join_requests_) {
    if (id != outsider) others.agents.push_back(mesh_.address_of(id));
  }
  if (!others.agents.empty()) send(outsider, std::move(others), now);
}

void AgentCore::repeat_to(AgentId peer, Time now) {
  if (!roster_) return;
  // If it is behind, it must hear so afresh. And now, since the link may be full whenever it asks.
  std::erase_if(informed_, [&](const auto& entry) {
    if (entry.first == peer) send_what_followed(peer, entry.second, now);
    return entry.first == peer;
  });
  farewells_.repeat_to(peer, now);
  if (farewell_) {
    // This agent may be the last that could tell it the ruling.
    if (membership_ && membership_->decision()) send(peer, *membership_->decision(), now);
    return say_farewell(peer, now);
  }
  send(peer, Pong{}, now);
  survey_.repeat_to(peer, now);
  if (join_requests_.contains(peer)) introduce(peer, now);

  const std::optional<int> agent = electorate_->number_of(peer);
  if (!agent) return;
  if (!membership_) return send(peer, own_request_, now);
  membership_->repeat_to(*agent, now);
  pauses_->ask_again(*agent, now);
  repeat_about_queues(peer, now);
  send(peer, presence(now), now);
}

void AgentCore::send(AgentId peer, PeerMessage::Body message, Time now) {
  mesh_.send(peer, encode(std::move(message)), now);
}

wire::Bytes AgentCore::encode(PeerMessage::Body message) const {
  if (!roster_) return wire::encode(PeerMessage{0, -1, std::move(message)});
  return wire::encode(PeerMessage{roster_->id, roster_->generation, std::move(message)});
}

void AgentCore::succeed(Succession succession, Time now) {
  // The agent that saw it decided has told the others, but not the outsiders.
  for (const auto& [outsider, request] : join_requests_) send(outsider, succession, now);
  if (!succession.minority.empty()) secessions_.push_back(encode(succession));
  Roster next = roster_->after(succession);
  enter(std::move(next), now, std::move(succession));
}

void AgentCore::enter(Roster roster, Time now, std::optional<Succession> succession) {
  std::unordered_map<std::uint64_t, Rank> ranks;
  for (Rank rank = 0; rank < roster.size(); ++rank) ranks[roster.members[rank].incarnation] = rank;
  // A succession that was voted for before an agent died still has it, and those that saw it die
  // may not be in the next generation.
  std::vector<AgentId> dead;
  if (membership_) {
    for (const int agent : membership_->dead().ranks()) dead.push_back(electorate_->id_of(agent));
    for (const int agent : membership_->dropped_early().ranks())
      dropped_early_.insert(electorate_->id_of(agent));
    close_generation(ranks);
  }
  seating_ =
      seater_ ? seater_(std::move(roster)) : std::make_shared<const Seating>(std::move(roster));
  roster_ = &seating_->roster;
  electorate_ = &seating_->electorate;
  succession_ = std::move(succession);
  mesh_.set_members(electorate_->list());
  mesh_.make_ties(now);
  for (const AgentAddress& agent : roster_->agents) {
    if (!electorate_->number_of(agent.id)) connect_to({agent}, now);
  }
  std::erase_if(join_requests_,
                [&](const auto& entry) { return electorate_->number_of(entry.first).has_value(); });
  std::erase_if(dropped_early_, [&](AgentId id) { return electorate_->number_of(id).has_value(); });
  own_request_ = {};
  informed_.clear();
  rivals_.clear();

  if (electorate_->number_of(mesh_.self().id)) {
    membership_.emplace(*roster_, *electorate_, mesh_, most_to_broadcast_);
    pauses_.emplace(*roster_, *membership_, timeouts_);
    admit(ranks);
    // A succession may have overtaken the order. Nothing has been committed since it was judged.
    evict(std::exchange(evicted_, {}), RecoveryFlags::any_number);
    for (const AgentId id : dead) {
      const std::optional<int> agent = electorate_->number_of(id);
      if (!agent || id == mesh_.self().id) continue;
      membership_->own_report().gone.insert(*agent);
      membership_->own_report().dead.insert(*agent);
      raise_alarm(crash_cause());
    }
  }
  for (const AgentId peer : std::exchange(departed_, {})) note_departure(peer, now);
  for (const Mesh::Event& event : std::exchange(early_, {})) hear(event.peer, *event.message, now);
}

void AgentCore::close_generation(const RanksByIncarnation& staying) {
  // The others may have gone on before this agent heard that anything was wrong.
  Ruling ruling{.verdict = {crash_cause()}, .done = membership_->own_report().done};
  for (Rank rank = 0; rank < roster_->size(); ++rank) {
    if (!staying.contains(roster_->members[rank].incarnation)) ruling.verdict.lost.insert(rank);
  }
  for (auto& [incarnation, process] : processes_) {
    if (process.is_member() && !has_told_ruling_) notices_.push_back({{incarnation}, ruling});
    if (process.request && !staying.contains(incarnation)) refuse(process, excluded);
    process.rank.reset();
  }
  if (membership_->has_blamed_alone()) deaf_links_.note_doubtful_blame(roster_->generation);
  has_judged_links_ = false;
  pauses_.reset();
  short_timeout_ = {};
  paces_ = {};
  notice_due_ = never;
  membership_.reset();
  leavers_.reset();
  queue_askers_.clear();
  queues_asked_by_.clear();
  has_told_ruling_ = false;
}

void AgentCore::admit(const RanksByIncarnation& ranks) {
  // A refusal can't be taken back, so that process is lost to this generation though it runs. A
  // newcomer beside it would be told that a live neighbour is lost. The node gives up as a whole.
  const auto is_seated_in_vain = [&](const auto& entry) {
    const Process& process = entry.second;
    return process.is_present && process.was_refused && !process.request &&
           ranks.contains(entry.first);
  };
  if (std::ranges::any_of(processes_, is_seated_in_vain))
    refuse_applicants("this node was cut off from the quorum, and its members have given up");

  std::vector<const Process*> absent;
  for (auto& [incarnation, process] : processes_) {
    const auto found = ranks.find(incarnation);
    if (found == ranks.end()) continue;
    // One that was refused meanwhile is not waiting for this, and is lost to it.
    const bool is_waiting = process.is_waiting_to_join() || process.request;
    process.request.reset();
    process.is_present &= is_waiting;
    process.rank = found->second;
    process.standing = {.member = process.standing.member,
                        .generation = roster_->generation,
                        .working_generation = roster_->has_only_leavers
                                                  ? process.standing.working_generation
                                                  : roster_->generation,
                        .is_carrying_on = is_waiting};
    process.is_new = false;
    process.was_refused &= !is_waiting;
    process.ledger->reset();
    if (!is_waiting) absent.push_back(&process);
  }
  for (const Process* const process : absent) report_exit(*process);
  tell_members(PackedRoster{*roster_});
}

std::optional<std::string> AgentCore::drain(Time now) {
  const auto regroups = [](const auto& entry) {
    const Process& process = entry.second;
    return process.is_member() && (process.flags().has_checkpoints || process.flags().will_recover);
  };
  if (std::ranges::none_of(processes_, regroups))
    return "the program has no Checkpoints and is not in run_with_recovery(), so the job would end";
  if (!has_heir()) return "no other host stays in the job that could take over";
  give_notice(now);
  return std::nullopt;
}

std::optional<std::string> AgentCore::evict(const std::vector<AgentId>& ids, int spare_nodes) {
  AgentSet agents;
  for (const AgentId id : ids) {
    if (const std::optional<int> agent = electorate_->number_of(id)) agents.insert(*agent);
  }
  if (agents.empty()) return std::nullopt;
  if (agents.contains(membership_->self())) return "a host can't evict itself";
  if (auto objection = objection_to_losing(agents, *membership_, *roster_, spare_nodes))
    return objection;
  membership_->evict(agents);
  evicted_.insert(evicted_.end(), ids.begin(), ids.end());
  raise_alarm({Reason::lost, "was evicted"});
  return std::nullopt;
}

void AgentCore::follow_notice(Time now) {
  if (!has_notice()) return;
  Report& report = membership_->own_report();
  // Each generation must hear afresh who else has notice.
  if (!std::exchange(report.has_notice, true)) notice_due_ = now + time_to_gather_notices;
  if (now >= notice_due_) notice_due_ = never;
  // A failure cuts the gathering short for good. A process that has handed over in the next
  // generation would take a lowered flag to mean that no host stays.
  const auto was_told = [](auto& entry) {
    return entry.second.is_member() && entry.second.flags().has_notice;
  };
  const bool is_due = report.cause || now >= notice_at_ + time_to_gather_notices ||
                      std::ranges::any_of(processes_, was_told);
  const bool is_leaving = is_due && has_heir();
  if (is_leaving) refuse_applicants("this host is leaving the job");
  for (auto& [incarnation, process] : processes_) {
    if (!process.is_member()) continue;
    process.flags().has_notice = is_leaving;
    if (!is_leaving || report.cause || notice_due_ != never) continue;
    // An alarm would fail the very hand-over that it asks for.
    if (process.flags().is_regrouping) continue;
    raise_alarm({Reason::regrouping, concat(process.standing.member.host,
                                            " has notice, and hands over before it leaves")});
  }
}

void AgentCore::apply_short_timeout(Time now) {
  // Only one that is connected with all can tell how many are silent.
  if (mesh_.is_sparse() && !mesh_.hubs().contains(membership_->self()))
    return void(short_timeout_ = {});
  std::optional<Duration> limit;
  for (const auto& [incarnation, process] : processes_) {
    const Duration own =
        process.flags().has_checkpoints ? process.flags().short_timeout.load() : 0s;
    if (process.is_member()) limit = std::min(own, limit.value_or(own));
  }
  const AgentSet overdue =
      short_timeout_.review(*membership_, *roster_, limit.value_or(0s), spare_nodes(), now);
  for (const int agent : overdue.ranks()) {
    if (membership_->lost().includes(electorate_->ranks_of(agent)) ||
        !membership_->complain_of(agent, now))
      continue;
    membership_->own_report().dropped_early.insert(agent);
    raise_alarm({Reason::lost, concat("did not answer the network for ", to_seconds(limit.value()),
                                      " s, and the job can recover without it")});
  }
}

void AgentCore::announce_applicants() {
  const auto has_seat = [&](const Member& member) { return roster_->has_seat_for(member); };
  const auto asks_for_seat = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.applicants, has_seat);
  };
  const bool is_any = std::ranges::any_of(applicants(), has_seat) ||
                      (std::ranges::any_of(join_requests_, asks_for_seat) &&
                       std::ranges::any_of(outsiders().applicants, has_seat));
  for (auto& [incarnation, process] : processes_) {
    if (process.is_member()) process.flags().has_applicant = is_any;
  }
}

void AgentCore::hear_pace(AgentId from, Pace pace, Time now) {
  if (membership_->own_report().cause) return;
  if (membership_->self() != 0) {
    // None must pile up in front of one that is paused.
    if (from == mesh_.self().id && !membership_->status_of(0).is_jammed)
      send(electorate_->id_of(0), std::move(pace), now);
    return;
  }
  const auto speaker =
      std::ranges::find_if(processes_, [](const auto& entry) { return entry.second.is_member(); });
  for (const SlowHost& slow : paces_.hear_host(from, std::move(pace), electorate_->size(), now)) {
    const RankSet& ranks = electorate_->ranks_of(electorate_->number_of(slow.agent).value());
    const Warning warning{concat("the host of ", name_ranks(*roster_, ranks.ranks()),
                                 " sets the job's pace: ", slow.evidence)};
    if (speaker != processes_.end()) notices_.push_back({{speaker->first}, warning});
    slow.agent == mesh_.self().id ? hear_too_slow(now) : send(slow.agent, TooSlow{}, now);
  }
}

void AgentCore::hear_too_slow(Time now) {
  // If host after host is the slowest, the cause is not in them.
  const int rest = roster_->size() - electorate_->ranks_of(membership_->self()).count();
  if (drains_if_slow_ && 2 * rest >= roster_->launch_size) drain(now);
}

int AgentCore::spare_nodes() const {
  int most = 0;
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_member()) most = std::max<int>(most, process.flags().spare_nodes);
  }
  return most;
}

void AgentCore::raise_alarm(const Cause& cause) {
  Report& report = membership_->own_report();
  if (!report.cause) {
    for (auto& [incarnation, process] : processes_) {
      if (process.rank) process.ledger->header().is_halted = true;
    }
    read_ledgers();
  }
  if (report.cause && *report.cause <= cause) return;
  report.cause = cause;
}

void AgentCore::read_ledgers() {
  Report& report = membership_->own_report();
  std::optional<EpochByConveyor> possible;
  for (auto& [incarnation, process] : processes_) {
    if (!process.rank) continue;
    const LedgerMemory::Reading reading = process.ledger->read();
    raise_to(report.done, reading.done);
    if (!possible) possible = reading.possible;
    lower_to(*possible, reading.possible);
  }
  if (leavers_) raise_to(report.done, leavers_->done);
  report.possible = possible.value_or(EpochByConveyor{});
  raise_to(report.possible, report.done);
}

Presence AgentCore::presence(Time now) const {
  Presence presence;
  for (const auto& [incarnation, process] : processes_) {
    if (!process.is_member() || membership_->lost().contains(*process.rank)) continue;
    const Duration away = std::min<Duration>(process.absence(now), 24h);
    presence.is_any_waiting |= away < PauseMonitor::lapse;
    if (away < PauseMonitor::lapse) continue;
    presence.absences.push_back({*process.rank, static_cast<std::uint32_t>(away / 1ms)});
  }
  return presence;
}

void AgentCore::watch_for_pauses(Time now) {
  if (now < pauses_->deadline()) return;
  const Report& report = membership_->own_report();
  const auto count_given_up = [&] { return report.expelled.count() + report.given_up.count(); };
  const int before = count_given_up();
  const std::optional<std::string> line = pauses_->review(presence(now), now);
  if (count_given_up() > before)
    raise_alarm({Reason::lost, "was paused for longer than the pause limit"});
  if (!line) return;
  const auto waiting = std::ranges::find_if(processes_, [&](const auto& entry) {
    return entry.second.is_member() && entry.second.absence(now) < PauseMonitor::lapse;
  });
  if (waiting != processes_.end()) notices_.push_back({{waiting->first}, Warning{*line}});
}

void AgentCore::publish_lateness(Time now) {
  for (auto& [incarnation, process] : processes_) {
    if (process.is_present) process.ledger->header().lateness.looked_at = now;
  }
  for (const AgentId peer : mesh_.peers()) {
    const PeerStatus& status = mesh_.status_of(peer);
    if (!status.is_late || is_absent(status)) continue;
    for (auto& [incarnation, process] : processes_) {
      if (process.is_member()) process.ledger->header().lateness.of(peer) = now;
    }
  }
}

Membership::Wishes AgentCore::wishes() const {
  Membership::Wishes wishes{.is_ready = true, .allow_minority = true};
  if (!membership_->ruling()) return {};
  for (const auto& [incarnation, process] : processes_) {
    if (!process.is_member() || membership_->is_excluded(*process.rank)) continue;
    if (!process.request) return {};
    const Time due =
        process.asked_at +
        std::min<std::uint64_t>(process.request->replacement_wait_ms, 1ULL << 40) * 1ms;
    wishes.replacements_due = std::max(due, wishes.replacements_due.value_or(due));
    if (!process.request->waits_only_for_expected)
      wishes.unexpected_due = std::max(due, wishes.unexpected_due);
    wishes.allow_minority &= process.request->allow_minority;
    wishes.news.merge(process.request->news);
  }
  wishes.outsiders = outsiders();
  return wishes;
}

/// Only those that are connected with all the rest: one that was paused before it could be called
/// would pass for unreachable.
Succession AgentCore::outsiders() const {
  Succession admitted;
  if (join_requests_.empty()) return admitted;
  std::vector<AgentId> others;
  for (const int agent : membership_->staying().ranks()) {
    if (!is_absent(membership_->status_of(agent))) others.push_back(electorate_->id_of(agent));
  }
  for (const auto& [id, request] : join_requests_) {
    const auto is_connected = [&, &connected = request.connected](AgentId other) {
      return std::ranges::binary_search(connected, other);
    };
    const PeerStatus& status = mesh_.status_of(id);
    if (status.is_late || is_absent(status) || !std::ranges::all_of(others, is_connected)) continue;
    others.push_back(id);
    admitted.agents.push_back(mesh_.address_of(id));
    std::ranges::copy(request.applicants, std::back_inserter(admitted.applicants));
  }
  return admitted;
}

std::vector<Member> AgentCore::applicants() const {
  std::vector<Member> members;
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_waiting_to_join()) members.push_back(process.standing.member);
  }
  return members;
}

void AgentCore::tell_processes() {
  if (auto leavers = membership_->leavers(); leavers && leavers != leavers_) {
    leavers_ = std::move(leavers);
    tell_members(*leavers_);
  }
  if (!membership_->ruling()) return;
  if (!std::exchange(has_told_ruling_, true)) tell_members(*membership_->ruling());
  for (auto& [incarnation, process] : processes_) {
    if (!process.request) continue;
    if (membership_->is_excluded(*process.rank)) {
      refuse(process, excluded);
    } else if (membership_->minority() && !process.request->allow_minority) {
      refuse(process,
             concat("only ", *membership_->minority(), " of ",
                    electorate_->votes_of(electorate_->everyone()),
                    " nodes are on this side, and the rest may be carrying on without them"));
    }
  }
}

void AgentCore::look_after_applicants(Time now) {
  const bool is_roster_new = std::exchange(tidied_roster_, roster_->id) != roster_->id;
  for (const AgentId peer : mesh_.peers()) {
    if (!is_absent(mesh_.status_of(peer)) || electorate_->number_of(peer)) continue;
    // One that has gone or timed out may yet be in the next roster.
    const bool is_regrouping = membership_ && membership_->own_report().cause && !is_roster_new;
    if (is_regrouping && !mesh_.status_of(peer).is_gone) continue;
    if (!mesh_.status_of(peer).is_gone || is_roster_new) mesh_.forget(peer);
    join_requests_.erase(peer);
    std::erase_if(early_, [&](const Mesh::Event& event) { return event.peer == peer; });
  }
  JoinRequest request{applicants()};
  if (!request.applicants.empty() && !has_members_left())
    refuse_applicants("no member of the job is left, or none can be reached");
  if (membership_) return;
  for (const AgentId peer : mesh_.peers()) {
    // The connections of a dead link stand until the kernel gives up.
    const PeerStatus& status = mesh_.status_of(peer);
    if (status.is_connected && !status.is_unreachable()) request.connected.push_back(peer);
  }
  if (request == own_request_) return void(request_due_ = never);
  request_due_ = std::min(request_due_, now + request_delay);
  if (now < request_due_) return;
  request_due_ = never;
  own_request_ = std::move(request);
  for (const AgentAddress& agent : roster_->agents) send(agent.id, own_request_, now);
}

bool AgentCore::has_members_left() const {
  return std::ranges::any_of(electorate_->everyone().ranks(), [&](int agent) {
    if (!membership_) return !is_absent(mesh_.status_of(electorate_->id_of(agent)));
    return !is_absent(membership_->status_of(agent)) &&
           !membership_->lost().includes(electorate_->ranks_of(agent));
  });
}

bool AgentCore::is_regroup_overdue(Time now) const {
  return membership_ && timeouts_.pause_limit && !membership_->awaits_replacements() &&
         membership_->alarmed_at() < now - 2 * *timeouts_.pause_limit;
}

bool AgentCore::is_needed(bool can_be_replaced) const {
  const auto was_lost = [&](const auto& entry) {
    const Process& process = entry.second;
    // Of two agents, each is a quorum once the other has left, but not if that stays and dies.
    return process.rank && !process.is_present &&
           (!process.has_left || (process.has_left_excluded && electorate_->size() > 2));
  };
  return membership_ && !farewell_ && std::ranges::any_of(processes_, was_lost) &&
         membership_->needs_own_vote(can_be_replaced) && has_members_left();
}

bool AgentCore::is_vacated() const {
  const auto has_gone_in_order = [](const auto& entry) {
    const Process& process = entry.second;
    return !process.is_present && (process.has_left || !process.rank);
  };
  return membership_ && !electorate_->ranks_of(membership_->self()).empty() &&
         std::ranges::all_of(processes_, has_gone_in_order) && !is_needed();
}

void AgentCore::leave(Time now) {
  if (farewell_) return;
  for (const auto& [incarnation, process] : processes_) note_exit(incarnation);
  if (membership_ && !membership_->own_report().cause) read_ledgers();
  farewell_ = membership_ ? membership_->farewell() : Farewell{};
  mesh_.begin_to_leave();
  is_farewell_held_ = membership_ && mesh_.is_sparse();
  if (!is_farewell_held_) return finish_leaving(now);
  const std::optional<Ruling>& ruling = membership_->ruling();
  farewells_.leave({mesh_.self().id, roster_->id, roster_->generation, succession_,
                    roster_->previous_id, *farewell_},
                   ruling ? ruling->named : AgentSet{}, now);
}

void AgentCore::finish_leaving(Time now) {
  is_farewell_held_ = false;
  for (const AgentId peer : farewells_.missed().value_or(std::set<AgentId>{}))
    mesh_.watch(peer, now);
  for (const AgentId peer : mesh_.peers()) say_farewell(peer, now);
}

void AgentCore::say_farewell(AgentId peer, Time now) {
  if (is_farewell_held_ || mesh_.status_of(peer).is_gone) return;
  // One that is behind would take it for a lost vote. One that is no member may be far behind.
  if (succession_)
    bring_up_to_date(peer, electorate_->number_of(peer) ? roster_->previous_id : roster_->id, now);
  send(peer, *farewell_, now);
}

bool AgentCore::has_left() const {
  const auto is_owed = [&](AgentId peer) {
    if (farewells_.missed()) return farewells_.missed()->contains(peer);
    return membership_ && electorate_->number_of(peer);
  };
  const auto is_done_with = [&](AgentId peer) {
    const PeerStatus& status = mesh_.status_of(peer);
    // The job did not wait out its silence, and so neither does the farewell.
    if (dropped_early_.contains(peer) && status.is_late) return true;
    // A distant one may have ended long ago, and has had the farewell or has no need of it.
    return status.is_told || status.has_closed || is_absent(status) ||
           (status.is_distant && (status.is_late || !status.is_connected) && !is_owed(peer));
  };
  return farewell_ && !is_farewell_held_ && std::ranges::all_of(mesh_.peers(), is_done_with);
}

void AgentCore::refuse(Process& process, std::string why) {
  process.request.reset();
  process.was_refused = true;
  process.standing.is_carrying_on = false;
  notices_.push_back({{process.standing.member.incarnation}, Refusal{std::move(why)}});
}

void AgentCore::refuse_applicants(const char* why) {
  for (auto& [incarnation, process] : processes_) {
    if (!process.is_waiting_to_join()) continue;
    refuse(process, why);
    process.is_present = false;
  }
}

void AgentCore::tell_members(ToProcess message) {
  Notice notice{.message = std::move(message)};
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_member()) notice.to.push_back(incarnation);
  }
  notices_.push_back(std::move(notice));
}

}  // namespace relay
