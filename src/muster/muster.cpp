#include "muster/muster.hpp"

#include <algorithm>

#include "os/cores.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "rendezvous/listening.hpp"

namespace relay::muster {
namespace {

constexpr std::chrono::seconds default_timeout = 60s;
/// Thousands of processes may be asking one file server, so they ask less and less often.
constexpr Duration first_call_interval = 2ms;
constexpr Duration last_call_interval = 500ms;
/// After the timeout, how long the convener has to say who is missing, and then to be heard.
constexpr Duration patience_for_the_names = 2s;
/// For what the poller does not report: strangers to turn away, and a shortage that has passed.
constexpr Duration longest_wait = 250ms;
/// Nor does it report that another host has acknowledged the last word.
constexpr Duration finishing_poll = 2ms;

}  // namespace

Muster::Muster(Rank rank, int job_size, std::unique_ptr<Courier> courier, const JobOptions& options)
    : rank_(rank),
      job_size_(job_size),
      timeout_(os::seconds_from_environment("RELAY_STARTUP_TIMEOUT_S").value_or(default_timeout)),
      courier_(std::move(courier)) {
  os::raise_descriptor_limit();
  if (rank_ != 0) {
    look_for_invitation();
    return;
  }
  try {
    convene(options);
  } catch (const Error&) {
    courier_->post(std::nullopt);
    throw;
  }
  courier_->post(invitation_);
}

rendezvous::Ticket Muster::arrive() {
  deadline_ = Clock::now() + timeout_;
  find_steward();
  const auto welcome = await<Welcome>();
  courier_.reset();
  node_key_ = welcome.node_key;
  return {.launch_rank = rank_,
          .job_size = job_size_,
          .secret = invitation_->secret,
          .suggested_ip = welcome.suggested_ip,
          .core_sharers = welcome.core_sharers};
}

Formed Muster::enrol(const rendezvous::Enrolment& enrolment) {
  deadline_ = Clock::now() + timeout_;
  const Member self{.incarnation = enrolment.incarnation,
                    .launch_rank = rank_,
                    .node_key = node_key_,
                    .host = os::host_name(),
                    .ip = enrolment.ip,
                    .port = enrolment.port};
  channel_->send(wire::encode(ToSteward{self}));
  auto formed = await<Formed>();
  finish_serving(timeout_);
  return formed;
}

void Muster::convene(const JobOptions& options) {
  const os::Address address =
      rendezvous::chosen_address(options).value_or(*os::Address::parse("0.0.0.0", 0));
  os::Socket listener = rendezvous::listen_at(address, options);
  invitation_ = {.host = address.is_wildcard() ? os::host_name() : address.ip(),
                 .port = listener.own_address().port(),
                 .secret = random_secret()};
  convener_.emplace(poller_, std::move(listener), Secret{invitation_->secret}, job_size_);
}

void Muster::look_for_invitation() {
  try {
    Invitation latest = courier_->fetch();
    if (latest == invitation_) return;
    invitation_ = std::move(latest);
    channel_.reset();
    steward_.reset();
  } catch (const StartupError&) {
    throw;
  } catch (const Error& error) {
    why_no_invitation_ = error.what();
  }
}

void Muster::call_steward(Time now) {
  const os::Address address = Steward::address_for(*invitation_);
  if (!steward_ && (!channel_ || channel_->is_closed())) {
    auto listener = os::Socket::listen(address);
    if (listener) steward_.emplace(poller_, std::move(*listener), *invitation_, rank_);
  }
  if (steward_) steward_->keep_calling(now);
  if (channel_ && !channel_->is_closed()) return;
  channel_ = Channel::dial(poller_, address, Secret{invitation_->secret}, Steward::of_this_node());
  channel_->send(wire::encode(ToSteward{Arrival{rank_, job_size_, os::cores_key()}}));
}

void Muster::find_steward() {
  for (Duration interval = first_call_interval; Clock::now() < deadline_;
       interval = std::min(2 * interval, last_call_interval)) {
    if (invitation_) call_steward(Clock::now());
    const Time next_call = std::min(Clock::now() + interval, deadline_);
    do {
      wait_and_serve(next_call);
      // No steward would bring the news to rank 0 itself, which has yet to find one.
      if (convener_ && convener_->failure()) fail(*convener_->failure());
      const auto answer = channel_ ? channel_->receive_as<FromSteward>() : std::nullopt;
      if (answer && std::holds_alternative<Noted>(*answer)) {
        steward_rank_ = std::get<Noted>(*answer).by;
        return;
      }
    } while (Clock::now() < next_call);
    if (rank_ != 0) look_for_invitation();
  }
  give_up_calling();
}

void Muster::give_up_calling() {
  const std::string start = concat("rank ", rank_, " on ", os::host_name(), " timed out ");
  if (!invitation_) fail({concat(start, "without an invitation: ", why_no_invitation_), {0}});
  fail({concat(start, "calling rank 0 at ", invitation_->host, " port ", invitation_->port,
               steward_ ? concat(" (", steward_->obstacle(), ')') : "",
               ". If rank 0 is in Job::join(), set RELAY_INTERFACE to a network that all hosts "
               "share. If it is only slow, raise RELAY_STARTUP_TIMEOUT_S"),
        {0}});
}

template <typename Answer>
Answer Muster::await() {
  bool has_given_up = false;
  while (true) {
    if (auto message = channel_->receive_as<FromSteward>()) {
      if (auto* const answer = std::get_if<Answer>(&*message)) return std::move(*answer);
      if (const auto* const failure = std::get_if<StartFailure>(&*message)) fail(*failure);
      continue;
    }
    if (channel_->is_closed()) {
      fail({concat("rank ", steward_rank_, " on ", os::host_name(), ' ', ended_early),
            {steward_rank_}});
    }
    if (Clock::now() >= deadline_) {
      if (std::exchange(has_given_up, true)) {
        fail({concat("timed out, and rank 0, or rank ", steward_rank_, " on ", os::host_name(),
                     ", no longer answers. It may be paused or cut off")});
      }
      channel_->send(wire::encode(ToSteward{GivingUp{}}));
      deadline_ = Clock::now() + patience_for_the_names;
    }
    wait_and_serve(deadline_);
  }
}

void Muster::wait_and_serve(Time limit) {
  poller_.wait_until(std::min(limit, Clock::now() + longest_wait));
  if (convener_) convener_->step(Clock::now());
  if (steward_) steward_->step(Clock::now());
}

void Muster::finish_serving(Duration patience) {
  const auto is_finished = [&] {
    return (!convener_ || convener_->is_finished()) && (!steward_ || steward_->is_finished());
  };
  const Time limit = Clock::now() + patience;
  while (!is_finished() && Clock::now() < limit) wait_and_serve(Clock::now() + finishing_poll);
}

void Muster::fail(const StartFailure& failure) {
  finish_serving(patience_for_the_names);
  throw StartupError(rendezvous::explain(failure), failure.missing);
}

}  // namespace relay::muster
