#include "bootstrap/rendezvous_server.hpp"

#include <algorithm>

#include "bootstrap/entrance.hpp"
#include "bootstrap/rendezvous_watch.hpp"
#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay::bootstrap {
namespace {

constexpr std::chrono::seconds shortest_probe_interval = 1s;
/// A launcher whose host has answered no probe for this long gives way to a new one.
constexpr Duration silence_of_a_dead_host = 5s;
/// The poller does not report a probe's answer. This also allows for one that was on its way.
constexpr Duration review_interval = 100ms;

bool is_well_formed(const Announcement& node) {
  return node.node_rank >= 0 && node.node_rank < node.node_count && node.share().is_well_formed() &&
         node.host.size() <= max_text_bytes;
}

void keep_probing(Channel& channel, int node_count) {
  channel.socket().keep_alive(std::chrono::ceil<std::chrono::seconds>(draw_interval(node_count)),
                              shortest_probe_interval);
}

/// How much longer than in a small job a seat's holder may go without being probed at all.
Duration longest_rest(int node_count) {
  const auto interval = std::chrono::ceil<std::chrono::seconds>(longest_interval(node_count));
  // The kernel's timers may be an eighth late.
  return Duration{interval - shortest_probe_interval} * 9 / 8;
}

}  // namespace

RendezvousServer::RendezvousServer(os::Poller& poller, os::Socket listener, const Secret& secret,
                                   Expecting expecting)
    : reception_(poller, std::move(listener), secret, {Callee{Purpose::rendezvous}}),
      takes_arrivals_(expecting.job_size > 0),
      identity_(std::move(expecting.identity)),
      seats_(expecting.node_count),
      min_nodes_(expecting.min_nodes),
      may_be_returning_(expecting.may_rejoin),
      formation_(seats_, expecting.job_size, expecting.min_nodes, expecting.startup_timeout),
      patience_for_witnesses_(
          std::min(round_of_calls(expecting.node_count), expecting.startup_timeout / 2)) {}

void RendezvousServer::step(Time now) {
  // Seats first, so that a launcher that has gone is not mistaken for its successor's twin.
  for (Seat& seat : seats_) serve(seat);
  sweep(witnesses_, [&](Seat& witness) {
    serve(witness);
    return !witness.channel;
  });
  if (phase() == Phase::announcing && layout_) resume_job(now);
  if (takes_calls_) {
    for (Caller& caller : reception_.step(now)) greet(std::move(caller), now);
  }
  review_closed_seats(now);
  sweep(claims_, [&](Claim& claim) { return settle(claim, now); });
  next_review_ = claims_.empty() ? never : now + review_interval;

  if (witnesses_due_ == never) witnesses_due_ = now + patience_for_witnesses_;
  is_awaiting_witnesses_ = awaits_witnesses(now);
  if (is_awaiting_witnesses_ && seats_.front().channel && !std::exchange(has_told_of_wait_, true)) {
    os::log(os::LogLevel::info, "node rank 0 is listening for a running job of this name, for ",
            to_seconds(patience_for_witnesses_), " s");
  }
  if (is_awaiting_witnesses_ || (has_formed_ && formation_.has_told_all())) return;
  formation_.step(now);
  if (has_formed_ || formation_.phase() != Phase::formed) return;
  layout_ = formation_.layout();
  roster_ = formation_.take_roster();
  enter_formed_phase();
}

Time RendezvousServer::deadline() const {
  const Time of_formation = is_awaiting_witnesses_ ? witnesses_due_ : formation_.deadline();
  return std::min({takes_calls_ ? reception_.deadline() : never, next_review_, next_vacancy_,
                   has_formed_ && formation_.has_told_all() ? never : of_formation});
}

void RendezvousServer::note_roster(const Roster& roster) {
  if (roster.generation > roster_.generation) roster_ = roster;
}

void RendezvousServer::resume_with(const RankLayout& layout, const Roster& roster) {
  layout_ = layout;
  roster_ = roster;
  enter_formed_phase();
}

void RendezvousServer::say_ended_well() {
  if (phase() == Phase::formed) broadcast(seats_, EndedWell{});
}

bool RendezvousServer::is_flushed() const {
  return formation_.has_told_all() && std::ranges::all_of(seats_, &Seat::is_served);
}

void RendezvousServer::greet(Caller caller, Time now) {
  const auto message = wire::decode<ToServer>(caller.introduction);
  const Announcement* const node = message ? std::get_if<Announcement>(&*message) : nullptr;
  if (node != nullptr && node->is_joining && node->job)
    return take_witness({std::move(caller.channel), *node, now});
  if (node != nullptr && node->is_joining) return joiners_.push_back(std::move(caller));
  if (node == nullptr || !is_well_formed(*node)) return;
  // Under another launcher, only those that have come show how many there are.
  keep_probing(*caller.channel, static_cast<int>(seats_.size()));
  if (give_seat_back(*node, caller.channel)) return;
  if (node->has_a_seat) {
    caller.channel->send(wire::encode(FromServer{OtherJob{}}));
  } else if (!takes_arrivals_) {
    Claim claim{std::move(caller.channel), *node, now};
    if (is_for_this_job(claim)) claims_.push_back(std::move(claim));
  } else if (phase() == Phase::announcing) {
    serve(seats_.emplace_back(Seat{std::move(caller.channel), *node}));
  } else if (phase() != Phase::abandoned && min_nodes_ > 0) {
    const std::string why = concat(node->host, ' ', to_string(Trouble::absent));
    caller.channel->send(wire::encode(FromServer{StartFailure{why, {}, true}}));
  }
}

bool RendezvousServer::give_seat_back(const Announcement& node, std::unique_ptr<Channel>& channel) {
  if (node.job || node.caller == 0 || phase() == Phase::abandoned) return false;
  const auto seat = std::ranges::find_if(seats_, [&](const Seat& held) {
    return held.node.caller == node.caller && !held.ranks.empty() && !held.trouble;
  });
  if (seat == seats_.end() || roster_.generation > 0) return false;
  seat->channel = std::move(channel);
  seat->repeated = seat->messages_heard;
  seat->kept_until = never;
  seat->is_owed_a_message = false;
  const auto repeat = [&](const FromServer& message) {
    seat->channel->send(wire::encode(message));
  };
  if (phase() != Phase::announcing) repeat(seat->placement);
  if (formation_.directory()) repeat(*formation_.directory());
  if (has_formed_) repeat(JobDescriptor{*layout_, PackedRoster{roster_}});
  serve(*seat);
  return true;
}

bool RendezvousServer::is_for_this_job(const Claim& claim) {
  const Announcement& node = claim.node;
  if (node.identity.name == identity_.name) return true;
  formation_.note_other_job(concat(". A launcher on ", node.host,
                                   node.job ? ", whose job is running," : "",
                                   " called with another name or step. ", advice_to_name_the_job));
  // A survivor needs no reason.
  if (!node.job) claim.channel->send(wire::encode(FromServer{OtherJob{}}));
  return false;
}

bool RendezvousServer::settle(Claim& claim, Time now) {
  if (const auto objection = objection_to(claim.node)) {
    turn_away(claim, *objection);
    return true;
  }
  Seat& seat = seats_[claim.node.node_rank];
  const Duration silence = seat.channel ? seat.channel->socket().peer_signs().silence : Duration{};
  // Silence counts only from when the holder was asked: by its kernel's probes, or for this claim.
  const Duration unanswered = std::max(silence - longest_rest(static_cast<int>(seats_.size())),
                                       std::min(silence, now - claim.arrival));
  if (seat.channel && unanswered < silence_of_a_dead_host) {
    if (!std::exchange(claim.has_probed, true)) {
      seat.channel->socket().keep_alive(shortest_probe_interval);
      // A dead launcher's socket answers keepalives until its FIN gets through, but takes no data.
      seat.channel->send(wire::encode(FromServer{SeatProbe{}}));
    }
    // A host that lost power has closed nothing, so only an answer since the claim shows life.
    if (now - silence < claim.arrival + review_interval ||
        !seat.channel->socket().is_acknowledged())
      return false;
    turn_away(claim,
              concat("node rank ", claim.node.node_rank, " is already taken by a launcher on ",
                     seat.node.host, ". Give each launcher its own --node-rank"));
  } else if (claim.node.job) {
    seat_survivor(std::move(claim), seat);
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
  if (phase() == Phase::announcing && !node.job && node.min_nodes != min_nodes_) {
    return concat("node rank ", node.node_rank, " on ", node.host,
                  " has another --min-nodes than node rank 0. Give every launcher the same");
  }
  if (phase() != Phase::formed) return std::nullopt;
  if (seats_[node.node_rank].has_ended_well) {
    return concat("the job of this name has finished on node rank ", node.node_rank, ". ",
                  advice_on_spent_names);
  }
  if (const auto trouble = seats_[node.node_rank].trouble; trouble && !node.may_rejoin) {
    return concat("the job of this name has started without node rank ", node.node_rank, ", which ",
                  to_string(*trouble), ". To be admitted at a regroup, give --rejoin or ",
                  "RELAY_REJOIN=1. ", advice_on_spent_names);
  }
  if (!node.job && !node.may_rejoin) {
    return concat("the job of this name is running. To return to it as node rank ", node.node_rank,
                  ", give --rejoin or RELAY_REJOIN=1. ", advice_on_spent_names);
  }
  if (node.job) return std::nullopt;
  const auto place = place_joiner(*layout_, node);
  if (const auto* const objection = std::get_if<std::string>(&place)) return *objection;
  return std::nullopt;
}

void RendezvousServer::turn_away(const Claim& claim, const std::string& objection) {
  // A survivor calls again and again, and there is nothing that it could put right.
  if (claim.node.job) {
    formation_.note_other_job(concat(". The job of this name is running, but ", objection));
    return;
  }
  os::log(os::LogLevel::warn, "turned away a launcher on ", claim.node.host, ": ", objection);
  claim.channel->send(wire::encode(FromServer{StartFailure{objection}}));
}

void RendezvousServer::seat_newcomer(Claim claim) {
  Seat& seat = seats_[claim.node.node_rank];
  const bool is_late = phase() == Phase::formed;
  // It will call again, when it is known whether the job has formed.
  if (phase() != Phase::announcing && !is_late) return;
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  seat.is_owed_a_message = false;
  seat.messages_heard = seat.repeated = 0;
  if (is_late) {
    seat.trouble.reset();
    seat.placement = std::get<Placement>(place_joiner(*layout_, seat.node));
    seat.channel->send(wire::encode(FromServer{seat.placement}));
    seat.channel->send(wire::encode(FromServer{JobDescriptor{*layout_, PackedRoster{roster_}}}));
  }
  serve(seat);
}

void RendezvousServer::seat_survivor(Claim claim, Seat& seat) {
  const RunningJob job = *claim.node.job;
  const bool is_of_this_job = phase() == Phase::formed && job.run_id == layout_->run_id;
  if (phase() != Phase::announcing && !is_of_this_job) return;
  seat.node = std::move(claim.node);
  seat.channel = std::move(claim.channel);
  seat.is_owed_a_message = false;
  if (!is_of_this_job || job.generation > roster_.generation) {
    seat.channel->send(wire::encode(FromServer{DescriptorWanted{}}));
  }
}

void RendezvousServer::take_witness(Claim claim) {
  if (takes_arrivals_ || !is_for_this_job(claim) ||
      claim.node.identity.command != identity_.command)
    return;
  keep_probing(*claim.channel, static_cast<int>(seats_.size()));
  seat_survivor(std::move(claim), witnesses_.emplace_back());
}

void RendezvousServer::serve(Seat& seat) {
  if (!seat.channel) return;
  while (auto message = seat.channel->receive_as<ToServer>()) {
    if (seat.repeated > 0) {
      --seat.repeated;
      continue;
    }
    ++seat.messages_heard;
    if (!handle(seat, std::move(*message))) return vacate(seat);
  }
  const bool is_kept = seat.channel->state() == Channel::State::broken && !seat.ranks.empty() &&
                       !seat.trouble && !has_formed_ && phase() != Phase::abandoned;
  if (seat.channel->is_closed() && !is_kept) vacate(seat);
}

void RendezvousServer::review_closed_seats(Time now) {
  next_vacancy_ = never;
  for (Seat& seat : seats_) {
    if (!seat.channel || !seat.channel->is_closed()) continue;
    if (seat.kept_until == never) {
      seat.kept_until = now + time_to_call_again;
      // If it was this end that found damage, the other has yet to hear of it.
      seat.channel->hang_up();
    }
    if (now >= seat.kept_until) vacate(seat);
    next_vacancy_ = std::min(next_vacancy_, seat.kept_until);
  }
}

bool RendezvousServer::handle(Seat& seat, ToServer message) {
  if (std::holds_alternative<EndedWell>(message)) {
    seat.has_ended_well = phase() != Phase::announcing;
    return true;
  }
  if (auto* const descriptor = std::get_if<JobDescriptor>(&message)) {
    return note_descriptor(seat, std::move(*descriptor));
  }
  // The rest may have crossed with the answer.
  if (phase() == Phase::formed || phase() == Phase::abandoned) return true;
  return !seat.node.is_joining && formation_.hear(seat, std::move(message));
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
    // This host may have come back at another address.
    note_server_ip(seat, *layout_);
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
  seat.kept_until = never;
  seat.repeated = 0;
  if (!has_formed_) formation_.note_gone(seat);
}

/// Hosts that have joined hold no seat, so all seats can be taken while their job still runs. And
/// launchers that return with empty disks can tell that from a first start only by a directory.
bool RendezvousServer::awaits_witnesses(Time now) const {
  const auto knows_of_a_job = [](const Seat& seat) {
    return seat.node.is_name_spent || seat.node.is_rerun;
  };
  return phase() == Phase::announcing && now < witnesses_due_ &&
         ((may_be_returning_ && !seats_.front().node.is_first_start) ||
          std::ranges::any_of(seats_, knows_of_a_job));
}

/// Those who were waiting for a new job claim their seats again, this time in the running one.
void RendezvousServer::resume_job(Time now) {
  for (Seat& seat : seats_) {
    if (seat.channel) claims_.push_back({std::move(seat.channel), seat.node, now});
  }
  enter_formed_phase();
  os::log(os::LogLevel::warn, "the job of this name is still running, so node rank 0 ",
          "can only rejoin it");
}

void RendezvousServer::enter_formed_phase() {
  has_formed_ = true;
  // A stranger's call must not end a running job.
  reception_.tolerate_shortage();
}

}  // namespace relay::bootstrap
