#include "muster/convener.hpp"

#include <algorithm>
#include <unordered_map>

#include "os/log.hpp"

namespace relay::muster {

Convener::Convener(os::Poller& poller, os::Socket listener, const Secret& secret, int job_size)
    : reception_(std::in_place, poller, std::move(listener), secret, Callees{{Purpose::convener}}),
      places_(job_size) {}

void Convener::step(Time now) {
  if (reception_) {
    for (Caller& caller : reception_->step(now)) greet(std::move(caller));
  }
  for (Node& node : nodes_) serve(node);
  if (heard_count_ < places_.size()) return;
  if (phase_ == Phase::arriving) {
    welcome_all();
  } else if (phase_ == Phase::enrolling) {
    form_job();
  }
}

bool Convener::is_finished() const {
  const auto is_told = [](const Node& node) {
    const Channel& channel = *node.channel;
    return channel.is_closed() || (channel.is_flushed() && channel.socket().is_acknowledged());
  };
  return phase_ == Phase::settled && std::ranges::all_of(nodes_, is_told);
}

void Convener::greet(Caller caller) {
  const auto message = wire::decode<ToConvener>(caller.introduction);
  const Greeting* const greeting = message ? std::get_if<Greeting>(&*message) : nullptr;
  if (greeting == nullptr || !os::Address::parse(greeting->ip, 0)) return;
  const os::Address reached = caller.channel->socket().own_address();
  if (!reached.is_loopback()) public_ip_ = reached.ip();
  caller.channel->send(wire::encode(FromConvener{Noted{0}}));
  nodes_.push_back({std::move(caller.channel), *greeting, random_number()});
}

void Convener::serve(Node& node) {
  const auto blame_steward = [&](const char* how) {
    const Greeting& greeting = node.greeting;
    settle(StartFailure{concat("rank ", greeting.steward, " on ", greeting.host, ' ', how),
                        {greeting.steward}});
  };
  while (auto message = node.channel->receive_as<ToConvener>()) {
    if (phase_ == Phase::settled || handle(node, std::move(*message))) continue;
    blame_steward("sent a message that makes no sense");
  }
  if (node.channel->is_closed()) blame_steward(ended_early);
}

bool Convener::handle(const Node& node, ToConvener message) {
  if (const auto* const arrival = std::get_if<Arrival>(&message)) {
    note_arrival(node, *arrival);
    return true;
  }
  if (std::holds_alternative<GivingUp>(message)) {
    // It may have crossed with the last arrival, and then nobody is missing.
    if (heard_count_ < places_.size()) settle(describe_timeout());
    return true;
  }
  if (const auto* const absence = std::get_if<Absence>(&message)) {
    const Rank rank = absence->launch_rank;
    if (!has_arrived_at(node, rank)) return false;
    settle(
        StartFailure{concat("rank ", rank, " on ", node.greeting.host, ' ', absence->how), {rank}});
    return true;
  }
  auto* const member = std::get_if<Member>(&message);
  const bool is_sound = member != nullptr && phase_ == Phase::enrolling &&
                        has_arrived_at(node, member->launch_rank) && member->incarnation != 0 &&
                        places_[member->launch_rank].member.incarnation == 0 &&
                        os::Address::parse(member->ip, member->port).has_value();
  if (!is_sound) return false;
  places_[member->launch_rank].member = std::move(*member);
  ++heard_count_;
  return true;
}

void Convener::note_arrival(const Node& node, const Arrival& arrival) {
  const std::string who = concat("a process on ", node.greeting.host, " is rank ", arrival.rank);
  const char* const advice = ". Two jobs may have the same RELAY_JOB_NAME";
  if (arrival.job_size != std::ssize(places_) || arrival.rank < 0 ||
      arrival.rank >= arrival.job_size) {
    return settle(StartFailure{
        concat(who, " of ", arrival.job_size, ", but rank 0 is one of ", places_.size(), advice)});
  }
  Place& place = places_[arrival.rank];
  if (place.node != nullptr) {
    return settle(
        StartFailure{concat(who, ", and so is one on ", place.node->greeting.host, advice)});
  }
  place = {.node = &node, .cores_key = arrival.cores_key};
  ++heard_count_;
}

bool Convener::has_arrived_at(const Node& node, Rank rank) const {
  return rank >= 0 && rank < std::ssize(places_) && places_[rank].node == &node;
}

void Convener::welcome_all() {
  std::unordered_map<std::uint64_t, int> core_sharers;
  for (const Place& place : places_) ++core_sharers[place.cores_key];
  for (Rank rank = 0; rank < std::ssize(places_); ++rank) {
    const Place& place = places_[rank];
    std::string ip = place.node->greeting.ip;
    if (public_ip_ && os::Address::parse(ip, 0)->is_loopback()) ip = *public_ip_;
    const Welcome welcome{rank, place.node->key, ip, core_sharers[place.cores_key]};
    place.node->channel->send(wire::encode(FromConvener{welcome}));
  }
  reception_.reset();
  phase_ = Phase::enrolling;
  heard_count_ = 0;
}

void Convener::form_job() {
  std::vector<Member> members;
  members.reserve(places_.size());
  for (Place& place : places_) members.push_back(std::move(place.member));
  settle(Roster::first(random_number(), std::move(members)));
}

StartFailure Convener::describe_timeout() const {
  StartFailure failure{
      "timed out waiting for Job::join(). If it is only slow, raise RELAY_STARTUP_TIMEOUT_S. If "
      "not, check that all hosts share RELAY_JOIN_DIR (~/.relay) and the network of "
      "RELAY_INTERFACE"};
  for (Rank rank = 0; rank < std::ssize(places_); ++rank) {
    const Place& place = places_[rank];
    const bool is_heard =
        phase_ == Phase::arriving ? place.node != nullptr : place.member.incarnation != 0;
    if (!is_heard) failure.missing.push_back(rank);
  }
  return failure;
}

void Convener::settle(const FromConvener& message) {
  if (std::exchange(phase_, Phase::settled) == Phase::settled) return;
  // Before anyone else hears of it: most launchers kill the rest when the first process gives up.
  if (const auto* const failure = std::get_if<StartFailure>(&message)) {
    os::log(os::LogLevel::warn, rendezvous::explain(*failure));
    failure_ = *failure;
  }
  reception_.reset();
  const wire::Bytes encoded = wire::encode(message);
  for (Node& node : nodes_) node.channel->send(encoded);
}

}  // namespace relay::muster
