#include "rendezvous/node_agent.hpp"

#include <algorithm>
#include <unordered_set>

#include "os/text.hpp"

namespace relay::rendezvous {
namespace {

/// For channels that the poller can't speak for.
constexpr Duration retry_interval = 5ms;

}  // namespace

NodeAgent::NodeAgent(os::Poller& poller, const Delegate::Config& config, Time now)
    : poller_(poller),
      secret_(config.secret),
      node_(config.node),
      socket_name_(concat("relay-agent-", std::hex, random_number())),
      delegate_(poller, config, now) {}

void NodeAgent::step(Time now) {
  std::optional<Enrolments> enrolments;
  for (Caller& caller : reception_ ? reception_->step(now) : std::vector<Caller>{}) {
    const Guest* const guest = greet(std::move(caller));
    if (guest == nullptr) continue;
    if (!enrolments) enrolments.emplace();
    if (!guest->standing.is_applicant) enrolments->members.push_back(guest->standing.member);
  }
  if (enrolments) delegate_.enrol(std::move(*enrolments), now);

  delegate_.step(now);
  if (placement() && !reception_) open_reception();
  if (auto outcome = delegate_.take_outcome()) {
    liaison_.emplace(
        poller_,
        Liaison::Config{outcome->meeting_address, Secret{secret_}, node_, outcome->seating},
        std::move(outcome->channel));
    adopt(std::move(outcome->roster));
  }

  next_retry_ = never;
  for (Guest& guest : guests_) {
    if (guest.channel && !guest.is_answered) answer(guest);
    if (guest.channel) listen_to(guest);
    if (guest.channel && guest.channel->needs_retry()) next_retry_ = now + retry_interval;
  }
  if (liaison_) liaison_->step(now, running_roster());
}

Time NodeAgent::deadline() const {
  return std::min({delegate_.deadline(), reception_ ? reception_->deadline() : never,
                   liaison_ ? liaison_->deadline() : never, next_retry_});
}

void NodeAgent::say_farewell() {
  if (liaison_) return liaison_->say_farewell();
  delegate_.send(Farewell{});
}

Ticket NodeAgent::expect(Rank launch_rank, std::uint64_t node_key, bool is_applicant) {
  const Member member{.launch_rank = launch_rank, .node_key = node_key, .host = node_.host};
  guests_.push_back({.standing = {.member = member, .is_applicant = is_applicant}});
  return {.launch_rank = launch_rank,
          .job_size = placement()->job_size,
          .agent = socket_name_,
          .serial = static_cast<int>(guests_.size()) - 1,
          .secret = secret_,
          .run_id = placement()->run_id,
          .suggested_ip = delegate_.own_ip(),
          .core_sharers = placement()->core_sharers};
}

void NodeAgent::note_exit(int serial, const std::string& how) {
  Guest& guest = guests_[serial];
  if (guest.channel) {
    guest.channel->recheck();
    listen_to(guest);
  }
  guest.channel.reset();
  guest.roster_in_transit.reset();
  guest.has_exited = true;
  if (!roster_ && !failure() && !guest.standing.is_applicant) {
    delegate_.send(Absence{guest.standing.member.launch_rank, how});
  }
}

void NodeAgent::open_reception() {
  auto listener = os::Socket::listen(os::Address::local(socket_name_));
  if (!listener) throw Error(concat("the local socket ", socket_name_, " is already in use"));
  reception_.emplace(poller_, std::move(*listener), Secret{secret_}.narrowed(placement()->run_id),
                     Callees{agent_at(socket_name_)});
}

const NodeAgent::Guest* NodeAgent::greet(Caller caller) {
  const auto refuse = [&](const std::string& reason) {
    caller.channel->send(wire::encode(FromAgent{StartFailure{reason}}));
    return nullptr;
  };
  const auto message = wire::decode<ToAgent>(caller.introduction);
  const Enrolment* const enrolment = message ? std::get_if<Enrolment>(&*message) : nullptr;
  if (enrolment == nullptr || enrolment->serial < 0 || enrolment->serial >= std::ssize(guests_) ||
      enrolment->incarnation == 0 || !os::Address::parse(enrolment->ip, enrolment->port)) {
    return refuse(concat("the launcher on ", node_.host, " could make no sense of an enrolment"));
  }

  Guest& guest = guests_[enrolment->serial];
  Member& member = guest.standing.member;
  if (member.incarnation != 0 || guest.has_exited) {
    return refuse(concat("rank ", member.launch_rank, " on ", node_.host,
                         " has already joined or "
                         "ended. Each process that `relay run` starts may join once"));
  }
  member.incarnation = enrolment->incarnation;
  member.ip = enrolment->ip;
  member.port = enrolment->port;
  guest.channel = std::move(caller.channel);
  return &guest;
}

void NodeAgent::answer(Guest& guest) {
  if (failure()) {
    guest.channel->send(wire::encode(FromAgent{*failure()}));
    guest.is_answered = true;
  } else if (roster_) {
    if (!shared_roster_) shared_roster_ = std::make_shared<SharedRoster>(*roster_);
    const Formed formed{guest.standing.member, shared_roster_->bytes()};
    guest.channel->send(wire::encode(FromAgent{formed}), {shared_roster_->descriptor()});
    guest.roster_in_transit = shared_roster_;
    guest.is_answered = true;
  }
}

void NodeAgent::listen_to(Guest& guest) {
  while (const auto message = guest.channel->receive_as<ToAgent>()) {
    if (const auto* const regrouped = std::get_if<Regrouped>(&*message)) {
      note_regroup(guest, *regrouped);
    } else if (const auto* const failed = std::get_if<Failed>(&*message)) {
      auto& latest = guest.standing.failed_generation;
      latest = std::max(latest.value_or(0), failed->generation);
      if (failed->generation >= guest.standing.generation) guest.is_carrying_on = false;
    } else if (const auto* const intent = std::get_if<Intent>(&*message)) {
      guest.is_carrying_on = intent->is_carrying_on;
    }
  }
  if (guest.channel->is_flushed()) guest.roster_in_transit.reset();
  if (guest.channel->is_closed()) guest.channel.reset();
}

void NodeAgent::note_regroup(Guest& guest, const Regrouped& report) {
  const std::vector<os::Descriptor> descriptors = guest.channel->take_descriptors();
  if (!roster_) return;
  guest.is_carrying_on = true;
  guest.standing.is_applicant = false;
  guest.standing.generation = std::max(guest.standing.generation, report.generation);
  if (report.generation <= roster_->generation) return;
  auto roster = SharedRoster::read(descriptors, report.roster_bytes);
  if (roster && roster->generation == report.generation) adopt(std::move(*roster));
}

void NodeAgent::adopt(Roster roster) {
  std::unordered_set<std::uint64_t> incarnations;
  for (const Member& member : roster.members) incarnations.insert(member.incarnation);
  for (Guest& guest : guests_) {
    Standing& standing = guest.standing;
    if (incarnations.contains(standing.member.incarnation)) standing.is_applicant = false;
  }
  roster_ = std::move(roster);
  shared_roster_.reset();
  // A stranger's call must not end a running job.
  reception_->tolerate_shortage();
}

const Roster* NodeAgent::running_roster() const {
  const bool is_running = std::ranges::any_of(guests_, [](const Guest& guest) {
    return guest.channel && guest.is_carrying_on && !guest.standing.is_applicant;
  });
  return is_running ? &*roster_ : nullptr;
}

}  // namespace relay::rendezvous
