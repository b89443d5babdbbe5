#include "job/launcher_link.hpp"

#include <algorithm>
#include <thread>

#include "muster/launch.hpp"
#include "os/cores.hpp"
#include "os/lifeline.hpp"
#include "os/log.hpp"

namespace relay {
namespace {

using rendezvous::SharedRoster;
using rendezvous::Ticket;

/// Thousands of processes may find the launcher's queue full, and must not keep it from running.
constexpr Duration first_call_interval = 20ms;
constexpr Duration last_call_interval = 1s;
constexpr Duration patience_with_a_report = 100ms;

std::unique_ptr<muster::Muster> muster_of(const JobOptions& options,
                                          const std::optional<Group>& group) {
  using muster::Muster;
  if (group) {
    if (group->size == 1) return nullptr;
    return std::make_unique<Muster>(group->rank, group->size, muster::by_broadcast(*group),
                                    options);
  }
  // `srun relay run` has both, and the nearer launcher counts.
  const auto launch =
      Ticket::from_environment() ? std::nullopt : muster::Launch::from_environment();
  if (!launch || launch->size == 1) return nullptr;
  return std::make_unique<Muster>(launch->rank, launch->size, muster::by_file(launch->name),
                                  options);
}

std::optional<Ticket> ticket_of(muster::Muster* muster, bool is_group) {
  if (muster != nullptr) return muster->arrive();
  return is_group ? std::nullopt : Ticket::from_environment();
}

Secret secret_of(const std::optional<Ticket>& ticket) {
  return ticket ? Secret{ticket->secret}.narrowed(ticket->run_id) : Secret{random_secret()};
}

int crowding_of(const Ticket& ticket) {
  const auto cores =
      ticket.pinned_cores > 0 ? ticket.pinned_cores : std::ssize(os::allowed_cores());
  // A machine's only core must run its network too.
  const int fewest = os::online_cores() == 1 ? 2 : 1;
  return static_cast<int>(
      std::max<std::int64_t>(fewest, (ticket.core_sharers + cores - 1) / cores));
}

[[noreturn]] void throw_about_launcher(const Ticket& ticket, const char* trouble) {
  throw StartupError(concat("rank ", ticket.launch_rank, " on ", os::host_name(),
                            " could not join: its launcher ", trouble));
}

bool is_first_on_node(const Roster& roster, const Member& member) {
  const auto first = std::ranges::find(roster.members, member.node_key, &Member::node_key);
  return first != roster.members.end() && first->incarnation == member.incarnation;
}

}  // namespace

LauncherLink::LauncherLink(const JobOptions& options, const std::optional<Group>& group)
    : muster_(muster_of(options, group)),
      ticket_(ticket_of(muster_.get(), group.has_value())),
      secret_(secret_of(ticket_)),
      suggested_ip_(ticket_ ? ticket_->suggested_ip : "127.0.0.1"),
      crowding_(ticket_ ? crowding_of(*ticket_) : 1) {
  if (ticket_) os::Lifeline::tie_if_strayed();
}

LauncherLink::~LauncherLink() = default;

const Secret& LauncherLink::secret() const {
  return secret_;
}

const std::string& LauncherLink::suggested_ip() const {
  return suggested_ip_;
}

int LauncherLink::crowding() const {
  return crowding_;
}

const Member& LauncherLink::self() const {
  return self_;
}

Admission LauncherLink::enrol(std::uint64_t incarnation, const std::string& ip,
                              std::uint16_t port) {
  if (!ticket_) {
    self_ = {incarnation, 0, random_number(), os::host_name(), ip, port};
    return {Roster::first(random_number(), {self_})};
  }

  const rendezvous::Enrolment enrolment{ticket_->serial, incarnation, ip, port};
  const rendezvous::Formed formed =
      muster_ ? muster_->enrol(enrolment) : enrol_with_launcher(enrolment);
  const std::vector<os::Descriptor> descriptors =
      muster_ ? muster_->take_descriptors() : channel_->take_descriptors();
  muster_.reset();
  auto roster = SharedRoster::read(descriptors, formed.roster_bytes);
  if (!roster || formed.member.incarnation != incarnation) {
    throw_about_launcher(*ticket_, "sent a roster that makes no sense");
  }
  self_ = formed.member;
  const bool must_apply = roster->rank_of(incarnation) == Roster::newcomer;
  return {std::move(*roster), must_apply};
}

void LauncherLink::report_regroup(const Roster& roster) {
  // One copy a node is enough: if its sender dies first, there is another regroup or none is due.
  std::optional<SharedRoster> shared;
  try {
    if (channel_ && is_first_on_node(roster, self_)) shared.emplace(roster);
  } catch (const os::Exhausted& error) {
    os::log(os::LogLevel::warn, "could not tell the launcher who is left: ", error.what());
  }
  const rendezvous::Regrouped regrouped{roster.generation, shared ? shared->bytes() : 0};
  report(regrouped, std::move(shared));
}

void LauncherLink::report_failure(int generation) {
  report(rendezvous::Failed{generation}, std::nullopt);
}

void LauncherLink::report_intent(bool is_carrying_on) {
  report(rendezvous::Intent{is_carrying_on}, std::nullopt);
}

rendezvous::Formed LauncherLink::enrol_with_launcher(const rendezvous::Enrolment& enrolment) {
  auto answer = call_launcher(enrolment);
  for (Duration interval = first_call_interval; !answer;
       interval = std::min(2 * interval, last_call_interval)) {
    std::this_thread::sleep_for(interval);
    answer = call_launcher(enrolment);
  }
  if (const auto* const failure = std::get_if<rendezvous::StartFailure>(&*answer)) {
    throw StartupError(failure->message, failure->missing);
  }
  return std::get<rendezvous::Formed>(*answer);
}

std::optional<rendezvous::FromAgent> LauncherLink::call_launcher(
    const rendezvous::Enrolment& enrolment) {
  channel_ = Channel::dial(poller_, os::Address::local(ticket_->agent), secret_,
                           rendezvous::agent_at(ticket_->agent));
  channel_->send(wire::encode(rendezvous::ToAgent{enrolment}));
  while (true) {
    if (auto answer = channel_->receive_as<rendezvous::FromAgent>()) return answer;
    if (channel_->is_closed()) break;
    poller_.wait_until(never);
  }
  if (channel_->state() == Channel::State::refused) {
    throw_about_launcher(*ticket_, "has gone, or is in another network namespace");
  }
  if (channel_->state() == Channel::State::denied) {
    throw_about_launcher(*ticket_, "has another secret, or is of another version of Relay");
  }
  return std::nullopt;
}

void LauncherLink::report(const rendezvous::ToAgent& message, std::optional<SharedRoster> roster) {
  const std::scoped_lock lock{reporting_};
  if (!channel_) return;
  std::vector<int> descriptors;
  if (roster) {
    descriptors.push_back(roster->descriptor());
    rosters_in_transit_.push_back(std::move(*roster));
  }
  channel_->send(wire::encode(message), std::move(descriptors));
  const Time limit = Clock::now() + patience_with_a_report;
  while (!channel_->flush() && Clock::now() < limit) poller_.wait(1ms);
  if (channel_->is_flushed()) rosters_in_transit_.clear();
}

}  // namespace relay
