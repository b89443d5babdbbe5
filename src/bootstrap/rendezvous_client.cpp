#include "bootstrap/rendezvous_client.hpp"

#include <algorithm>
#include <numeric>

#include "os/log.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

constexpr Duration first_call_interval = 10ms;
constexpr Duration last_call_interval = 500ms;
/// The kernel's own retries grow too far apart to notice a host that has just come up.
constexpr Duration patience_with_a_silent_host = 4s;
constexpr std::chrono::seconds probe_interval = 2s;
/// One damaged byte of a handshake looks like another secret.
constexpr int denials_for_proof = 3;
/// After the timeout, how long the rendezvous has to say who is missing.
constexpr Duration patience_for_the_names = 2s;

bool fits(const Placement& placement, const Announcement& node) {
  const auto is_within = [](int value, int low, int high) { return value >= low && value <= high; };
  const int most_ranks = placement.is_late ? max_processes : placement.job_size;
  return is_within(placement.job_size, 1, max_processes) &&
         is_within(placement.first_rank, 0, most_ranks - node.process_count) &&
         is_within(placement.most_spares, 0, max_processes) &&
         is_within(placement.first_spare_rank, placement.job_size, max_processes) &&
         is_within(placement.ranks_on_node_zero, 1, placement.job_size) &&
         is_within(placement.core_sharers, 1, most_ranks) &&
         is_within(placement.earlier_core_sharers, 0, placement.job_size) &&
         is_within(placement.ports_on_host, 0, 3 * max_processes) &&
         (placement.server_ip.empty() || os::Address::parse(placement.server_ip, 0));
}

}  // namespace

std::unique_ptr<Channel> call_server(os::Poller& poller, const os::Address& address,
                                     const Secret& secret) {
  auto channel = Channel::dial(poller, address, secret, {Purpose::rendezvous});
  if (!address.is_local() && channel->socket().own_address().to_string() == address.to_string()) {
    channel->socket().reset_on_close();
    return nullptr;
  }
  return channel;
}

RendezvousClient::RendezvousClient(os::Poller& poller, Config config, Time now)
    : poller_(poller),
      config_(std::move(config)),
      next_call_(now),
      call_interval_(first_call_interval) {
  config_.node.kernel_key = os::kernel_key();
  const auto likely_size = std::int64_t{config_.node.node_count} * config_.node.process_count;
  timeout_ = now + config_.startup_timeout(std::min<std::int64_t>(likely_size, max_processes));
}

void RendezvousClient::step(Time now) {
  while (channel_) {
    auto message = channel_->receive_as<FromServer>();
    if (!message) break;
    if (is_settled_ || handle(std::move(*message))) continue;
    channel_.reset();
    has_lost_the_seat_ = has_a_seat();
  }
  if (is_settled_) return;
  was_reached_ |= has_reached_server();
  has_a_seat() ? keep_the_seat(now) : keep_calling(now);
  if (has_lost_the_seat_ && !placement_) {
    blame_node_zero("rank 0 or its agent has gone before the job formed");
  } else if (has_lost_the_seat_ && is_awaited_) {
    blame_node_zero(
        concat(config_.is_invited ? "the agent of rank 0" : "the launcher of node rank 0",
               " has gone before the job formed"));
  }
  if (!is_settled_) watch_the_clock(now);
}

Time RendezvousClient::deadline() const {
  if (is_settled_) return never;
  const bool is_calling = !channel_ || channel_->state() == Channel::State::connecting;
  return is_calling && !has_lost_the_seat_ ? std::min(next_call_, timeout_) : timeout_;
}

void RendezvousClient::enrol(Enrolments enrolments, Time now) {
  if (is_settled_) return;
  if (!std::exchange(is_awaited_, true)) {
    timeout_ = now + config_.startup_timeout(placement_->job_size);
  }
  send(std::move(enrolments));
}

void RendezvousClient::send(const ToServer& message) {
  said_.push_back(wire::encode(message));
  if (channel_ && !search_.is_probing()) channel_->send(said_.back());
}

void RendezvousClient::announce() {
  if (search_.is_probing()) return;
  Announcement node = config_.node;
  node.caller = caller_;
  node.has_a_seat = placement_.has_value();
  channel_->send(wire::encode(ToServer{std::move(node)}));
  for (const wire::Bytes& message : said_) channel_->send(message);
}

void RendezvousClient::dial(Time now) {
  try {
    if (search_.is_round_over()) search_.begin_round(config_.address.resolve());
  } catch (const Error& error) {
    search_.note_unknown_name(error.what());
    next_call_ = now + last_call_interval;
    return;
  }
  try {
    server_address_ = search_.call();
    channel_ = call_server(poller_, server_address_, Secret{config_.secret});
  } catch (const Error& error) {
    return move_on(error.what(), now);
  }
  if (!channel_) return move_on("nobody listens", now);
  // The answer may be long in coming, and if the far end's one reset is lost only a probe tells.
  channel_->socket().keep_alive(probe_interval);
  announce();
  next_call_ = now + patience_with_a_silent_host;
}

void RendezvousClient::keep_calling(Time now) {
  if (is_open() && search_.is_probing()) {
    search_.note_answer();
    channel_.reset();
    next_call_ = now;
  }
  if (channel_ && channel_->state() == Channel::State::connecting && now >= next_call_)
    move_on("no answer", now);
  if (!channel_ && !is_settled_ && now >= next_call_) dial(now);
  if (!channel_ || !channel_->is_closed()) return;
  if (channel_->disagreement() != Disagreement::none) {
    return fail(
        {.message = concat(config_.node.host, " can't join: the host at ",
                           config_.address.to_string(), " ", describe(channel_->disagreement())),
         .is_local = true});
  }
  if (channel_->state() == Channel::State::denied) {
    was_denied_ = true;
    return move_on("a stranger answers", now);
  }
  move_on(channel_->state() == Channel::State::refused ? "nobody listens" : "no answer", now);
}

void RendezvousClient::keep_the_seat(Time now) {
  if (is_open()) seat_kept_until_ = never;
  if (has_lost_the_seat_ || is_open()) return;
  // A paused rendezvous leaves a call greeting.
  const Channel::State state = channel_ ? channel_->state() : Channel::State::broken;
  if (state == Channel::State::greeting) return;
  if (seat_kept_until_ == never) {
    seat_kept_until_ = now + time_to_call_again;
    next_call_ = now;
  }
  has_lost_the_seat_ = state == Channel::State::refused || now >= seat_kept_until_ ||
                       (placement_ && placement_->is_late);
  if (state == Channel::State::connecting && !has_lost_the_seat_) {
    next_call_ = seat_kept_until_;
    return;
  }
  if (channel_) next_call_ = now + first_call_interval;
  drop_the_call();
  if (has_lost_the_seat_ || now < next_call_) return;
  next_call_ = now + last_call_interval;
  try {
    channel_ = call_server(poller_, server_address_, Secret{config_.secret});
  } catch (const Error&) {
    return;
  }
  if (!channel_) return;
  announce();
  // It may have been refused at once.
  keep_the_seat(now);
}

void RendezvousClient::drop_the_call() {
  // An orderly close would pass for an exit.
  if (channel_ && !channel_->socket().is_local()) channel_->socket().reset_on_close();
  channel_.reset();
}

void RendezvousClient::move_on(std::string obstacle, Time now) {
  drop_the_call();
  search_.note_failure(std::move(obstacle));
  next_call_ = now;
  if (!search_.is_round_over()) return;
  denied_rounds_ = std::exchange(was_denied_, false) ? denied_rounds_ + 1 : 0;
  if (denied_rounds_ >= denials_for_proof && !config_.is_invited) {
    return fail({concat(
        "the rendezvous ", config_.address.to_string(),
        " has a different secret, is of another version, or is not Relay (", search_.describe(),
        "). Give every "
        "launcher the same RELAY_SECRET or --secret-file, and compare `relay --version`")});
  }
  next_call_ = now + call_interval_;
  call_interval_ = std::min(2 * call_interval_, last_call_interval);
}

bool RendezvousClient::handle(FromServer message) {
  if (std::holds_alternative<SeatProbe>(message)) return true;
  if (const auto* const placement = std::get_if<Placement>(&message)) {
    return accept_placement(*placement);
  }
  if (auto* const directory = std::get_if<Directory>(&message)) {
    if (placement_) directory_ = std::move(*directory);
    return placement_.has_value();
  }
  if (auto* const failure = std::get_if<StartFailure>(&message)) {
    const auto is_rank = [](Rank rank) { return rank >= 0 && rank < max_processes; };
    if (!std::ranges::all_of(failure->missing, is_rank)) return false;
    if (failure->is_left_out) spend_the_name();
    fail(std::move(*failure));
    return true;
  }
  if (std::holds_alternative<OtherJob>(message)) {
    if (!placement_) note_other_job();
    return !placement_;
  }
  auto* const descriptor = std::get_if<JobDescriptor>(&message);
  return descriptor != nullptr && accept_descriptor(std::move(*descriptor));
}

void RendezvousClient::note_other_job() {
  if (!other_job_.empty()) return;
  other_job_ = concat("node rank 0 at ", config_.address.to_string(), " has another name or step");
  os::log(os::LogLevel::warn, other_job_, ", so node rank ", config_.node.node_rank,
          " waits for its own job. ", advice_to_name_the_job);
}

void RendezvousClient::spend_the_name() const {
  try {
    if (config_.name_record) config_.name_record->spend();
  } catch (const Error& error) {
    // The folder was writable at the start, and any one host's record stops a second job.
    os::log(os::LogLevel::warn, "this host will not remember the job's name: ", error.what());
  }
}

bool RendezvousClient::accept_descriptor(JobDescriptor descriptor) {
  std::optional<Roster> roster = descriptor.roster.unpack();
  if (!placement_ || !roster || roster->launch_size != placement_->job_size) return false;
  spend_the_name();
  outcome_ = {std::move(*roster), std::move(descriptor.layout), server_address_,
              std::move(channel_)};
  is_settled_ = true;
  return true;
}

bool RendezvousClient::accept_placement(const Placement& placement) {
  if (placement_) return wire::encode(placement) == wire::encode(*placement_);
  if (!fits(placement, config_.node)) return false;
  if (placement.is_late && config_.adopt_settings) config_.adopt_settings(placement.settings);
  placement_ = placement;
  // From here on a new call must come soon, so a long cut must not end this one.
  channel_->socket().stop_keeping_alive();
  timeout_ = never;
  has_given_up_ = false;
  const os::Address own = channel_->socket().own_address();
  own_ip_ = own.is_local() ? "127.0.0.1" : own.ip();
  if (own.is_loopback() && !placement.server_ip.empty()) own_ip_ = placement.server_ip;
  return true;
}

void RendezvousClient::watch_the_clock(Time now) {
  if (now < timeout_) return;
  if (is_open() && !has_given_up_) {
    send(GivingUp{});
    has_given_up_ = true;
    timeout_ = now + patience_for_the_names;
    return;
  }
  if (config_.is_invited) {
    return blame_node_zero(
        concat("the agent on ", config_.node.host, " timed out calling rank 0's at ",
               config_.address.to_string(), " (", search_.describe(),
               "). If rank 0 is in Job::join(), set RELAY_INTERFACE to a network that all hosts "
               "share. If it is only slow, raise RELAY_STARTUP_TIMEOUT_S"));
  }
  if (config_.node.is_joining) {
    return fail({concat("timed out with no running job at ", config_.address.to_string(), " (",
                        search_.describe(),
                        "). `relay status` on any of its hosts gives an address for --join")});
  }
  if (!other_job_.empty() && !placement_) {
    return blame_node_zero(concat("timed out with this job's node rank 0 missing: ", other_job_,
                                  ". ", advice_to_name_the_job));
  }
  std::string or_over;
  if (config_.node.is_name_spent)
    or_over = concat(". Or the job of this name is over. ", advice_on_spent_names);
  if (config_.node.is_rerun)
    or_over = ". Or the job has finished, which `relay inspect` on its directory may show";
  const std::string obstacles = channel_ && has_given_up_
                                    ? concat("no answer at ", server_address_.to_string())
                                    : search_.describe();
  blame_node_zero(concat("timed out with node rank 0 missing (", obstacles,
                         "). Check that its launcher runs, or raise --startup-timeout", or_over));
}

void RendezvousClient::blame_node_zero(const std::string& explanation) {
  std::vector<Rank> missing(placement_ ? placement_->ranks_on_node_zero
                                       : (config_.is_invited ? 1 : 0));
  std::iota(missing.begin(), missing.end(), 0);
  fail({explanation, std::move(missing)});
}

void RendezvousClient::fail(StartFailure failure) {
  failure.message = explain(failure);
  const std::string overflow =
      os::describe_overflow(neighbours_at_first_, os::read_neighbour_tables());
  if (!overflow.empty())
    failure.message += concat(failure.message.ends_with('.') ? " " : ". ", overflow);
  failure_ = std::move(failure);
  is_settled_ = true;
}

}  // namespace relay::bootstrap
