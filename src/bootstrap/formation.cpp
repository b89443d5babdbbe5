#include "bootstrap/formation.hpp"

#include <algorithm>
#include <numeric>

#include "os/text.hpp"
#include "roster/timeouts.hpp"

namespace relay::bootstrap {
namespace {

/// Of the start-up timeout, for one more host once there are enough. Each of two rounds has the
/// whole timeout, and the second has two such waits.
constexpr int parts_of_the_timeout = 4;

bool contains(const std::vector<Rank>& ranks, Rank rank) {
  return std::ranges::find(ranks, rank) != ranks.end();
}

/// Before any process runs, so that the directory is taken from nobody.
std::optional<StartFailure> objection_to_rerun(const std::vector<Seat>& seats) {
  const auto present =
      std::ranges::count_if(seats, [](const Seat& seat) { return !!seat.channel; });
  const int added = seats.front().node.added_hosts;
  if (added > 0 && 2 * present <= std::ssize(seats) + added) {
    return StartFailure{concat("the job of this name is still running on ", added,
                               " hosts that were added to it, and can't be reached. These ",
                               present, " are too few to start it again")};
  }
  const auto rerun = std::ranges::find_if(
      seats, [](const Seat& seat) { return seat.channel && seat.node.is_rerun; });
  const auto other = std::ranges::find_if(
      seats, [](const Seat& seat) { return seat.channel && !seat.node.is_rerun; });
  if (rerun == seats.end() || other == seats.end()) return std::nullopt;
  return StartFailure{concat("node rank ", rerun->node.node_rank, " on ", rerun->node.host,
                             " is to start the job of this name again, but node rank ",
                             other->node.node_rank, " on ", other->node.host,
                             " sees no sign of that job. ", advice_on_reruns)};
}

}  // namespace

void broadcast(std::vector<Seat>& seats, const FromServer& message) {
  const wire::Bytes encoded = wire::encode(message);
  for (Seat& seat : seats) {
    if (seat.channel) seat.channel->send(encoded);
  }
}

void note_server_ip(const Seat& seat, RankLayout& layout) {
  const os::Address reached = seat.channel->socket().own_address().unmapped();
  if (!reached.is_local() && !reached.is_loopback()) layout.server_ip = reached.ip();
}

Formation::Formation(std::vector<Seat>& seats, int job_size, int min_nodes,
                     Duration startup_timeout)
    : seats_(seats),
      takes_arrivals_(job_size > 0),
      min_nodes_(min_nodes),
      patience_(startup_timeout / parts_of_the_timeout),
      members_(job_size),
      commands_(job_size),
      is_awaited_(takes_arrivals_) {}

bool Formation::hear(Seat& seat, ToServer message) {
  if (std::holds_alternative<GivingUp>(message)) {
    // One from the first round may have crossed with the placement, which the address answers.
    is_time_up_ |= phase_ == Phase::announcing || seat.address.has_value();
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
    note_absence(
        seat, Trouble::lost_a_process, {rank},
        concat("rank ", rank, " on ", seat.node.host, ' ', absence->how.substr(0, max_text_bytes)));
    return true;
  }
  if (phase_ != Phase::enrolling) return false;
  // It may bring ranks that came too late to be placed.
  if (seat.trouble == Trouble::late_to_join) return true;
  if (auto* const enrolments = std::get_if<Enrolments>(&message)) {
    pause_limit_ms_ = shorter_limit(pause_limit_ms_, enrolments->pause_limit_ms);
    std::vector<Member> members = std::exchange(enrolments->members, {});
    seat.uncompared.push_back(std::move(*enrolments));
    // A job that may leave hosts out has the build of node rank 0, which it can't.
    if (min_nodes_ == 0 || enrolled_command_) {
      compare_programs(seat);
    } else if (&seat == &seats_.front()) {
      for (Seat& each : seats_) compare_programs(each);
    }
    return enrol(seat, std::move(members));
  }
  if (const auto* const address = std::get_if<AgentAddress>(&message))
    return note_address(seat, *address);
  if (const auto* const unreached = std::get_if<Unreached>(&message))
    return note_unreached(seat, unreached->agents);
  return std::holds_alternative<Connected>(message) && note_unreached(seat, {});
}

void Formation::note_gone(Seat& seat) {
  if (seat.ranks.empty()) return;
  const std::string who =
      takes_arrivals_ ? "the agent" : concat("the launcher of node rank ", seat.node.node_rank);
  note_absence(seat, Trouble::gone, seat.ranks, concat(who, " on ", seat.node.host, " has gone"));
}

void Formation::note_arrival(Seat& seat, const Arrival& arrival) {
  const std::string who = concat("a process on ", seat.node.host, " is rank ", arrival.rank);
  const char* const advice = ". Two jobs may have the same RELAY_JOB_NAME";
  if (arrival.job_size != std::ssize(members_) || arrival.rank < 0 ||
      arrival.rank >= arrival.job_size) {
    return abandon({concat(who, " of ", arrival.job_size, ", but rank 0 is one of ",
                           members_.size(), advice)});
  }
  Member& member = members_[arrival.rank];
  if (!member.host.empty())
    return abandon({concat(who, ", and so is one on ", member.host, advice)});
  if (phase_ != Phase::announcing) {
    return note_absence(seat, Trouble::late_to_join, {arrival.rank},
                        concat(who, ", and came too late"));
  }
  member.host = seat.node.host;
  seat.ranks.push_back(arrival.rank);
  commands_[arrival.rank] = arrival.command.substr(0, max_text_bytes);
  ++arrived_count_;
}

bool Formation::note_address(Seat& seat, const AgentAddress& address) {
  return !std::exchange(seat.address, address) && address.ip.size() <= max_text_bytes;
}

bool Formation::note_unreached(Seat& seat, const std::vector<AgentId>& agents) {
  AgentSet unreached;
  for (const AgentId agent : agents) {
    const auto found = seat_of_agent_.find(agent);
    if (found == seat_of_agent_.end() || &seats_[found->second] == &seat) return false;
    unreached.insert(found->second);
  }
  seat.unreached = std::move(unreached);
  return !seat_of_agent_.empty();
}

std::optional<std::string> Formation::objection_to_program(const Seat& seat,
                                                           const Enrolments& enrolments) const {
  const std::string who = concat("the processes on ", seat.node.host, " have ");
  if (enrolled_command_ && enrolments.command != enrolled_command_->first) {
    return concat(who, what_differs(enrolments.command, enrolled_command_->first),
                  " than those on ", enrolled_command_->second, ". ", advice_on_commands);
  }
  if (const auto file = files_.what_differs(enrolments.files))
    return concat(who, *file, " than those on another host. ", advice_on_commands);
  return std::nullopt;
}

void Formation::compare_programs(Seat& seat) {
  for (const Enrolments& enrolments : std::exchange(seat.uncompared, {})) {
    if (seat.trouble == Trouble::other_build || phase_ != Phase::enrolling) return;
    if (const auto objection = objection_to_program(seat, enrolments)) {
      if (!seat.trouble) seat.trouble = Trouble::other_build;
      if (!can_spare(laggards())) abandon({*objection});
      return;
    }
    if (!enrolled_command_) enrolled_command_ = {enrolments.command, seat.node.host};
    layout_.command = enrolled_command_->first;
    std::ranges::copy(files_.add(enrolments.files), std::back_inserter(layout_.files));
  }
}

bool Formation::enrol(Seat& seat, std::vector<Member> members) {
  is_awaited_ = true;
  for (Member& member : members) {
    const bool is_sound = contains(seat.ranks, member.launch_rank) && seat.address &&
                          member.agent == seat.address->id &&
                          members_[member.launch_rank].incarnation == 0 &&
                          member.incarnation != 0 && member.host == seat.node.host &&
                          os::Address::parse(member.ip, member.port).has_value();
    if (!is_sound) return false;
    members_[member.launch_rank] = std::move(member);
    ++seat.enrolled_count;
  }
  return true;
}

void Formation::note_absence(Seat& seat, Trouble trouble, const std::vector<Rank>& ranks,
                             const std::string& explanation) {
  if (!seat.trouble) seat.trouble = trouble;
  if (!absences_) absences_ = StartFailure{explanation + " before the job formed"};
  absences_->missing.insert(absences_->missing.end(), ranks.begin(), ranks.end());
}

void Formation::step(Time now) {
  advance(now);
  if (broadcast_) broadcast_->step(now);
  if (has_told_all()) broadcast_.reset();
}

void Formation::begin_broadcast(const FromServer& message) {
  for (Seat& seat : seats_) seat.is_owed_a_message = !seat.trouble;
  wire::Bytes encoded = wire::encode(message);
  const std::size_t bytes = encoded.size();
  const auto send_to = [this, encoded = std::move(encoded)](int node) {
    Seat& seat = seats_[node];
    if (std::exchange(seat.is_owed_a_message, false) && seat.channel) seat.channel->send(encoded);
  };
  const auto is_served = [this](int node) { return seats_[node].is_served(); };
  broadcast_.emplace(static_cast<int>(seats_.size()), bytes,
                     PacedBroadcast::Receivers{send_to, is_served});
}

void Formation::advance(Time now) {
  if (phase_ == Phase::formed || phase_ == Phase::abandoned) return;
  // Under `relay run`, nobody is absent before the nodes are placed.
  if (absences_ && is_awaited_) {
    const LeftOut gone = laggards();
    const bool may_more_come = phase_ == Phase::announcing && min_nodes_ > 0 && !gone.contains(0);
    if (!may_more_come && !can_spare(gone)) return abandon_for_lack_of(gone, *absences_);
  }
  if (phase_ == Phase::announcing) return await_announcements(now);
  if (seat_of_agent_.empty()) await_addresses(now);
  if (phase_ == Phase::enrolling && !seat_of_agent_.empty()) await_connections(now);
}

Time Formation::deadline() const {
  const bool is_gathering = phase_ == Phase::announcing || phase_ == Phase::enrolling;
  return std::min(is_gathering && min_nodes_ > 0 ? next_look_ : never,
                  broadcast_ ? broadcast_->deadline() : never);
}

void Formation::await_announcements(Time now) {
  if (have_all_come()) return place_nodes();
  if (!is_look_due(now)) return;
  const LeftOut absent = laggards();
  const bool is_other_job_running =
      std::ranges::any_of(seats_, [](const Seat& seat) { return seat.channel && seat.node.job; });
  if (is_last_call_over(absent, now) && !is_other_job_running) return place_nodes();
  if (is_time_up_) abandon_for_lack_of(absent, describe_absent());
}

void Formation::await_addresses(Time now) {
  const auto is_settled = [](const Seat& seat) { return seat.address || seat.trouble; };
  if (!std::ranges::all_of(seats_, is_settled)) {
    if (!is_look_due(now)) return;
    const LeftOut silent = laggards([](const Seat& seat) { return seat.address.has_value(); });
    if (is_time_up_) return abandon(describe_timeout(silent));
    if (!is_last_call_over(silent, now)) return;
    for (const auto& [node, trouble] : silent) seats_[node].trouble = trouble;
  }
  Directory& directory = directory_.emplace();
  for (int node = 0; node < std::ssize(seats_); ++node) {
    if (seats_[node].trouble) continue;
    directory.agents.push_back(seats_[node].address.value());
    seat_of_agent_[directory.agents.back().id] = node;
  }
  last_call_ = LastCall{patience_};
  next_look_ = now + LastCall::interval;
  begin_broadcast(directory);
}

void Formation::await_connections(Time now) {
  const bool have_all_reported = std::ranges::all_of(seats_, [&](const Seat& seat) {
    return seat.trouble || (seat.enrolled_count == seat.ranks.size() && seat.unreached);
  });
  if (have_all_reported && can_spare(laggards()) &&
      choose_left_out(candidates(), /*is_up=*/false) == laggards())
    return form_job(laggards());
  if (!is_look_due(now)) return;

  const std::vector<Candidate> hosts = candidates();
  const LeftOut left_out = choose_left_out(hosts, is_time_up_);
  bool have_the_rest_joined = true;
  for (int node = 0; node < std::ssize(hosts); ++node)
    have_the_rest_joined &= hosts[node].has_joined || left_out.contains(node);
  if (is_last_call_over(left_out, now) && have_the_rest_joined) return form_job(left_out);
  if (is_time_up_) abandon_for_lack_of(left_out, describe_timeout(left_out));
}

bool Formation::is_look_due(Time now) {
  if (!is_time_up_ && (min_nodes_ == 0 || now < next_look_)) return false;
  next_look_ = now + LastCall::interval;
  return true;
}

bool Formation::is_last_call_over(const LeftOut& left_out, Time now) {
  const auto ready = std::ssize(seats_) - std::ssize(left_out);
  // Under another launcher, a host that is here may have more ranks to come.
  const bool is_over = last_call_.is_over(static_cast<int>(ready) + arrived_count_, now);
  return (is_over || is_time_up_) && min_nodes_ > 0 && can_spare(left_out);
}

std::vector<Candidate> Formation::candidates() const {
  std::vector<Candidate> hosts;
  for (int node = 0; node < std::ssize(seats_); ++node) {
    const Seat& seat = seats_[node];
    std::string name = takes_arrivals_ ? seat.node.host : concat("node rank ", node);
    if (!takes_arrivals_ && !seat.node.host.empty()) name += concat(" (", seat.node.host, ')');
    hosts.push_back(
        {std::move(name), seat.trouble, seat.enrolled_count == seat.ranks.size(), seat.unreached});
  }
  return hosts;
}

LeftOut Formation::laggards(bool (*is_ready)(const Seat&)) const {
  LeftOut left_out;
  for (int node = 0; node < std::ssize(seats_); ++node) {
    const Seat& seat = seats_[node];
    if (seat.trouble) {
      left_out[node] = *seat.trouble;
    } else if (!seat.channel || (takes_arrivals_ && seat.ranks.empty())) {
      left_out[node] = Trouble::absent;
    } else if (is_ready != nullptr && !is_ready(seat)) {
      left_out[node] = Trouble::silent;
    }
  }
  return left_out;
}

bool Formation::can_spare(const LeftOut& left_out) const {
  if (min_nodes_ == 0) return left_out.empty();
  // Launch rank 0 has the standard input, and the rendezvous is the way back into the job.
  if (left_out.contains(0) || std::ssize(seats_) - std::ssize(left_out) < min_nodes_) return false;
  if (!takes_arrivals_) return true;
  // Another launcher does not say how many hosts are absent, so the ranks must be a majority too.
  std::ptrdiff_t ranks = arrived_count_;
  for (const auto& [node, trouble] : left_out) ranks -= std::ssize(seats_[node].ranks);
  return 2 * ranks > std::ssize(members_) && contains(seats_.front().ranks, 0);
}

bool Formation::have_all_come() const {
  if (takes_arrivals_) return arrived_count_ == std::ssize(members_);
  // A survivor's seat is never a newcomer's, so no job forms while another is known to run.
  return std::ranges::all_of(seats_,
                             [](const Seat& seat) { return seat.channel && !seat.node.job; });
}

std::optional<StartFailure> Formation::objection_to_starting() const {
  for (const Seat& seat : seats_) {
    if (!seat.node.is_name_spent) continue;
    return StartFailure{concat("there is no job to rejoin: the launcher on ", seat.node.host,
                               " knows that this name has started one, and none of its launchers "
                               "is left. ",
                               advice_on_spent_names, ". ", advice_on_reruns)};
  }
  if (auto objection = objection_to_rerun(seats_)) return objection;
  const auto hosts =
      std::ranges::count_if(seats_, [](const Seat& seat) { return !seat.ranks.empty(); });
  if (takes_arrivals_ && min_nodes_ > 0 && (min_nodes_ <= hosts / 2 || min_nodes_ > hosts)) {
    return StartFailure{concat("RELAY_MIN_NODES is ", min_nodes_, ", but must be from ",
                               hosts / 2 + 1, " to ", hosts, ": over half of the job's hosts")};
  }
  std::vector<Rank> others;
  for (Rank rank = 1; rank < std::ssize(commands_); ++rank) {
    if (!members_[rank].host.empty() && commands_[rank] != commands_.front())
      others.push_back(rank);
  }
  if (others.empty()) return std::nullopt;
  return StartFailure{concat("rank ", others.front(), " on ", members_[others.front()].host,
                             " has another command than rank 0. ", advice_on_commands),
                      others};
}

void Formation::place_nodes() {
  // Only now that all have come, so that all hear the reason.
  if (const auto objection = objection_to_starting()) return abandon(*objection);
  // An agent may have outlived the processes that it was started for.
  if (takes_arrivals_) std::erase_if(seats_, [](const Seat& seat) { return seat.ranks.empty(); });
  RankLayout layout{.run_id = random_number(), .settings = seats_.front().node.settings};
  for (Seat& seat : seats_) {
    if (takes_arrivals_) seat.node.process_count = static_cast<int>(seat.ranks.size());
    if (!seat.channel && !takes_arrivals_) {
      // Its ranks are kept for it, as many as node rank 0 has. It shares nothing with the others.
      const Announcement& first = seats_.front().node;
      layout.shares.push_back({first.process_count, first.spare_count, random_number(),
                               random_number(), /*is_guess=*/true});
      seat.trouble = Trouble::absent;
      continue;
    }
    layout.shares.push_back(seat.node.share());
    if (!seat.channel) continue;
    layout.rendezvous = seat.node.rendezvous;
    note_server_ip(seat, layout);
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
      seat.placement.job_size = seat.placement.first_spare_rank = static_cast<int>(members_.size());
    } else {
      seat.ranks.resize(layout.shares[node].process_count);
      std::iota(seat.ranks.begin(), seat.ranks.end(), seat.placement.first_rank);
    }
    if (seat.channel) seat.channel->send(wire::encode(FromServer{seat.placement}));
  }
  members_.resize(seats_.front().placement.job_size);
  layout_ = std::move(layout);
  phase_ = Phase::enrolling;
  is_time_up_ = false;
  last_call_ = LastCall{patience_};
}

void Formation::form_job(const LeftOut& left_out) {
  const std::vector<Candidate> hosts = candidates();
  std::vector<AgentAddress> agents;
  for (int node = 0; node < std::ssize(seats_); ++node) {
    Seat& seat = seats_[node];
    if (!left_out.contains(node)) {
      agents.push_back(seat.address.value());
      continue;
    }
    seat.trouble = left_out.at(node);
    for (const Rank rank : seat.ranks) members_[rank].incarnation = 0;
    tell_left_out(node, hosts);
  }
  std::vector<Member> members;
  std::vector<Rank> missing;
  for (Rank rank = 0; rank < std::ssize(members_); ++rank) {
    members_[rank].incarnation == 0 ? missing.push_back(rank) : members.push_back(members_[rank]);
  }
  if (!missing.empty()) {
    shortfall_ = concat("the job starts with ", agents.size(), " nodes, and without launch ",
                        list_named("rank", missing), ": ", describe(left_out, hosts));
    if (takes_arrivals_ && arrived_count_ < std::ssize(members_)) {
      shortfall_ += concat(left_out.empty() ? "" : "; ", std::ssize(members_) - arrived_count_,
                           " of them ", to_string(Trouble::absent));
    }
  }
  roster_ = Roster::first(random_number(), std::move(members), std::move(agents));
  roster_.pause_limit_ms = pause_limit_ms_;
  roster_.launch_size = static_cast<int>(std::exchange(members_, {}).size());
  if (!takes_arrivals_) roster_.first_added_rank = layout_.count_ranks();
  phase_ = Phase::formed;
  begin_broadcast(JobDescriptor{layout_, PackedRoster{roster_}});
}

void Formation::tell_left_out(int node, const std::vector<Candidate>& hosts) {
  Seat& seat = seats_[node];
  if (!seat.channel) return;
  const LeftOut own{{node, seat.trouble.value()}};
  StartFailure failure{concat(describe(own, hosts), '.', advise(own)), seat.ranks, true};
  std::ranges::sort(failure.missing);
  seat.channel->send(wire::encode(FromServer{failure}));
}

StartFailure Formation::describe_absent() const {
  std::vector<int> absent;
  if (takes_arrivals_) {
    for (Rank rank = 0; rank < std::ssize(members_); ++rank) {
      if (members_[rank].host.empty()) absent.push_back(rank);
    }
    return {
        "timed out waiting for Job::join(). If it is only slow, raise RELAY_STARTUP_TIMEOUT_S. If "
        "not, check that all hosts share RELAY_JOIN_DIR (~/.relay) and the network of "
        "RELAY_INTERFACE",
        absent};
  }
  for (const auto& [node, trouble] : laggards()) absent.push_back(node);
  return {
      concat("timed out with ", list_all("node rank", absent),
             " missing. Check that a launcher runs there, with the same --rendezvous and secret, "
             "or raise --startup-timeout",
             other_jobs_call_)};
}

StartFailure Formation::describe_timeout(const LeftOut& left_out) const {
  StartFailure failure;
  bool is_only_joining = true;
  for (const auto& [node, trouble] : left_out) {
    const bool is_joining = trouble == Trouble::late_to_join;
    is_only_joining &= is_joining;
    for (const Rank rank : seats_[node].ranks) {
      if (!is_joining || members_[rank].incarnation == 0) failure.missing.push_back(rank);
    }
  }
  failure.message = concat(is_only_joining ? "timed out waiting for Job::join(): " : "timed out: ",
                           describe(left_out, candidates()), '.', advise(left_out));
  failure.message.pop_back();
  return failure;
}

void Formation::abandon_for_lack_of(const LeftOut& left_out, StartFailure failure) {
  const auto rest = std::ssize(seats_) - std::ssize(left_out);
  if (left_out.contains(0) && min_nodes_ > 0) {
    failure.message += concat(". The job can't start without ", candidates().front().name,
                              ", which has the rendezvous");
  } else if (min_nodes_ > 0) {
    failure.message += concat(". That leaves ", rest, " nodes, and the job needs ", min_nodes_,
                              takes_arrivals_ ? ", with over half of its ranks" : "");
  } else if (is_time_up_ && !left_out.contains(0) && !takes_arrivals_ &&
             rest > std::ssize(seats_) / 2) {
    failure.message += concat(". With --min-nodes ", rest, " the job would start without them");
  }
  abandon(failure);
}

void Formation::abandon(const StartFailure& failure) {
  StartFailure tidy = failure;
  std::ranges::sort(tidy.missing);
  tidy.missing.erase(std::unique(tidy.missing.begin(), tidy.missing.end()), tidy.missing.end());
  phase_ = Phase::abandoned;
  broadcast_.reset();
  broadcast(seats_, tidy);
}

}  // namespace relay::bootstrap
