#include "muster/steward.hpp"

#include <algorithm>

#include "os/text.hpp"

namespace relay::muster {
namespace {

/// The kernel's own retries grow too far apart.
constexpr Duration patience_with_a_silent_host = 4s;

os::Address convener_of(const Invitation& invitation) {
  // A host's own name need not resolve, and a job on one host should stay off the network.
  const bool is_here = invitation.host == os::host_name();
  return os::Address::resolve(is_here ? "127.0.0.1" : invitation.host, invitation.port);
}

const char* obstacle_in(Channel::State state) {
  if (state == Channel::State::refused) return "nobody listens";
  return state == Channel::State::denied ? "another program listens" : "no answer";
}

}  // namespace

Callee Steward::of_this_node() {
  return {Purpose::steward, os::network_key()};
}

os::Address Steward::address_for(const Invitation& invitation) {
  const Secret for_this_node = Secret{invitation.secret}.narrowed(of_this_node().id);
  return os::Address::local("relay-steward-" + for_this_node.fingerprint());
}

Steward::Steward(os::Poller& poller, os::Socket listener, Invitation invitation, Rank own_rank)
    : poller_(poller),
      invitation_(std::move(invitation)),
      own_rank_(own_rank),
      reception_(poller, std::move(listener), Secret{invitation_.secret}, {of_this_node()}) {}

void Steward::keep_calling(Time now) {
  if (is_noted_) return;
  if (convener_) {
    obstacle_ = obstacle_in(convener_->state());
    const bool has_expired =
        convener_->state() == Channel::State::connecting && now >= call_expiry_;
    if (!convener_->is_closed() && !has_expired) return;
  }
  try {
    convener_ = Channel::dial(poller_, convener_of(invitation_), Secret{invitation_.secret},
                              {Purpose::convener});
    call_expiry_ = now + patience_with_a_silent_host;
    tell_convener(Greeting{own_rank_, os::host_name(), convener_->socket().own_address().ip()});
  } catch (const Error& error) {
    convener_.reset();
    obstacle_ = error.what();
  }
}

void Steward::step(Time now) {
  if (convener_) hear_convener();
  // Until then the invitation may be an old one, and callers must stay free to follow another.
  if (is_noted_) {
    for (Caller& caller : reception_.step(now)) greet(std::move(caller));
  }
  for (Guest& guest : guests_) hear(guest);
  guests_.remove_if([](const Guest& guest) { return guest.channel->is_closed(); });
}

bool Steward::is_finished() const {
  const auto is_told = [](const Guest& guest) { return guest.channel->is_flushed(); };
  return !is_noted_ || (is_settled() && std::ranges::all_of(guests_, is_told));
}

void Steward::hear_convener() {
  while (const auto message = convener_->receive_as<FromConvener>()) {
    if (is_settled()) continue;
    handle(*message);
    // The convener stays until its last word is acknowledged, which the kernel would put off.
    if (is_settled()) convener_->socket().acknowledge_now();
  }
  if (convener_->is_closed() && is_noted_ && !is_settled()) {
    fail({concat("rank 0 on ", invitation_.host, ' ', ended_early), {0}});
  }
}

void Steward::handle(const FromConvener& message) {
  if (std::holds_alternative<Noted>(message)) {
    is_noted_ = true;
  } else if (const auto* const welcome = std::get_if<Welcome>(&message)) {
    const auto guest = std::ranges::find_if(
        guests_, [&](const Guest& each) { return each.member.launch_rank == welcome->rank; });
    if (guest != guests_.end()) guest->channel->send(wire::encode(FromSteward{*welcome}));
  } else if (const auto* const roster = std::get_if<Roster>(&message)) {
    hand_out(*roster);
  } else {
    fail(std::get<StartFailure>(message));
  }
}

void Steward::greet(Caller caller) {
  const auto message = wire::decode<ToSteward>(caller.introduction);
  const Arrival* const arrival = message ? std::get_if<Arrival>(&*message) : nullptr;
  if (arrival == nullptr) return;
  caller.channel->send(wire::encode(FromSteward{Noted{own_rank_}}));
  if (failure_) caller.channel->send(wire::encode(FromSteward{*failure_}));
  guests_.push_back({std::move(caller.channel), {.launch_rank = arrival->rank}});
  tell_convener(*arrival);
}

void Steward::hear(Guest& guest) {
  while (const auto message = guest.channel->receive_as<ToSteward>()) {
    if (const auto* const member = std::get_if<Member>(&*message)) {
      guest.member = *member;
      tell_convener(*member);
    } else if (std::holds_alternative<GivingUp>(*message)) {
      tell_convener(GivingUp{});
    }
  }
  if (guest.channel->is_closed()) tell_convener(Absence{guest.member.launch_rank, ended_early});
}

void Steward::hand_out(const Roster& roster) {
  roster_.emplace(roster);
  for (Guest& guest : guests_) {
    const Formed formed{guest.member, roster_->bytes()};
    guest.channel->send(wire::encode(FromSteward{formed}), {roster_->descriptor()});
  }
}

void Steward::fail(const StartFailure& failure) {
  for (Guest& guest : guests_) guest.channel->send(wire::encode(FromSteward{failure}));
  failure_ = failure;
}

void Steward::tell_convener(const ToConvener& message) {
  if (!is_settled()) convener_->send(wire::encode(message));
}

}  // namespace relay::muster
