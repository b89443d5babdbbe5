#include "bootstrap/rendezvous_server.hpp"

#include <algorithm>
#include <numeric>

#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay::bootstrap {
namespace {

constexpr std::chrono::seconds probe_interval = 1s;
/// A launcher whose host has answered no probe for this long gives way to a new one.
constexpr Duration silence_of_a_dead_host = 5s;
/// The poller does not report a probe's answer. This also allows for one that was on its way.
constexpr Duration review_interval = 100ms;

RankLayout::Share share_of(const Announcement& node) {
  return {node.process_count, node.spare_count, node.cores_key, node.kernel_key};
}

bool is_well_formed(const Announcement& node) {
  return node.node_rank >= 0 && node.node_rank < node.node_count &&
         share_of(node).is_well_formed() && node.host.size() <= max_text_bytes;
}

bool contains(const std::vector<Rank>& ranks, Rank rank) {
  return std::ranges::find(ranks, rank) != ranks.end();
}

}  // namespace

RendezvousServer::RendezvousServer(os::Poller& poller, os::Socket listener, const Secret& secret,
                                   Expecting expecting)
    : reception_(poller, std::move(listener), secret, {Callee{Purpose::rendezvous}}),
      takes_arrivals_(expecting.job_size > 0),
      identity_(std::move(expecting.identity)),
      seats_(expecting.node_count),
      members_(expecting.job_size),
      commands_(expecting.job_size),
      is_awaited_(takes_arrivals_) {}

void RendezvousServer::step(Time now) {
  // Seats first, so that a launcher that has gone is not mistaken for its successor's twin.
  for (Seat& seat : seats_) serve(seat);
  if (phase_ == Phase::announcing && layout_) resume_job(now);
  for (Caller& caller : reception_.step(now)) greet(std::move(caller), now);
  sweep(claims_, [&](Claim& claim) { return settle(claim, now); });
  next_review_ = claims_.empty() ? never : now + review_interval;

  if (phase_ == Phase::formed || phase_ == Phase::abandoned) return;
  if (absences_ && is_awaited_) {
    abandon(*absences_);
  } else if (phase_ == Phase::announcing) {
    if (have_all_come()) place_nodes();
  } else if (enrolled_count_ == std::ssize(members_) &&
             std::ranges::all_of(seats_, &Seat::is_connected)) {
    form_job();
  }
}

bool RendezvousServer::have_all_come() const {
  if (takes_arrivals_) return arrived_count_ == std::ssize(members_);
  // A survivor's seat is never a newcomer's, so no job forms while another is known to run.
  return std::ranges::all_of(seats_,
                             [](const Seat& seat) { return seat.channel && !seat.node.job; });
}

void RendezvousServer::note_roster(const Roster& roster) {
  if (roster.generation > roster_.generation) roster_ = roster;
}

void RendezvousServer::say_ended_well() {
  if (phase_ == Phase::formed) broadcast(EndedWell{});
}

bool RendezvousServer::is_flushed() const {
  return std::ranges::all_of(seats_, [](const Seat& seat) {
    return !seat.channel ||
           (seat.channel->is_flushed() && seat.channel->socket().is_acknowledged());
  });
}

void RendezvousServer::greet(Caller caller, Time now) {
  const auto message = wire::decode<ToServer>(caller.introduction);
  const Announcement* const node = message ? std::get_if<Announcement>(&*message) : nullptr;
  if (node == nullptr || !is_well_formed(*node)) return;
  caller.channel->socket().keep_alive(probe_interval);
  if (!takes_arrivals_) {
    Claim claim{std::move(caller.channel), *node, now};
    if (is_for_this_job(claim)) claims_.push_back(std::move(claim));
  } else if (phase_ == Phase::announcing) {
    serve(seats_.emplace_back(Seat{std::move(caller.channel), *node}));
  }
}

bool RendezvousServer::is_for_this_job(const Claim& claim) {
  const Announcement& node = claim.node;
  if (node.identity.name == identity_.name) return true;
  other_jobs_call_ =
      concat(". A launcher on ", node.host, node.job ? ", whose job is running," : "",
             " called with another name or step. ", advice_to_name_the_job);
  // A survivor needs no reason.
  if (!node.job) claim.channel->send(wire::encode(FromServer{OtherJob{}}));
  return false;
}

bool RendezvousServer::settle(Claim& claim, Time now) {
  if (const auto objection = objection_to(claim.node)) {
    turn_away(claim, *objection);
    return true;
  }
  const Seat& seat = seats_[claim.node.node_rank];
  const Duration silence = seat.channel ? seat.channel->socket().peer_signs().silence : Duration{};
  if (seat.channel && silence < silence_of_a_dead_host) {
    // A dead launcher's socket answers keepalives until its FIN gets through, but takes no data.
    if (!std::exchange(claim.has_probed, true))
      seat.channel->send(wire::encode(FromServer{SeatProbe{}}));
    // A host that lost power has closed nothing, so only an answer since the claim shows life.
    if (now - silence < claim.arrival + review_interval ||
        !seat.channel->socket().is_acknowledged())
      return false;
    turn_away(claim,
              concat("node rank ", claim.node.node_rank, " is already taken by a launcher on ",
                     seat.node.host, ". Give each launcher its own --node-rank"));
  } else if (claim.node.job) {
    seat_survivor(std::move(claim));
  } else {
    seat_newcomer(std::move(claim));
  }
  return true;
}

std::optional<std::string> RendezvousServer::objection_to(const Announcement& node) const {
  if (node.node_count != std::ssize(seats_)) {
    return concat("it has --nodes ", node.node_count, ", but node rank 0 has --nodes ",
                  seats_.size(), ". Give every launcher the same");
  }
  if (node.identity.command != identity_.command) {
    return concat("node rank ", node.node_rank, " on ", node.host,
                  " has another command than node rank 0. ", advice_on_commands);
  }
  if (phase_ != Phase::formed) return std::nullopt;
  if (seats_[node.node_rank].has_ended_well) {
    return concat("the job of this name has finished on node rank ", node.node_rank, ". ",
                  advice_on_spent_names);
  }
  if (!node.job && !node.may_rejoin) {
    return concat("the job of this name is running. To return to it as node rank ", node.node_rank,
                  ", give --rejoin or RELAY_REJOIN=1. ", advice_on_spent_names);
  }
  const RankLayout::Share& share = layout_->shares[node.node_rank];
  if (node.process_count != share.process_count || node.spare_count != share.spare_count) {
    return concat("the job is running, and node rank ", node.node_rank, " joined it with -n ",
                  share.process_count, " --spares ", share.spare_count,
                  ". Restart it with the same");
  }
  return std::nullopt;
}

void RendezvousServer::turn_away(const Claim& claim, const std::string& objection) {
  // A survivor calls again and again, and there is nothing that it could put right.
  if (claim.node.job) {
    other_jobs_call_ = concat(". The job of this name is running, but ", objection);
    return;
  }
  os::log(os::LogLevel::warn, "turned away a launcher on ", claim.node.host, ": ", objection);
  claim.channel->send(wire::encode(FromServer{StartFailure{objection}}));
}

void RendezvousServer::seat_newcomer(Claim claim) {
  Seat& seat = seats_[claim.node.node_rank];
  const bool is_late = phase_ == Phase::formed;
  // It will call again, when it is known whether the job has formed.
  if (phase_ != Phase::announcing && !is_late) return;
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  if (is_late) {
    seat.placement.is_late = true;
    seat.channel->send(wire::encode(FromServer{seat.placement}));
    seat.channel->send(wire::encode(FromServer{JobDescriptor{*layout_, PackedRoster{roster_}}}));
  }
  serve(seat);
}

void RendezvousServer::seat_survivor(Claim claim) {
  const RunningJob job = *claim.node.job;
  const bool is_of_this_job = phase_ == Phase::formed && job.run_id == layout_->run_id;
  if (phase_ != Phase::announcing && !is_of_this_job) return;
  Seat& seat = seats_[claim.node.node_rank];
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  if (!is_of_this_job || job.generation > roster_.generation) {
    seat.channel->send(wire::encode(FromServer{DescriptorWanted{}}));
  }
}

void RendezvousServer::serve(Seat& seat) {
  if (!seat.channel) return;
  while (auto message = seat.channel->receive_as<ToServer>()) {
    if (!handle(seat, std::move(*message))) return vacate(seat);
  }
  if (seat.channel->is_closed()) vacate(seat);
}

bool RendezvousServer::handle(Seat& seat, ToServer message) {
  if (std::holds_alternative<EndedWell>(message)) {
    seat.has_ended_well = phase_ != Phase::announcing;
    return true;
  }
  if (auto* const descriptor = std::get_if<JobDescriptor>(&message)) {
    return note_descriptor(seat, std::move(*descriptor));
  }
  // The rest may have crossed with the answer.
  if (phase_ == Phase::formed || phase_ == Phase::abandoned) return true;
  if (std::holds_alternative<GivingUp>(message)) {
    abandon(describe_timeout());
    return true;
  }
  if (const auto* const arrival = std::get_if<Arrival>(&message);
      arrival != nullptr && takes_arrivals_) {
    note_arrival(seat, *arrival);
    return true;
  }
  if (const auto* const absence = std::get_if<Absence>(&message)) {
    const Rank rank = absence->launch_rank;
    if (!contains(seat.ranks, rank)) return false;
    note_absence({rank}, concat("rank ", rank, " on ", seat.node.host, ' ',
                                absence->how.substr(0, max_text_bytes)));
    return true;
  }
  if (phase_ != Phase::enrolling) return false;
  if (auto* const enrolments = std::get_if<Enrolments>(&message)) {
    if (!enrolled_command_) enrolled_command_ = {enrolments->command, seat.node.host};
    if (enrolments->command == enrolled_command_->first)
      return enrol(seat, std::move(enrolments->members));
    abandon({concat("the processes on ", seat.node.host, " have another command or RELAY_JOB_NAME ",
                    "than those on ", enrolled_command_->second, ". ", advice_on_commands)});
    return true;
  }
  if (const auto* const address = std::get_if<AgentAddress>(&message))
    return note_address(seat, *address);
  seat.is_connected =
      std::holds_alternative<Connected>(message) && directory_.agents.size() == seats_.size();
  return seat.is_connected;
}

void RendezvousServer::note_arrival(Seat& seat, const Arrival& arrival) {
  const std::string who = concat("a process on ", seat.node.host, " is rank ", arrival.rank);
  const char* const advice = ". Two jobs may have the same RELAY_JOB_NAME";
  if (arrival.job_size != std::ssize(members_) || arrival.rank < 0 ||
      arrival.rank >= arrival.job_size) {
    return abandon({concat(who, " of ", arrival.job_size, ", but rank 0 is one of ",
                           members_.size(), advice)});
  }
  Member& member = members_[arrival.rank];
  if (!member.host.empty() || phase_ != Phase::announcing)
    return abandon({concat(who, ", and so is one on ", member.host, advice)});
  member.host = seat.node.host;
  seat.ranks.push_back(arrival.rank);
  commands_[arrival.rank] = arrival.command.substr(0, max_text_bytes);
  ++arrived_count_;
}

bool RendezvousServer::note_address(Seat& seat, const AgentAddress& address) {
  if (std::exchange(seat.address, address) || address.ip.size() > max_text_bytes) return false;
  directory_.agents.push_back(address);
  if (directory_.agents.size() == seats_.size()) broadcast(directory_);
  return true;
}

bool RendezvousServer::enrol(const Seat& seat, std::vector<Member> members) {
  is_awaited_ = true;
  for (Member& member : members) {
    const bool is_sound = contains(seat.ranks, member.launch_rank) && seat.address &&
                          member.agent == seat.address->id &&
                          members_[member.launch_rank].incarnation == 0 &&
                          member.incarnation != 0 && member.host == seat.node.host &&
                          os::Address::parse(member.ip, member.port).has_value();
    if (!is_sound) return false;
    members_[member.launch_rank] = std::move(member);
    ++enrolled_count_;
  }
  return true;
}

bool RendezvousServer::note_descriptor(const Seat& seat, JobDescriptor descriptor) {
  const RankLayout& layout = descriptor.layout;
  std::optional<Roster> roster = descriptor.roster.unpack();
  const bool is_sound = !takes_arrivals_ && seat.node.job &&
                        seat.node.job->run_id == layout.run_id &&
                        layout.shares.size() == seats_.size() && layout.is_well_formed() &&
                        roster && roster->launch_size == layout.placements().front().job_size;
  if (!is_sound) return false;
  if (!layout_) {
    layout_ = layout;
    roster_ = std::move(*roster);
    return true;
  }
  if (layout.run_id != layout_->run_id || roster->launch_size != roster_.launch_size) {
    return false;
  }
  note_roster(*roster);
  return true;
}

void RendezvousServer::vacate(Seat& seat) {
  seat.channel.reset();
  if (seat.ranks.empty()) return;
  const std::string who =
      takes_arrivals_ ? "the agent" : concat("the launcher of node rank ", seat.node.node_rank);
  note_absence(seat.ranks, concat(who, " on ", seat.node.host, " has gone"));
}

void RendezvousServer::note_absence(const std::vector<Rank>& ranks,
                                    const std::string& explanation) {
  if (!absences_) absences_ = StartFailure{explanation + " before the job formed"};
  absences_->missing.insert(absences_->missing.end(), ranks.begin(), ranks.end());
}

std::optional<StartFailure> RendezvousServer::objection_to_starting() const {
  for (const Seat& seat : seats_) {
    if (!seat.node.is_name_spent) continue;
    return StartFailure{concat("there is no job to rejoin: the launcher on ", seat.node.host,
                               " knows that this name has started one, and none of its launchers "
                               "is left. ",
                               advice_on_spent_names)};
  }
  std::vector<Rank> others;
  for (Rank rank = 1; rank < std::ssize(commands_); ++rank) {
    if (commands_[rank] != commands_.front()) others.push_back(rank);
  }
  if (others.empty()) return std::nullopt;
  return StartFailure{concat("rank ", others.front(), " on ", members_[others.front()].host,
                             " has another command than rank 0. ", advice_on_commands),
                      others};
}

void RendezvousServer::place_nodes() {
  // Only now that all have come, so that all hear the reason.
  if (const auto objection = objection_to_starting()) return abandon(*objection);
  // An agent may have outlived the processes that it was started for.
  if (takes_arrivals_) std::erase_if(seats_, [](const Seat& seat) { return seat.ranks.empty(); });
  RankLayout layout{.run_id = random_number()};
  for (Seat& seat : seats_) {
    if (takes_arrivals_) seat.node.process_count = static_cast<int>(seat.ranks.size());
    layout.shares.push_back(share_of(seat.node));
    const os::Address reached = seat.channel->socket().own_address();
    if (!reached.is_local() && !reached.is_loopback()) layout.server_ip = reached.ip();
  }
  if (!layout.is_well_formed()) {
    return abandon({concat("a job can have at most ", max_processes, " processes")});
  }

  const std::vector<Placement> placements = layout.placements();
  for (std::size_t node = 0; node < seats_.size(); ++node) {
    Seat& seat = seats_[node];
    seat.placement = placements[node];
    if (takes_arrivals_) {
      seat.placement.ranks_on_node_zero = 1;
    } else {
      seat.ranks.resize(seat.node.process_count);
      std::iota(seat.ranks.begin(), seat.ranks.end(), seat.placement.first_rank);
    }
    seat.channel->send(wire::encode(FromServer{seat.placement}));
  }
  members_.resize(placements.front().job_size);
  layout_ = std::move(layout);
  phase_ = Phase::enrolling;
}

void RendezvousServer::form_job() {
  roster_ = Roster::first(random_number(), std::move(members_), directory_.agents);
  enter_formed_phase();
  broadcast(JobDescriptor{*layout_, PackedRoster{roster_}});
}

/// Those who were waiting for a new job claim their seats again, this time in the running one.
void RendezvousServer::resume_job(Time now) {
  const std::vector<Placement> placements = layout_->placements();
  for (std::size_t node = 0; node < seats_.size(); ++node) {
    Seat& seat = seats_[node];
    seat.placement = placements[node];
    if (seat.channel) claims_.push_back({std::move(seat.channel), seat.node, now});
  }
  enter_formed_phase();
  os::log(os::LogLevel::warn, "the job of this name is still running, so node rank 0 ",
          "can only rejoin it");
}

void RendezvousServer::enter_formed_phase() {
  phase_ = Phase::formed;
  // A stranger's call must not end a running job.
  reception_.tolerate_shortage();
}

StartFailure RendezvousServer::describe_timeout() const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < std::ssize(members_); ++rank) {
    const Member& member = members_[rank];
    if (phase_ == Phase::announcing ? member.host.empty() : member.incarnation == 0)
      ranks.push_back(rank);
  }
  const auto nodes_that = [&](const auto& holds) {
    std::vector<int> nodes;
    for (int node = 0; node < std::ssize(seats_); ++node) {
      if (holds(seats_[node])) nodes.push_back(node);
    }
    return nodes;
  };
  if (phase_ == Phase::enrolling && ranks.empty()) {
    const std::vector<int> nodes = nodes_that([](const Seat& seat) { return !seat.is_connected; });
    return {concat("timed out while the agents of ", nodes.size(), " hosts, such as ",
                   nodes.empty() ? "" : seats_[nodes.front()].node.host,
                   ", could not reach all the others. Check RELAY_INTERFACE, and that firewalls "
                   "allow RELAY_PORT_RANGE")};
  }
  if (takes_arrivals_) {
    return {
        "timed out waiting for Job::join(). If it is only slow, raise RELAY_STARTUP_TIMEOUT_S. If "
        "not, check that all hosts share RELAY_JOIN_DIR (~/.relay) and the network of "
        "RELAY_INTERFACE",
        ranks};
  }
  if (phase_ == Phase::announcing) {
    return {
        concat("timed out with ",
               list_named("node rank", nodes_that([](const Seat& seat) { return !seat.channel; })),
               " missing. Check that a launcher runs there, with the same --rendezvous and secret, "
               "or raise --startup-timeout",
               other_jobs_call_)};
  }
  const auto lacks_a_rank = [&](const Seat& seat) {
    return std::ranges::any_of(seat.ranks,
                               [&](Rank rank) { return members_[rank].incarnation == 0; });
  };
  return {concat("timed out waiting for Job::join() on ",
                 list_named("node rank", nodes_that(lacks_a_rank)),
                 ". If it is only slow, raise --startup-timeout"),
          ranks};
}

void RendezvousServer::abandon(const StartFailure& failure) {
  StartFailure tidy = failure;
  std::ranges::sort(tidy.missing);
  tidy.missing.erase(std::unique(tidy.missing.begin(), tidy.missing.end()), tidy.missing.end());
  phase_ = Phase::abandoned;
  broadcast(tidy);
}

void RendezvousServer::broadcast(const FromServer& message) {
  const wire::Bytes encoded = wire::encode(message);
  for (Seat& seat : seats_) {
    if (seat.channel) seat.channel->send(encoded);
  }
}

}  // namespace relay::bootstrap
