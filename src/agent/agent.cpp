#include "agent/agent.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <set>

#include "agent/call_board.hpp"
#include "bootstrap/invitation.hpp"
#include "bootstrap/listening.hpp"
#include "os/environment.hpp"
#include "os/listen_queue.hpp"
#include "roster/shared_roster.hpp"

namespace relay {
namespace {

using namespace bootstrap;

/// For channels that the poller can't speak for.
constexpr Duration retry_interval = 5ms;
/// A child that was made without the atfork handlers keeps the channel of a dead process open.
constexpr Duration life_check_interval = 250ms;

std::optional<RendezvousServer> open_server(os::Poller& poller, Agent::Config& config) {
  if (!config.rendezvous_listener) return std::nullopt;
  config.rendezvous.address =
      RendezvousAddress::of_listener(config.rendezvous_listener->own_address());
  const Announcement& node = config.rendezvous.node;
  const int likely_size = static_cast<int>(
      std::min<std::int64_t>(std::int64_t{node.node_count} * node.process_count, max_processes));
  return std::optional<RendezvousServer>{
      std::in_place, poller, std::move(*config.rendezvous_listener),
      Secret{config.rendezvous.secret},
      RendezvousServer::Expecting{.node_count = config.job_size ? 0 : node.node_count,
                                  .job_size = config.job_size.value_or(0),
                                  .identity = node.identity,
                                  .min_nodes = node.min_nodes,
                                  .startup_timeout = config.rendezvous.startup_timeout(likely_size),
                                  .may_rejoin = node.may_rejoin}};
}

void tell(Channel& channel, const FromAgent& message) {
  channel.send(wire::encode(message));
}

bool is_queue_full(const Member& member) {
  const auto address = os::Address::parse(member.ip, member.port);
  return address && os::is_listen_queue_full(*address);
}

/// Null unless the notice is a roster that is worth sharing, and the memory for that can be had.
std::shared_ptr<const os::Descriptor> share_roster(const AgentCore::Notice& notice) {
  // The image of a smaller one would not fill a page.
  constexpr int fewest_members = 128;
  const auto* const packed = std::get_if<PackedRoster>(&notice.message);
  const std::optional<Roster> roster = packed != nullptr ? packed->unpack() : std::nullopt;
  if (!roster || roster->size() < fewest_members) return nullptr;
  try {
    return std::make_shared<os::Descriptor>(SharedRoster::share(*roster));
  } catch (const Error&) {
    return nullptr;
  }
}

}  // namespace

Agent::Agent(os::Poller& poller, Config config, Time now)
    : poller_(poller),
      is_side_process_(config.local_listener.has_value()),
      own_port_(config.own_port),
      socket_name_(is_side_process_ ? agents_socket_for(config.rendezvous.secret)
                                    : concat("relay-agent-", std::hex, id_)),
      server_(open_server(poller, config)),
      client_(poller, config.rendezvous, now),
      is_ending_with_zero_(std::move(config.is_ending_with_zero)),
      serial_of_process_(std::move(config.serial_of_process)),
      expects_replacement_(std::move(config.expects_replacement)),
      recovery_time_(config.recovery_time) {
  if (!is_side_process_) return;
  reception_.emplace(poller, std::move(*config.local_listener), Secret{config.rendezvous.secret},
                     Callees{agent_at(socket_name_)});
}

Agent::~Agent() {
  if (network_) network_->die();
  // A launcher that ends in good order has seen to its processes by its own rules.
  for (const Guest& guest : guests_) {
    if (guest.lifeline) guest.lifeline->untie();
  }
}

void Agent::step(Time now) {
  if (reception_) take_calls(now);
  const bool checks_life = now >= next_life_check_;
  for (Guest& guest : guests_) listen_to(guest, now, checks_life);
  const auto is_watched = [](const Guest& guest) { return guest.channel && guest.ledger; };
  if (checks_life || next_life_check_ == never) {
    next_life_check_ = std::ranges::any_of(guests_, is_watched) ? now + life_check_interval : never;
  }
  follow_start_up(now);
  for (int serial = 0; serial < std::ssize(guests_); ++serial) answer(serial);

  // One that was left out must not call those that have started.
  if (core_ && !failure()) {
    core_->expect_applicant(expects_replacement_ && expects_replacement_());
    const auto notices = core_->step(now);
    for (const AgentCore::Notice& notice : notices) deliver(notice);
    if (is_vacated()) core_->leave(now);
    // `relay drain` takes that to mean that the host may be switched off.
    if (const Roster* const roster = core_->roster()) network_->note_hosts(roster->agents.size());
    if (has_notice() && core_->has_left()) network_->close_plain_port();
    if (calls_) call_the_others(now);
    serve_detours();
  }
  const auto needs_retry = [](const Guest& guest) {
    return guest.channel && guest.channel->needs_retry();
  };
  next_retry_ = std::ranges::any_of(guests_, needs_retry) ? now + retry_interval : never;
  if (watch_) watch_->step(now, may_carry_on() ? roster() : nullptr);
  if (server_ && roster() != nullptr) server_->note_roster(*roster());
  if (server_ && has_lost_its_start()) server_->stop_taking_calls();
  if (server_) server_->step(now);
  answer_joiners(now);
  // Only `relay run` can be started again.
  if (is_side_process_ && roster() != nullptr && is_flushed()) server_.reset();
}

Time Agent::deadline() const {
  const auto of = [](const auto& part) { return part ? part->deadline() : never; };
  const Time of_mesh = failure() ? never : std::min({of(network_), of(core_), of(calls_)});
  return std::min({client_.deadline(), next_retry_, next_life_check_, of(server_), of(watch_),
                   of(reception_), of_mesh});
}

void Agent::follow_start_up(Time now) {
  if (enrolments_) client_.enrol(*std::exchange(enrolments_, std::nullopt), now);
  const bool had_directory = client_.directory().has_value();
  client_.step(now);
  if (placement() && !core_ && !failure()) join_the_mesh(now);
  if (client_.directory() && !had_directory && core_) {
    calls_.emplace(client_.directory()->agents, id_);
  }

  auto outcome = client_.take_outcome();
  if (!outcome) return;
  // A launcher that rejoins may have a wrapper that has moved on to the next sample.
  if (const auto difference = how_it_differs(outcome->layout.command, outcome->layout.files)) {
    return fail(concat("the processes on ", client_.config().node.host, " have ", *difference,
                       " than those of the running job. ", advice_on_commands));
  }
  command_ = outcome->layout.command;
  files_.add(outcome->layout.files);
  if (std::exchange(calls_, std::nullopt)) {
    std::set<AgentId> members;
    for (const AgentAddress& agent : outcome->roster.agents) members.insert(agent.id);
    // Nobody is to wait for those that were left out, not even to say farewell.
    for (const AgentAddress& agent : client_.directory()->agents) {
      if (!members.contains(agent.id)) core_->forget(agent.id);
    }
  }
  core_->start(std::move(outcome->roster), now);
  if (is_leaving_) core_->leave(now);
  // A stranger's call must not end a running job.
  reception_->tolerate_shortage();
  if (is_side_process_) return;
  entrance_.emplace(client_.config().node.identity, outcome->layout);
  network_->expect_joiners(Secret{client_.config().secret});
  watch_the_rendezvous(std::move(*outcome));
}

void Agent::watch_the_rendezvous(RendezvousClient::Outcome outcome) {
  const RendezvousClient::Config& own = client_.config();
  RendezvousWatch::Config config{own.address, outcome.server_address, Secret{own.secret}, own.node,
                                 outcome.layout};
  if (own.node.is_joining) {
    // It has called some other launcher.
    outcome.channel.reset();
    config.address.reset();
    config.rendezvous = RendezvousAddress::parse(outcome.layout.rendezvous);
  }
  if (own.node.is_joining && own.node.node_rank == 0) {
    if (auto listener = config.rendezvous.listen_if_own()) {
      server_.emplace(poller_, std::move(*listener), config.secret,
                      RendezvousServer::Expecting{.node_count = own.node.node_count,
                                                  .identity = own.node.identity,
                                                  .min_nodes = own.node.min_nodes});
      server_->resume_with(outcome.layout, *roster());
    }
  }
  watch_.emplace(poller_, std::move(config), std::move(outcome.channel));
}

void Agent::call_the_others(Time now) {
  auto unreached = calls_->step([&](const AgentAddress& agent) { core_->connect_to({agent}, now); },
                                [&](AgentId peer) { return core_->is_connected_with(peer); }, now);
  if (!unreached) return;
  client_.send(unreached->empty() ? ToServer{Connected{}} : Unreached{std::move(*unreached)});
}

/// A program may take its time between a failure and its regroup, and a node rank 0 that has come
/// back meanwhile must have applied by then.
bool Agent::may_carry_on() const {
  const auto has_yet_to_choose = [&](const Guest& guest) {
    if (!guest.channel || !guest.ledger) return false;
    const Standing& own = core_->standing(guest.member.incarnation);
    return own.has_failed && own.generation == roster()->generation &&
           guest.regrouped_from != own.generation;
  };
  return core_->is_carrying_on() || std::ranges::any_of(guests_, has_yet_to_choose);
}

void Agent::join_the_mesh(Time now) {
  const Secret secret = Secret{client_.config().secret}.narrowed(placement()->run_id);
  AgentAddress address{id_};
  std::optional<os::Socket> listener;
  std::optional<os::Socket> signed_listener;
  if (placement()->agent_count > 1) {
    const long descriptors = count_needed_descriptors(placement()->agent_count);
    const long limit = ::sysconf(_SC_OPEN_MAX);
    if (limit < 2L * (placement()->agent_count + count_own_processes()) + 8) {
      throw StartupError(concat(os::host_name(), " allows ", limit,
                                " open descriptors, too few for ", placement()->agent_count,
                                " hosts. ", "Raise the limit on open descriptors (ulimit -Hn) to ",
                                descriptors));
    }
    const os::Address host = chosen_address({}).value_or(os::Address::resolve(client_.own_ip(), 0));
    listener = own_port_ == 0 ? listen_at(host, {}) : os::Socket::listen(host.with_port(own_port_));
    if (!listener)
      throw StartupError(concat("--join-port ", own_port_, " is in use on ", os::host_name()));
    if (count_own_processes() > 1) call_board_ = CallBoard::make_memory();
    const os::Address own = listener->own_address();
    address = {id_, own.is_wildcard() ? client_.own_ip() : own.ip(), own.port()};
    if (descriptors <= limit && placement()->can_afford_signing())
      signed_listener = listen_if_room(own.with_port(0), count_needed_ports());
  }
  network_.emplace(poller_, secret, id_, std::move(listener));
  if (signed_listener)
    address.signed_port = network_->take_signed_calls(std::move(*signed_listener));
  core_.emplace(*network_, address, timeouts_from({}), is_queue_full);
  core_->set_bridge_gauge([this](Time since) { return bridge_.paths_served(since); });
  // Off by default, since a slow host should only delay, and the rest must have room for its state.
  // With it, such a host leaves after about 10 s, where it cost 8 to 12 times a calm phase.
  // Turn it on for a job that can recover, on many or shared machines. See
  // journal/194-slow-hosts.md.
  if (is_switched_on("RELAY_DRAIN_SLOW")) core_->drain_if_slow();
  client_.send(address);
  if (is_side_process_) return client_.enrol({}, now);

  auto local = os::Socket::listen(os::Address::local(socket_name_));
  if (!local) throw Error(concat("the local socket ", socket_name_, " is already in use"));
  reception_.emplace(poller_, std::move(*local), secret, Callees{agent_at(socket_name_)});
  if (!serial_of_process_) return;
  // One of another version, or whose join has failed already, never says who it is.
  reception_->watch_calls([this](const os::Socket& call) {
    const int caller = call.peer_process();
    const auto serial = serial_of_process_(caller);
    if (serial && guests_[*serial].caller != caller) guests_[*serial].has_called_in_vain = true;
  });
}

int Agent::count_own_processes() const {
  const Announcement& node = client_.config().node;
  return is_side_process_ ? static_cast<int>(guests_.size())
                          : node.process_count + node.spare_count;
}

/// There is a connection each way with every agent, and two until a signed call has opened.
long Agent::count_needed_descriptors(long agents) const {
  return 4 * (agents + count_own_processes()) + 32;
}

void Agent::serve_detours() {
  for (Caller& caller : network_->take_detour_calls()) {
    const long agents = roster() != nullptr ? std::ssize(roster()->agents) : 0;
    bridge_.set_capacity(
        Bridge::capacity_for(::sysconf(_SC_OPEN_MAX), count_needed_descriptors(agents)));
    bridge_.serve(std::move(caller), roster());
  }
}

int Agent::count_needed_ports() const {
  if (is_side_process_) return count_own_processes() + (server_ ? 2 : 1);
  const auto range = os::ports_from_environment("RELAY_PORT_RANGE");
  const int rendezvous = server_ ? server_->address().port() : 0;
  const bool is_in_range = range && rendezvous >= range->first && rendezvous <= range->last;
  return placement()->ports_on_host - 1 + (is_in_range ? 1 : 0);
}

Ticket Agent::expect(Rank launch_rank, std::uint64_t node_key, bool is_applicant) {
  for (Guest& guest : guests_) {
    if (guest.is_dead || guest.caller <= 0 || ::kill(guest.caller, 0) == 0 || errno != ESRCH)
      continue;
    guest.lifeline.reset();
    // A ruling may need the ledger of any member of its generation.
    guest.is_dead = !guest.channel && roster() != nullptr &&
                    roster()->rank_of(guest.member.incarnation) == Roster::newcomer;
    if (guest.is_dead) guest.ledger->unmap();
  }
  guests_.push_back({.member = {.launch_rank = launch_rank, .node_key = node_key},
                     .is_applicant = is_applicant,
                     .told = Told::ticket});
  return ticket_for(static_cast<int>(guests_.size()) - 1);
}

Ticket Agent::ticket_for(int serial) const {
  const Guest& guest = guests_[serial];
  const auto sharers = is_side_process_
                           ? std::ranges::count(guests_, guest.cores_key, &Guest::cores_key)
                           : placement()->core_sharers;
  return {.launch_rank = guest.member.launch_rank,
          .job_size = placement()->job_size,
          .agent = socket_name_,
          .serial = serial,
          .secret = client_.config().secret,
          .run_id = placement()->run_id,
          .suggested_ip = client_.own_ip(),
          .core_sharers = static_cast<int>(sharers)};
}

Standing Agent::standing(int serial) const {
  const Guest& guest = guests_[serial];
  if (guest.member.incarnation == 0) return {guest.member, guest.is_applicant};
  return core_->standing(guest.member.incarnation);
}

Agent::Program Agent::program(int serial) const {
  const Guest& guest = guests_[serial];
  if (!guest.ledger) {
    return {.has_called_in_vain = guest.has_called_in_vain,
            .has_another_build = guest.has_another_build};
  }
  const Conduct& conduct = guest.ledger->conduct();
  return {.has_joined = true,
          .has_called_in_vain = guest.has_called_in_vain,
          .is_present = guest.channel != nullptr,
          .process_id = conduct.process_id,
          .has_unfinished_epoch = conduct.unfinished > 0,
          .has_chosen_to_end = conduct.has_chosen_to_end,
          .exit_code = conduct.exit_code,
          .has_seen_progress = conduct.has_seen_progress,
          .is_drained = conduct.is_drained,
          .has_starved = conduct.has_starved,
          .has_checkpoints = guest.ledger->recovery().has_checkpoints,
          .has_left_work_undone = conduct.has_left_work_undone,
          .generation_after_loss = conduct.generation_after_loss,
          .working_generation = conduct.working_generation,
          .caller = guest.caller};
}

bool Agent::is_hung(int serial, Time now) const {
  const Guest& guest = guests_[serial];
  return guest.ledger &&
         (core_->is_hung(guest.member.incarnation, now) || is_abandoned(serial, now));
}

/// It has passed the pause limit in an epoch that failed for another reason. Those that would have
/// waited for it, and so had it named lost, have given up or died instead.
bool Agent::is_abandoned(int serial, Time now) const {
  const Guest& guest = guests_[serial];
  const Standing own = standing(serial);
  if (!guest.channel || !guest.pause_limit || own.is_applicant || own.has_failed ||
      guest.regrouped_from == own.generation ||
      now - std::min(now, guest.ledger->attendance().last_call.load()) < *guest.pause_limit)
    return false;
  if (core_->is_hung(guest.member.incarnation, now)) return false;
  // Between epochs it may be writing its results, unless others had gone on to the next.
  if (const Conduct& conduct = guest.ledger->conduct(); conduct.unfinished == 0)
    return is_regroup_overdue(now) && core_->has_any_exited_beyond(conduct.epochs_begun);
  for (int other = 0; other < std::ssize(guests_); ++other) {
    if (guests_[other].has_gone && standing(other).has_failed &&
        standing(other).generation == own.generation &&
        guests_[other].regrouped_from != own.generation)
      return true;
  }
  return core_->has_any_given_up() || is_regroup_overdue(now);
}

void Agent::note_exit(int serial, const std::string& how) {
  Guest& guest = guests_[serial];
  guest.has_gone = true;
  if (roster() == nullptr && !failure() && !guest.is_applicant) {
    client_.send(Absence{guest.member.launch_rank, how});
  }
  // Its last words count for the exit code. A wrapper's program may live on, and keep the channel.
  if (guest.channel) guest.channel->recheck();
  listen_to(guest, Clock::now(), /*checks_life=*/true);
}

bool Agent::has_processes() const {
  return std::ranges::any_of(guests_, [](const Guest& guest) { return !guest.has_gone; });
}

/// Its processes may go on with work of their own for any time. A side process ends with its last
/// member, and needs no such rule.
bool Agent::is_vacated() const {
  const auto is_done = [](const Guest& guest) {
    return !guest.channel && (guest.ledger || guest.has_gone);
  };
  return !is_side_process_ && std::ranges::all_of(guests_, is_done) && core_->is_vacated();
}

void Agent::release_processes() {
  for (Guest& guest : guests_) guest.channel.reset();
}

void Agent::leave(bool ended_well, Time now) {
  is_leaving_ = true;
  if (roster() != nullptr) core_->leave(now);
  if (!ended_well) return;
  if (server_) server_->say_ended_well();
  watch_ ? watch_->say_ended_well() : client_.send(EndedWell{});
}

void Agent::answer_joiners(Time now) {
  std::vector<Caller> joiners;
  if (server_) joiners = server_->take_joiners();
  if (network_) std::ranges::move(network_->take_joiners(), std::back_inserter(joiners));
  // Any that gets no answer calls again.
  if (!entrance_) return;
  for (Caller& joiner : joiners) {
    if (may_carry_on() || core_->follows_a_running_job())
      entrance_->answer(std::move(joiner), *roster(), now);
  }
  entrance_->step(now);
}

void Agent::take_calls(Time now) {
  try {
    for (Caller& caller : reception_->step(now)) greet(std::move(caller));
  } catch (const os::Exhausted&) {
    // There is no room for a replacement's ledger. It will call again, and the job can do without.
    if (roster() == nullptr) throw;
  }
}

/// Whoever calls now may be of the next job, and have read this one's invitation.
bool Agent::has_lost_its_start() const {
  return is_side_process_ && roster() == nullptr && has_had_processes() && !has_processes();
}

void Agent::greet(Caller caller) {
  const auto message = wire::decode<ToAgent>(caller.introduction);
  const auto* const arrival = message ? std::get_if<Arrival>(&*message) : nullptr;
  const auto* const enrolment = message ? std::get_if<Enrolment>(&*message) : nullptr;
  // That rank has been told of the failure, so this is its next program, with an old invitation.
  const auto has_its_rank = [&](const Guest& guest) {
    return guest.member.launch_rank == arrival->rank;
  };
  if (is_side_process_ && arrival != nullptr && failure() &&
      std::ranges::any_of(guests_, has_its_rank))
    return;
  if (has_lost_its_start()) return;
  std::optional<std::string> objection =
      arrival != nullptr
          ? concat("the job on ", os::host_name(), " already has a rank ", arrival->rank,
                   ", or has started without it. Two jobs may have the same RELAY_JOB_NAME")
          : concat("the agent on ", os::host_name(), " could make no sense of an enrolment");
  if (is_side_process_ && arrival != nullptr && !placement()) {
    guests_.push_back({.member = {.launch_rank = arrival->rank, .node_key = id_},
                       .cores_key = arrival->cores_key,
                       .channel = std::move(caller.channel)});
    return client_.arrive(*arrival);
  }
  if (!is_side_process_ && enrolment != nullptr && enrolment->serial >= 0 &&
      enrolment->serial < std::ssize(guests_)) {
    Guest& guest = guests_[enrolment->serial];
    objection = enrol(guest, *enrolment, *caller.channel);
    const int process = caller.channel->socket().peer_process();
    // One that has joined answers for its own second try, by how it ends.
    if (process == 0 || process != guest.caller) guest.has_called_in_vain = objection.has_value();
    if (!objection) guest.caller = process;
    if (!objection) guest.channel = std::move(caller.channel);
  }
  if (objection) tell(*caller.channel, StartFailure{*objection});
}

std::optional<std::string> Agent::how_it_differs(const std::string& command,
                                                 const LoadedFiles& files) const {
  if (command_ && command != *command_) return what_differs(command, *command_);
  return files_.what_differs(files);
}

std::optional<std::string> Agent::enrol(Guest& guest, const Enrolment& enrolment,
                                        Channel& channel) {
  Member& member = guest.member;
  const std::string who = concat("rank ", member.launch_rank, " on ", client_.config().node.host);
  if (member.incarnation != 0 || guest.has_gone) {
    return who + " has already joined or ended. Each process that `relay run` starts may join once";
  }
  std::vector<os::Descriptor> descriptors = channel.take_descriptors();
  if (!core_ || descriptors.empty() || enrolment.incarnation == 0 ||
      guest_of_.contains(enrolment.incarnation) ||
      !os::Address::parse(enrolment.ip, enrolment.port)) {
    return who + " sent an enrolment that makes no sense";
  }
  if (const auto difference = how_it_differs(enrolment.command, enrolment.files)) {
    guest.has_another_build = true;
    return concat(who, " has ", *difference, " than the first to join the job. ",
                  advice_on_commands);
  }
  try {
    guest.ledger.emplace(std::move(descriptors.front()));
  } catch (const Error& error) {
    return concat(who, " could not enrol: ", error.what());
  }
  member = {enrolment.incarnation,
            member.launch_rank,
            member.node_key,
            client_.config().node.host,
            enrolment.ip,
            enrolment.port,
            id_,
            client_.config().node.kernel_key};
  guest_of_[member.incarnation] = &guest;
  if (descriptors.size() == 3)
    guest.lifeline.emplace(std::move(descriptors[1]), std::move(descriptors[2]));
  Timeouts timeouts{enrolment.timeout_ms * 1ms};
  // A newcomer takes the job's.
  if (!guest.is_applicant) timeouts.pause_limit = pause_limit_from(enrolment.pause_limit_ms);
  network_->note_timeout(timeouts.timeout);
  core_->enrol(member, guest.is_applicant, timeouts, *guest.ledger);
  command_ = enrolment.command;
  if (!enrolments_) enrolments_ = {.members = {}, .command = enrolment.command};
  std::ranges::copy(files_.add(enrolment.files), std::back_inserter(enrolments_->files));
  enrolments_->pause_limit_ms =
      shorter_limit(enrolments_->pause_limit_ms, enrolment.pause_limit_ms);
  if (!guest.is_applicant) enrolments_->members.push_back(member);
  return std::nullopt;
}

void Agent::answer(int serial) {
  Guest& guest = guests_[serial];
  if (!guest.channel || guest.told == Told::outcome) return;
  const auto give = [&](Told told, const FromAgent& message, std::vector<int> descriptors = {}) {
    guest.channel->send(wire::encode(message), std::move(descriptors));
    guest.told = told;
  };
  if (failure()) return give(Told::outcome, *failure());
  if (guest.told == Told::nothing && client_.has_reached_server()) give(Told::reached, Reached{});
  if (guest.told == Told::reached && core_) give(Told::ticket, ticket_for(serial));
  if (roster() == nullptr || !guest.ledger) return;
  const std::optional<int> generation = roster()->generation;
  guest.pause_limit = pause_limit_from(roster()->pause_limit_ms);
  Enrolled enrolled{guest.member, guest.is_applicant ? generation : std::nullopt};
  if (server_ && guest.member.launch_rank == 0 && !guest.is_applicant)
    enrolled.warning = server_->shortfall();
  give(Told::outcome, enrolled,
       call_board_ ? std::vector{call_board_->number()} : std::vector<int>{});
}

void Agent::listen_to(Guest& guest, Time now, bool checks_life) {
  if (!guest.channel) return;
  // Before its last words are read, which may say that it left in good order.
  const bool has_ended = checks_life && guest.ledger && guest.ledger->has_died();
  if (has_ended) guest.channel->recheck();
  bool is_leaving = false;
  while (const auto message = guest.channel->receive_as<ToAgent>()) {
    if (const auto* const enrolment = std::get_if<Enrolment>(&*message)) {
      if (const auto objection = enrol(guest, *enrolment, *guest.channel))
        tell(*guest.channel, StartFailure{*objection});
    } else if (const auto* const said = std::get_if<FromProcess>(&*message);
               said != nullptr && guest.ledger) {
      if (std::holds_alternative<RegroupRequest>(*said))
        guest.regrouped_from = core_->standing(guest.member.incarnation).generation;
      core_->hear(guest.member.incarnation, *said, now);
      is_leaving |= std::holds_alternative<Leave>(*said);
    }
  }
  const bool is_over = has_ended || guest.channel->is_closed();
  if (!is_leaving && !is_over) return;
  if (guest.ledger) core_->note_exit(guest.member.incarnation, has_exited_in_order(guest));
  if (guest.ledger) guest.ledger->close_descriptor();
  if (is_side_process_ && !std::exchange(guest.has_gone, true) && roster() == nullptr &&
      !failure()) {
    client_.send(Absence{guest.member.launch_rank, "ended or left"});
  }
  // A launcher may kill this agent as soon as its last process has ended. So that one waits until
  // its channel closes, which is when the agent has said farewell.
  if (is_over || !is_side_process_ || has_processes()) guest.channel.reset();
}

bool Agent::has_exited_in_order(const Guest& guest) const {
  const Conduct& conduct = guest.ledger->conduct();
  if (conduct.unfinished > 0) return false;
  // Only its parent can tell _exit(0) from a crash.
  return conduct.has_chosen_to_end ||
         (is_ending_with_zero_ && is_ending_with_zero_(conduct.process_id));
}

void Agent::deliver(const AgentCore::Notice& notice) {
  const auto image = share_roster(notice);
  const wire::Bytes bytes = wire::encode(image ? RosterImage{} : FromAgent{notice.message});
  for (const std::uint64_t incarnation : notice.to) {
    Guest& guest = *guest_of_.at(incarnation);
    if (!guest.channel) continue;
    guest.channel->send(bytes, image ? std::vector{image->number()} : std::vector<int>{});
    if (image) guest.unsent_images.push_back(image);
    if (guest.channel->is_flushed()) guest.unsent_images.clear();
  }
}

}  // namespace relay
