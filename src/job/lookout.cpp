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

Hello hello_to(Rank rank, Purpose purpose, const Generation& generation) {
  return {.purpose = purpose,
          .from = generation.own_entry().incarnation,
          .to = generation.roster.members[rank].incarnation,
          .roster_id = generation.roster.id,
          .generation = generation.roster.generation};
}

std::vector<Line*> Lookout::Peer::lines() {
  std::vector<Line*> lines;
  if (control) lines.push_back(&*control);
  if (watch) lines.push_back(&watch->line());
  return lines;
}

Lookout::Lookout(Switchboard& switchboard, const Generation& generation, Membership& membership,
                 Time now)
    : switchboard_(switchboard),
      generation_(generation),
      membership_(membership),
      overlay_(generation.shape, generation.self) {
  for (const Rank rank : overlay_.successors()) add_control(rank, now);
}

void Lookout::watch(Rank rank, Time now) {
  add_watch(rank, Watch::Pace::lazy, now);
}

void Lookout::note_orderly_close(Rank rank) {
  if (!generation_.shape.share_node(rank, generation_.self)) closers_.insert(rank);
}

void Lookout::step(Time now) {
  for (auto& [rank, peer] : peers_) {
    weigh_refusal(rank, peer, now);
    if (!peer.watch || membership_.is_absent(rank)) continue;
    peer.watch->look(now);
    if (peer.watch->has_timed_out()) membership_.complain_of(generation_.shape.node_of(rank), now);
  }
  reconsider_refusals(now);
  if (const auto since = membership_.attestation_since(now)) attest(*since, now);
  seek(now);
  if (overlay_.is_scout()) scout(now);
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

bool Lookout::has_reached_successors() const {
  return std::ranges::all_of(overlay_.successors(), [&](Rank rank) {
    return membership_.is_absent(rank) || peers_.at(rank).control->was_ever_accepted();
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
  peer.watch.emplace(switchboard_,
                     address_of(generation_.roster.members[rank], generation_.own_entry()),
                     hello_to(rank, Purpose::watch, generation_), pace, now);
  switchboard_.wake_by(now);
}

void Lookout::add_control(Rank rank, Time now) {
  add_watch(rank, Watch::Pace::eager, now);
  Peer& peer = peers_[rank];
  if (peer.control) return;
  peer.control.emplace(switchboard_,
                       address_of(generation_.roster.members[rank], generation_.own_entry()),
                       hello_to(rank, Purpose::control, generation_), Line::Extras{});
  switchboard_.wake_by(now);
}

/// From another host, a refusal may come from a firewall and not from the peer's kernel. With
/// nothing to back it up it counts as silence, so that such a cut gets the same timeout as any
/// other.
void Lookout::weigh_refusal(Rank rank, Peer& peer, Time now) {
  const std::vector<Line*> lines = peer.lines();
  if (std::ranges::none_of(lines, &Line::is_refused)) return;

  const bool has_closed = std::ranges::any_of(lines, &Line::saw_orderly_close);
  if (has_closed) note_orderly_close(rank);
  const View& view = membership_.gossip().view;
  if (!peer.watch || has_closed || has_node_mate_in(view.exited, rank)) {
    membership_.witness_exit(rank, now);
    return;
  }
  const bool are_processes_dying = !view.exited.empty() || !view.gone.empty();
  const bool never_started =
      !membership_.is_alarmed() && !peer.is_scouted && !peer.watch->line().was_ever_accepted();
  if (is_firewall_suspected()) return;
  if (are_processes_dying || never_started) {
    membership_.give_up_on(rank, "no longer accepts connections", now);
  }
  if (are_processes_dying) refusers_.insert(rank);
}

/// An exit closes a watch in good order, so a peer whose connections fail without that is alive
/// behind something that resets them. Then no refusal from any host can be taken at its word.
bool Lookout::is_firewall_suspected() {
  return std::ranges::any_of(peers_, [&](auto& entry) {
    auto& [rank, peer] = entry;
    if (!peer.watch || membership_.is_absent(rank)) return false;
    const Line& watch = peer.watch->line();
    const auto has_failed = [](Line* line) {
      return line->was_ever_accepted() && !line->channel();
    };
    return watch.was_ever_accepted() && !watch.saw_orderly_close() &&
           std::ranges::any_of(peer.lines(), has_failed);
  });
}

/// Only a witnessed exit lowers the majority that a regroup needs, and the proof that no firewall
/// stands in the way may come after the refusal, or on another connection.
void Lookout::reconsider_refusals(Time now) {
  if (refusers_.empty()) return;
  const bool is_path_open_to_all = has_every_watch_closed();
  std::erase_if(refusers_, [&](Rank rank) {
    const bool has_exited = is_path_open_to_all || has_node_mate_in(closers_, rank) ||
                            has_node_mate_in(membership_.gossip().view.exited, rank);
    if (has_exited) membership_.witness_exit(rank, now);
    return has_exited;
  });
}

bool Lookout::has_node_mate_in(const RankSet& ranks, Rank rank) const {
  const auto node_mates = generation_.shape.ranks_on(generation_.shape.node_of(rank));
  return std::ranges::any_of(node_mates, [&](Rank mate) { return ranks.contains(mate); });
}

/// So it is for the last few survivors. A firewall would have reset or silenced a watch instead.
/// The successors are asked for by name, because a watch that was reset or never made is no peer.
bool Lookout::has_every_watch_closed() const {
  const RankSet closed = closers_ | membership_.gossip().view.exited;
  const auto has_closed_if_remote = [&](Rank rank) {
    return closed.contains(rank) || generation_.shape.share_node(rank, generation_.self);
  };
  const auto is_open = [&](const auto& entry) {
    const std::optional<Watch>& watch = entry.second.watch;
    return watch && watch->line().was_ever_accepted() && !watch->line().saw_orderly_close() &&
           !closed.contains(entry.first);
  };
  return !closers_.empty() && std::ranges::all_of(overlay_.successors(), has_closed_if_remote) &&
         std::ranges::none_of(peers_, is_open);
}

void Lookout::attest(Time since, Time now) {
  const RankSet& present = membership_.gossip().roll_call.present;
  for (auto& [rank, peer] : peers_) {
    if (present.contains(rank) || membership_.is_absent(rank)) continue;
    const auto has_answered = [&](Line* line) {
      return line->has_heard_since(line->channel() ? since : since + dying_time, now);
    };
    if (std::ranges::any_of(peer.lines(), has_answered)) membership_.attest(rank);
  }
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
    if (is_unanswered && !membership_.is_absent(rank))
      unanswering_nodes.insert(shape.node_of(rank));
  }
  for (const Rank rank : sought) {
    if (unanswering_nodes.contains(shape.node_of(rank))) continue;
    const bool is_new = !peers_.contains(rank);
    add_control(rank, now);
    if (is_new && peers_[rank].watch) unanswering_nodes.insert(shape.node_of(rank));
  }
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
