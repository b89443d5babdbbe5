#include "rendezvous/meeting_point.hpp"

#include <algorithm>
#include <unordered_map>

#include "os/log.hpp"

namespace relay::rendezvous {
namespace {

constexpr std::chrono::seconds probe_interval = 1s;
/// A launcher whose host has answered no probe for this long gives way to a new one.
constexpr Duration silence_of_a_dead_host = 5s;

bool is_well_formed(const Announcement& node) {
  return node.node_rank >= 0 && node.node_rank < node.node_count && node.process_count > 0 &&
         node.process_count <= max_processes && node.spare_count >= 0 &&
         node.spare_count <= max_processes && node.host.size() <= max_text_bytes;
}

bool owns(const Announcement& node, const Placement& placement, Rank rank) {
  return rank >= placement.first_rank && rank < placement.first_rank + node.process_count;
}

}  // namespace

MeetingPoint::MeetingPoint(os::Poller& poller, os::Socket listener, const Secret& secret,
                           int node_count)
    : reception_(poller, std::move(listener), secret), seats_(node_count) {}

void MeetingPoint::step(Time now) {
  // Seats first, so that a launcher that has gone is not mistaken for its successor's twin.
  for (Seat& seat : seats_) serve(seat);
  for (Caller& caller : reception_.step(now)) greet(std::move(caller));

  const auto is_taken = [](const Seat& seat) { return seat.channel != nullptr; };
  if (phase_ == Phase::announcing && std::ranges::all_of(seats_, is_taken)) place_nodes();
  if (phase_ != Phase::enrolling) return;
  if (absences_ && is_awaited_) {
    abandon(*absences_);
  } else if (enrolled_count_ == std::ssize(members_)) {
    form_job();
  }
}

void MeetingPoint::note_roster(const Roster& roster) {
  if (roster.generation > roster_.generation) roster_ = roster;
}

bool MeetingPoint::is_flushed() const {
  return std::ranges::all_of(seats_, [](const Seat& seat) {
    return !seat.channel ||
           (seat.channel->is_flushed() && seat.channel->socket().is_acknowledged());
  });
}

void MeetingPoint::greet(Caller caller) {
  const auto message = wire::decode<ToMeeting>(caller.introduction);
  const Announcement* const node = message ? std::get_if<Announcement>(&*message) : nullptr;
  if (node == nullptr || !is_well_formed(*node)) return;
  if (const auto objection = objection_to(*node)) {
    os::log(os::LogLevel::warn, "turned away a launcher on ", node->host, ": ", *objection);
    caller.channel->send(wire::encode(FromMeeting{StartFailure{*objection}}));
    return;
  }

  Seat& seat = seats_[node->node_rank];
  const bool is_late = phase_ == Phase::formed && !seat.has_said_farewell;
  // Anyone else is early for the next job at this address, and will call again.
  if (phase_ != Phase::announcing && !is_late) return;
  seat.node = *node;
  seat.channel = std::move(caller.channel);
  seat.channel->socket().keep_alive(probe_interval);
  if (is_late) {
    seat.placement.is_late = true;
    seat.channel->send(wire::encode(FromMeeting{seat.placement}));
    seat.channel->send(wire::encode(FromMeeting{PackedRoster{roster_}}));
  }
  serve(seat);
}

std::optional<std::string> MeetingPoint::objection_to(const Announcement& node) const {
  if (node.node_count != std::ssize(seats_)) {
    return concat("it has --nodes ", node.node_count, ", but node rank 0 has --nodes ",
                  seats_.size(), ". Give every launcher the same");
  }
  const Seat& seat = seats_[node.node_rank];
  if (seat.channel && seat.channel->socket().peer_signs().silence < silence_of_a_dead_host) {
    return concat("node rank ", node.node_rank, " is already taken by a launcher on ",
                  seat.node.host, ". Give each launcher its own --node-rank");
  }
  const bool is_as_before =
      node.process_count == seat.node.process_count && node.spare_count == seat.node.spare_count;
  if (phase_ == Phase::formed && !seat.has_said_farewell && !is_as_before) {
    return concat("the job is running, and node rank ", node.node_rank, " joined it with -n ",
                  seat.node.process_count, " --spares ", seat.node.spare_count,
                  ". Restart it with the same");
  }
  return std::nullopt;
}

void MeetingPoint::serve(Seat& seat) {
  if (!seat.channel) return;
  while (auto message = seat.channel->receive_as<ToMeeting>()) {
    if (!handle(seat, std::move(*message))) return vacate(seat);
  }
  if (seat.channel->is_closed()) vacate(seat);
}

bool MeetingPoint::handle(Seat& seat, ToMeeting message) {
  if (std::holds_alternative<Farewell>(message)) {
    seat.has_said_farewell = phase_ != Phase::announcing;
    return true;
  }
  // The rest may have crossed with the answer.
  if (phase_ == Phase::formed || phase_ == Phase::abandoned) return true;
  if (std::holds_alternative<GivingUp>(message)) {
    abandon(describe_timeout());
    return true;
  }
  if (phase_ != Phase::enrolling) return false;
  if (auto* const enrolments = std::get_if<Enrolments>(&message)) {
    return enrol(seat, std::move(enrolments->members));
  }
  const auto* const absence = std::get_if<Absence>(&message);
  if (absence == nullptr || !owns(seat.node, seat.placement, absence->launch_rank)) return false;
  note_absence(absence->launch_rank, 1,
               concat("rank ", absence->launch_rank, " on ", seat.node.host, ' ',
                      absence->how.substr(0, max_text_bytes)));
  return true;
}

bool MeetingPoint::enrol(const Seat& seat, std::vector<Member> members) {
  is_awaited_ = true;
  for (Member& member : members) {
    const bool is_sound = owns(seat.node, seat.placement, member.launch_rank) &&
                          members_[member.launch_rank].incarnation == 0 &&
                          member.incarnation != 0 && member.host == seat.node.host &&
                          os::Address::parse(member.ip, member.port).has_value();
    if (!is_sound) return false;
    members_[member.launch_rank] = std::move(member);
    ++enrolled_count_;
  }
  return true;
}

void MeetingPoint::vacate(Seat& seat) {
  seat.channel.reset();
  if (phase_ != Phase::enrolling) return;
  note_absence(seat.placement.first_rank, seat.node.process_count,
               concat("the launcher of node rank ", seat.node.node_rank, " on ", seat.node.host,
                      " has gone"));
}

void MeetingPoint::note_absence(Rank first, int count, const std::string& explanation) {
  if (!absences_) absences_ = StartFailure{explanation + " before the job formed"};
  for (Rank rank = first; rank < first + count; ++rank) absences_->missing.push_back(rank);
}

void MeetingPoint::place_nodes() {
  std::int64_t job_size = 0;
  std::int64_t spare_count = 0;
  std::string meeting_ip;
  for (const Seat& seat : seats_) {
    job_size += seat.node.process_count;
    spare_count += seat.node.spare_count;
    const os::Address reached = seat.channel->socket().own_address();
    if (!reached.is_local() && !reached.is_loopback()) meeting_ip = reached.ip();
  }
  if (job_size + spare_count > max_processes) {
    return abandon({concat("a job can have at most ", max_processes, " processes")});
  }

  Placement next{.run_id = random_number(),
                 .job_size = static_cast<int>(job_size),
                 .first_spare_rank = static_cast<Rank>(job_size),
                 .ranks_on_node_zero = seats_.front().node.process_count,
                 .meeting_ip = meeting_ip};
  std::unordered_map<std::uint64_t, int> core_sharers;
  for (Seat& seat : seats_) {
    seat.placement = next;
    seat.placement.earlier_core_sharers = core_sharers[seat.node.cores_key];
    core_sharers[seat.node.cores_key] += seat.node.process_count;
    next.first_rank += seat.node.process_count;
    next.first_spare_rank += seat.node.spare_count;
  }
  for (Seat& seat : seats_) {
    seat.placement.core_sharers = core_sharers[seat.node.cores_key];
    seat.channel->send(wire::encode(FromMeeting{seat.placement}));
  }
  members_.resize(next.job_size);
  phase_ = Phase::enrolling;
}

void MeetingPoint::form_job() {
  roster_ = Roster::first(random_number(), std::move(members_));
  phase_ = Phase::formed;
  // A stranger's call must not end a running job.
  reception_.tolerate_shortage();
  broadcast(PackedRoster{roster_});
}

StartFailure MeetingPoint::describe_timeout() const {
  std::vector<int> nodes;
  std::vector<Rank> ranks;
  for (int node = 0; node < std::ssize(seats_); ++node) {
    const Seat& seat = seats_[node];
    if (phase_ == Phase::announcing) {
      if (!seat.channel) nodes.push_back(node);
      continue;
    }
    for (Rank rank = seat.placement.first_rank; owns(seat.node, seat.placement, rank); ++rank) {
      if (members_[rank].incarnation != 0) continue;
      ranks.push_back(rank);
      if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
    }
  }
  const std::string where = list_named("node rank", nodes);
  if (phase_ == Phase::announcing) {
    return {concat("timed out with ", where,
                   " missing. Check that a launcher runs there, with "
                   "the same --rendezvous and secret, or raise --startup-timeout")};
  }
  return {concat("timed out waiting for Job::join() on ", where,
                 ". If it is only slow, raise --startup-timeout"),
          ranks};
}

void MeetingPoint::abandon(const StartFailure& failure) {
  StartFailure tidy = failure;
  std::ranges::sort(tidy.missing);
  tidy.missing.erase(std::unique(tidy.missing.begin(), tidy.missing.end()), tidy.missing.end());
  phase_ = Phase::abandoned;
  broadcast(tidy);
}

void MeetingPoint::broadcast(const FromMeeting& message) {
  const wire::Bytes encoded = wire::encode(message);
  for (Seat& seat : seats_) {
    if (seat.channel) seat.channel->send(encoded);
  }
}

}  // namespace relay::rendezvous
