#include "rendezvous/meeting_point.hpp"

#include <algorithm>

#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay::rendezvous {
namespace {

constexpr std::chrono::seconds probe_interval = 1s;
/// A launcher whose host has answered no probe for this long gives way to a new one.
constexpr Duration silence_of_a_dead_host = 5s;
/// The poller does not report a probe's answer. This also allows for one that was on its way.
constexpr Duration review_interval = 100ms;

Seating::Share share_of(const Announcement& node) {
  return {node.process_count, node.spare_count, node.cores_key};
}

bool is_well_formed(const Announcement& node) {
  return node.node_rank >= 0 && node.node_rank < node.node_count &&
         share_of(node).is_well_formed() && node.host.size() <= max_text_bytes;
}

bool owns(const Announcement& node, const Placement& placement, Rank rank) {
  return rank >= placement.first_rank && rank < placement.first_rank + node.process_count;
}

}  // namespace

MeetingPoint::MeetingPoint(os::Poller& poller, os::Socket listener, const Secret& secret,
                           int node_count)
    : reception_(poller, std::move(listener), secret, {Callee{Purpose::rendezvous}}),
      seats_(node_count) {}

void MeetingPoint::step(Time now) {
  // Seats first, so that a launcher that has gone is not mistaken for its successor's twin.
  for (Seat& seat : seats_) serve(seat);
  if (phase_ == Phase::announcing && seating_) resume_job(now);
  for (Caller& caller : reception_.step(now)) greet(std::move(caller), now);
  sweep(claims_, [&](Claim& claim) { return settle(claim, now); });
  next_review_ = claims_.empty() ? never : now + review_interval;

  // A survivor's seat is never a newcomer's, so no job forms while another is known to run.
  const auto has_newcomer = [](const Seat& seat) { return seat.channel && !seat.node.job; };
  if (phase_ == Phase::announcing && std::ranges::all_of(seats_, has_newcomer)) place_nodes();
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

void MeetingPoint::say_farewell() {
  if (phase_ == Phase::formed) broadcast(Farewell{});
}

bool MeetingPoint::is_flushed() const {
  return std::ranges::all_of(seats_, [](const Seat& seat) {
    return !seat.channel ||
           (seat.channel->is_flushed() && seat.channel->socket().is_acknowledged());
  });
}

void MeetingPoint::greet(Caller caller, Time now) {
  const auto message = wire::decode<ToMeeting>(caller.introduction);
  const Announcement* const node = message ? std::get_if<Announcement>(&*message) : nullptr;
  if (node == nullptr || !is_well_formed(*node)) return;
  caller.channel->socket().keep_alive(probe_interval);
  claims_.push_back({std::move(caller.channel), *node, now});
}

bool MeetingPoint::settle(Claim& claim, Time now) {
  if (const auto objection = objection_to(claim.node)) {
    turn_away(claim, *objection);
    return true;
  }
  const Seat& seat = seats_[claim.node.node_rank];
  const Duration silence = seat.channel ? seat.channel->socket().peer_signs().silence : Duration{};
  if (seat.channel && silence < silence_of_a_dead_host) {
    // A host that lost power has closed nothing, so only an answer since the claim shows life.
    if (now - silence < claim.arrival + review_interval) return false;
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

std::optional<std::string> MeetingPoint::objection_to(const Announcement& node) const {
  if (node.node_count != std::ssize(seats_)) {
    return concat("it has --nodes ", node.node_count, ", but node rank 0 has --nodes ",
                  seats_.size(), ". Give every launcher the same");
  }
  if (phase_ != Phase::formed || seats_[node.node_rank].has_said_farewell) return std::nullopt;
  const Seating::Share& share = seating_->shares[node.node_rank];
  if (node.process_count != share.process_count || node.spare_count != share.spare_count) {
    return concat("the job is running, and node rank ", node.node_rank, " joined it with -n ",
                  share.process_count, " --spares ", share.spare_count,
                  ". Restart it with the same");
  }
  return std::nullopt;
}

void MeetingPoint::turn_away(const Claim& claim, const std::string& objection) {
  // A survivor calls again and again, and there is nothing that it could put right.
  if (claim.node.job) return;
  os::log(os::LogLevel::warn, "turned away a launcher on ", claim.node.host, ": ", objection);
  claim.channel->send(wire::encode(FromMeeting{StartFailure{objection}}));
}

void MeetingPoint::seat_newcomer(Claim claim) {
  Seat& seat = seats_[claim.node.node_rank];
  const bool is_late = phase_ == Phase::formed && !seat.has_said_farewell;
  // Anyone else is early for the next job at this address, and will call again.
  if (phase_ != Phase::announcing && !is_late) return;
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  if (is_late) {
    seat.placement.is_late = true;
    seat.channel->send(wire::encode(FromMeeting{seat.placement}));
    seat.channel->send(wire::encode(FromMeeting{Charter{*seating_, PackedRoster{roster_}}}));
  }
  serve(seat);
}

void MeetingPoint::seat_survivor(Claim claim) {
  const RunningJob job = *claim.node.job;
  const bool is_of_this_job = phase_ == Phase::formed && job.run_id == seating_->run_id;
  if (phase_ != Phase::announcing && !is_of_this_job) return;
  Seat& seat = seats_[claim.node.node_rank];
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  if (!is_of_this_job || job.generation > roster_.generation) {
    seat.channel->send(wire::encode(FromMeeting{CharterWanted{}}));
  }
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
  if (auto* const charter = std::get_if<Charter>(&message)) {
    return note_charter(seat, std::move(*charter));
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

bool MeetingPoint::note_charter(const Seat& seat, Charter charter) {
  const Seating& seating = charter.seating;
  std::optional<Roster> roster = charter.roster.unpack();
  const bool is_sound = seat.node.job && seat.node.job->run_id == seating.run_id &&
                        seating.shares.size() == seats_.size() && seating.is_well_formed() &&
                        roster && roster->launch_size == seating.placements().front().job_size;
  if (!is_sound) return false;
  if (!seating_) {
    seating_ = seating;
    roster_ = std::move(*roster);
    return true;
  }
  if (seating.run_id != seating_->run_id || roster->launch_size != roster_.launch_size) {
    return false;
  }
  note_roster(*roster);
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
  Seating seating{.run_id = random_number()};
  for (const Seat& seat : seats_) {
    seating.shares.push_back(share_of(seat.node));
    const os::Address reached = seat.channel->socket().own_address();
    if (!reached.is_local() && !reached.is_loopback()) seating.meeting_ip = reached.ip();
  }
  if (!seating.is_well_formed()) {
    return abandon({concat("a job can have at most ", max_processes, " processes")});
  }

  const std::vector<Placement> placements = seating.placements();
  for (Seat& seat : seats_) {
    seat.placement = placements[seat.node.node_rank];
    seat.channel->send(wire::encode(FromMeeting{seat.placement}));
  }
  members_.resize(placements.front().job_size);
  seating_ = std::move(seating);
  phase_ = Phase::enrolling;
}

void MeetingPoint::form_job() {
  roster_ = Roster::first(random_number(), std::move(members_));
  enter_formed_phase();
  broadcast(Charter{*seating_, PackedRoster{roster_}});
}

/// Those who were waiting for a new job claim their seats again, this time in the running one.
void MeetingPoint::resume_job(Time now) {
  const std::vector<Placement> placements = seating_->placements();
  for (std::size_t node = 0; node < seats_.size(); ++node) {
    Seat& seat = seats_[node];
    seat.placement = placements[node];
    if (seat.channel) claims_.push_back({std::move(seat.channel), seat.node, now});
  }
  enter_formed_phase();
  os::log(os::LogLevel::warn, "the job at this rendezvous is still running, so node rank 0 asks ",
          "to rejoin it. To start a new job, end the old one's launchers first");
}

void MeetingPoint::enter_formed_phase() {
  phase_ = Phase::formed;
  // A stranger's call must not end a running job.
  reception_.tolerate_shortage();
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
