#include "job/lookout.hpp"

#include <algorithm>
#include <set>

namespace relay {
namespace {

/// A scout looks this many times as far ahead as the silent stretch is long.
constexpr int scouting_growth = 8;
/// A connection made just as its listener dies can look established until the next keepalive. So
/// one that was never accepted proves nothing until this long after the deaths that are being
/// settled.
constexpr Duration dying_time = 100ms;

}  // namespace

std::vector<Line*> Lookout::Peer::lines() {
  std::vector<Line*> lines;
  if (control) lines.push_back(&*control);
  if (watch) lines.push_back(&watch->line());
  return lines;
}

std::optional<Refusal> Lookout::Peer::refusal() {
  std::optional<Refusal> refusal;
  for (const Line* const line : lines()) refusal = std::max(refusal, line->refusal());
  return refusal;
}

Lookout::Lookout(Switchboard& switchboard, const Generation& generation, Membership& membership,
                 Time now)
    : switchboard_(switchboard),
      generation_(generation),
      membership_(membership),
      overlay_(generation.shape, generation.self) {
  for (const Rank rank : overlay_.successors()) add_control(rank, now);
  if (overlay_.is_scout() && overlay_.ring_count() > 0) {
    const Rank rank = overlay_.along_ring(0, 1);
    peers_.at(rank).sounding.emplace(switchboard, address_of(rank, generation), now);
  }
}

void Lookout::watch(Rank rank, Time now) {
  add_watch(rank, Watch::Pace::lazy, now);
}

void Lookout::call_back(Rank rank, Time now) {
  const bool has_answered = membership_.gossip().roll_call.answered.contains(rank);
  if (has_answered && !membership_.is_absent(rank)) add_control(rank, now);
}

void Lookout::step(Time now) {
  is_inquiring_ = false;
  for (auto& [rank, peer] : peers_) {
    if (const auto refusal = peer.refusal()) {
      membership_.note_refusal(rank, *refusal, /*is_call_needed=*/!peer.is_scouted, now);
    }
    if (peer.sounding) {
      peer.sounding->step(peer.control->channel(), now);
      if (peer.sounding->has_sighted_firewall()) membership_.sight_firewall(now);
    }
    if (!peer.watch || membership_.is_absent(rank)) continue;
    peer.watch->look(now);
    if (is_present_behind_a_firewall(rank, peer)) {
      peer.excused_until = now + switchboard_.timeouts.timeout;
    }
    // Short cuts that overlap can keep a scout's watch going, and must not add up to a long one.
    const bool may_report = membership_.is_alarmed() || !peer.watch->is_timeout_presumed(now);
    if (peer.watch->has_timed_out() && may_report && now >= peer.excused_until) {
      report_timeout(rank, peer, now);
    } else {
      peer.inquiry.reset();
    }
  }
  if (const auto since = membership_.attestation_since(now)) attest(*since, now);
  seek(now);
  if (overlay_.is_scout()) scout(now);
  keep_one_watch(now);
}

bool Lookout::is_established() {
  return std::ranges::all_of(peers_, [&](auto& entry) {
    auto& [rank, peer] = entry;
    return peer.is_scouted || membership_.is_absent(rank) ||
           std::ranges::all_of(peer.lines(), &Line::was_ever_accepted);
  });
}

RankSet Lookout::answering_peers(Time now) const {
  // One round of keepalive, which is less than any silence that gets a host named.
  const Time since = now - 1100ms;
  RankSet answering;
  for (const auto& [rank, peer] : peers_) {
    if (!peer.watch) continue;
    if (peer.watch->last_answer() >= since || peer.watch->line().has_heard_since(since, now)) {
      answering.insert(rank);
    }
  }
  return answering;
}

std::vector<Rank> Lookout::remote_successors() const {
  const auto is_no_use = [&](Rank rank) {
    return membership_.is_absent(rank) || generation_.shape.share_node(rank, generation_.self);
  };
  std::vector<Rank> ranks = overlay_.successors();
  std::erase_if(ranks, is_no_use);
  if (!ranks.empty()) return ranks;
  for (const auto& [rank, peer] : peers_) {
    const bool has_answered = membership_.gossip().roll_call.answered.contains(rank);
    if (peer.control && !is_no_use(rank) && (ranks.empty() || has_answered)) ranks = {rank};
  }
  return ranks;
}

bool Lookout::has_reached_successors() {
  for (const Rank rank : membership_.gossip().view.disputed.ranks()) {
    const auto peer = peers_.find(rank);
    if (peer == peers_.end() || !peer->second.control || membership_.is_absent(rank)) continue;
    Line& line = *peer->second.control;
    if (line.channel() == nullptr && !line.is_refused()) return false;
  }
  return std::ranges::all_of(overlay_.successors(), [&](Rank rank) {
    return membership_.is_absent(rank) || peers_.at(rank).control->channel() != nullptr;
  });
}

void Lookout::add_watch(Rank rank, Watch::Pace pace, Time now) {
  if (generation_.shape.share_node(rank, generation_.self) || membership_.is_absent(rank)) return;
  Peer& peer = peers_[rank];
  const bool is_scouting = pace == Watch::Pace::scouting;
  if (peer.watch) {
    peer.is_scouted &= is_scouting;
    return;
  }
  peer.is_scouted = is_scouting;
  peer.watch.emplace(switchboard_, address_of(rank, generation_),
                     hello_to(rank, Purpose::watch, generation_), pace, now,
                     overlay_.hesitation(switchboard_.timeouts.timeout));
  switchboard_.wake_by(now);
}

void Lookout::add_control(Rank rank, Time now) {
  add_watch(rank, Watch::Pace::eager, now);
  Peer& peer = peers_[rank];
  if (peer.control) return;
  peer.control.emplace(switchboard_, address_of(rank, generation_),
                       hello_to(rank, Purpose::control, generation_), Line::Extras{});
  switchboard_.wake_by(now);
}

/// The calls made to settle a crash may be refused although the job's old connections all work.
bool Lookout::is_present_behind_a_firewall(Rank rank, const Peer& peer) const {
  const Gossip& gossip = membership_.gossip();
  return gossip.view.is_firewall_sighted && !gossip.view.exited.empty() &&
         peer.watch->line().is_refused() && gossip.roll_call.present.contains(rank);
}

/// Inquiries take turns, so that the next knows what the last has found.
void Lookout::report_timeout(Rank rank, Peer& peer, Time now) {
  const int node = generation_.shape.node_of(rank);
  const Line& line = peer.watch->line();
  const bool is_turned_away = line.is_refused() || line.is_port_taken();
  if (!peer.inquiry && is_turned_away && inquiries_.is_worth_asking(node)) {
    if (is_inquiring_) return;
    peer.inquiry.emplace(switchboard_, generation_, rank, line.is_port_taken(),
                         membership_.remaining_on(node), now);
  }
  switch (peer.inquiry ? peer.inquiry->step(now) : Inquiry::Finding::host_is_cut_off) {
    case Inquiry::Finding::none_yet:
      is_inquiring_ = true;
      return;
    case Inquiry::Finding::process_is_gone:
      return membership_.give_up_on_refuser(rank, now);
    case Inquiry::Finding::host_is_cut_off:
      if (peer.inquiry) inquiries_.note_cut_off(node);
      return membership_.complain_of(node, now);
    case Inquiry::Finding::refusals_have_ended:
      peer.watch->note_call_taken(peer.inquiry->began_at());
      return peer.inquiry.reset();
  }
}

void Lookout::attest(Time since, Time now) {
  const RankSet& present = membership_.gossip().roll_call.present;
  for (auto& [rank, peer] : peers_) {
    if (present.contains(rank) || membership_.is_absent(rank) || !peer.control) continue;
    if (can_vouch_for(peer, since, now)) {
      membership_.attest(rank);
    } else if (peer.control->channel() != nullptr && peer.prodded_for != since) {
      peer.prodded_for = since;
      tell(*peer.control->channel(), Ping{});
    }
  }
}

/// A dead process's socket answers keepalive until its close has got through. It takes no bytes and
/// no calls, so it is the control connection that must show the process to be there.
bool Lookout::can_vouch_for(Peer& peer, Time since, Time now) {
  if (peer.control->channel() != nullptr) return peer.control->has_heard_since(since, now);
  const auto has_answered = [&](Line* line) {
    return line->has_heard_since(line->channel() ? since : since + dying_time, now);
  };
  const bool is_call_waiting = peer.control->has_heard_since(Time{}, now);
  return is_call_waiting && std::ranges::any_of(peer.lines(), has_answered);
}

void Lookout::seek(Time now) {
  const std::vector<Rank> sought = membership_.ranks_to_seek(now);
  if (sought.empty()) return;

  // One call is enough to find out that a node does not answer.
  const Shape& shape = generation_.shape;
  std::set<int> unanswering_nodes;
  for (const auto& [rank, peer] : peers_) {
    const bool is_unanswered =
        peer.watch && (!peer.watch->last_answer() || peer.watch->is_silent());
    if (is_unanswered && !membership_.is_absent(rank)) {
      unanswering_nodes.insert(shape.node_of(rank));
    }
  }
  for (const Rank rank : sought) {
    if (unanswering_nodes.contains(shape.node_of(rank))) continue;
    const bool is_new = !peers_.contains(rank);
    add_control(rank, now);
    if (is_new && peers_[rank].watch) unanswering_nodes.insert(shape.node_of(rank));
  }
}

void Lookout::keep_one_watch(Time now) {
  const auto is_of_use = [&](const auto& entry) {
    return entry.second.watch && !membership_.is_absent(entry.first);
  };
  if (std::ranges::any_of(peers_, is_of_use)) return;
  if (const auto rank = membership_.rank_to_watch_instead())
    add_watch(*rank, Watch::Pace::eager, now);
}

void Lookout::scout(Time now) {
  std::set<Rank> wanted;
  const int other_nodes = generation_.shape.node_count() - 1;
  for (int ring = 0; ring < overlay_.ring_count(); ++ring) {
    int reach = 1;
    for (int steps = 1; steps <= std::min(reach, other_nodes); ++steps) {
      const Rank rank = overlay_.along_ring(ring, steps);
      if (membership_.is_absent(rank)) {
        // Those that leave a healthy job are just the first to finish.
        if (membership_.is_alarmed()) ++reach;
        continue;
      }
      add_watch(rank, Watch::Pace::scouting, now);
      wanted.insert(rank);
      const Watch& watch = *peers_[rank].watch;
      if (watch.is_silent()) {
        reach = std::max(reach, steps * scouting_growth);
      } else if (watch.last_answer()) {
        break;
      }
    }
  }
  if (membership_.is_alarmed()) return;
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.is_scouted && !wanted.contains(entry.first);
  });
}

}  // namespace relay
