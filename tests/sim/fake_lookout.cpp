#include "fake_lookout.hpp"

#include <algorithm>
#include <set>

namespace relay::sim {
namespace {

constexpr Duration keepalive = 1s;
constexpr Duration keepalive_overdue = keepalive + 250ms;
constexpr Duration look_in_silence = 100ms;
constexpr int fewest_looks_in_silence = 6;
constexpr Duration scouts_head_start = 750ms;
constexpr int scouting_growth = 8;

}  // namespace

FakeLookout::FakeLookout(const Post& post, Backlogs& backlogs, Membership& membership)
    : post_(post),
      shape_(post.cohort.shape),
      backlogs_(backlogs),
      membership_(membership),
      overlay_(shape_, post.rank),
      hesitation_(overlay_.hesitation(timeout)) {
  for (const Rank rank : overlay_.successors()) add_control(rank);
}

void FakeLookout::call_back(Rank rank) {
  const bool has_answered = membership_.gossip().roll_call.answered.contains(rank);
  if (has_answered && !membership_.is_absent(rank)) add_control(rank);
}

void FakeLookout::step() {
  const Time now = post_.stage.now();
  for (auto& [rank, peer] : peers_) {
    if (const auto refusal = peer.line.refusal()) report_refusal(rank, peer, *refusal);
    if (!peer.watch || membership_.is_absent(rank)) continue;
    look(rank, peer);
    const bool is_presumed = !peer.watch->last_answer && now < peer.watch->presumed_until;
    const bool may_report = membership_.is_alarmed() || !is_presumed;
    if (peer.watch->has_timed_out && may_report) report_timeout(rank, peer);
  }
  if (const auto since = membership_.attestation_since(now)) attest(*since);
  seek();
  if (overlay_.is_scout()) scout();
  keep_one_watch();
}

bool FakeLookout::is_established() const {
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const auto& [rank, peer] = entry;
    return peer.is_scouted || membership_.is_absent(rank) || peer.line.was_ever_accepted();
  });
}

RankSet FakeLookout::answering_peers() const {
  const Time since = post_.stage.now() - 1100ms;
  RankSet answering;
  for (const auto& [rank, peer] : peers_) {
    if (peer.watch && std::max(peer.watch->last_answer, peer.line.last_answer()) >= since) {
      answering.insert(rank);
    }
  }
  return answering;
}

std::vector<Rank> FakeLookout::remote_successors() const {
  const auto is_no_use = [&](Rank rank) {
    return membership_.is_absent(rank) || shape_.share_node(rank, post_.rank);
  };
  std::vector<Rank> ranks = overlay_.successors();
  std::erase_if(ranks, is_no_use);
  if (!ranks.empty()) return ranks;
  for (const auto& [rank, peer] : peers_) {
    const bool has_answered = membership_.gossip().roll_call.answered.contains(rank);
    if (peer.line.carries_gossip() && !is_no_use(rank) && (ranks.empty() || has_answered)) {
      ranks = {rank};
    }
  }
  return ranks;
}

bool FakeLookout::has_reached_successors() {
  for (const Rank rank : membership_.gossip().view.disputed.ranks()) {
    const auto peer = peers_.find(rank);
    if (peer == peers_.end() || membership_.is_absent(rank)) continue;
    FakeLine& line = peer->second.line;
    if (line.carries_gossip() && line.socket() == nullptr && !line.is_refused()) return false;
  }
  return std::ranges::all_of(overlay_.successors(), [&](Rank rank) {
    return membership_.is_absent(rank) || peers_.at(rank).line.socket() != nullptr;
  });
}

FakeLookout::Peer& FakeLookout::add_peer(Rank rank) {
  if (const auto found = peers_.find(rank); found != peers_.end()) return found->second;
  post_.body.control.wake();
  FakeLine line{post_.stage, backlogs_, post_.cohort, post_.rank, rank};
  return peers_.emplace(rank, Peer{std::move(line)}).first->second;
}

void FakeLookout::add_watch(Rank rank, bool is_scouting) {
  if (shape_.share_node(rank, post_.rank) || membership_.is_absent(rank)) return;
  Peer& peer = add_peer(rank);
  if (peer.watch) {
    peer.is_scouted &= is_scouting;
    return;
  }
  const Time now = post_.stage.now();
  peer.is_scouted = is_scouting;
  peer.watch =
      is_scouting
          ? Watch{now - std::max(hesitation_, scouts_head_start), now + look_in_silence, {}, 1}
          : Watch{now, now + timeout / 4};
  if (is_scouting && hesitation_ > Duration{}) peer.watch->presumed_until = now + timeout;
}

void FakeLookout::add_control(Rank rank) {
  add_watch(rank, /*is_scouting=*/false);
  FakeLine& line = add_peer(rank).line;
  if (line.carries_gossip()) return;
  line.carry_gossip();
  post_.body.control.wake();
}

/// A watch on a healthy path asks for no wake-up. The start of a cut wakes every process.
void FakeLookout::look(Rank rank, Peer& peer) {
  Watch& watch = *peer.watch;
  const Time now = post_.stage.now();
  const bool would_answer = takes_calls(rank);
  if (!watch.last_answer) watch.last_answer = peer.line.last_answer();
  if (now >= watch.next_look) {
    const bool was_on_time = watch.looks_in_silence == 0 && !watch.is_hesitating;
    if (!watch.last_answer && was_on_time) watch.start += now - watch.next_look;
    watch.last_answer = std::max(watch.last_answer, peer.line.last_answer());
    if (would_answer && watch.looks_in_silence > 0) watch.last_answer = now;
    const bool is_on_time = watch.last_answer && now < *watch.last_answer + keepalive_overdue;
    const Time hesitations_end = watch.last_answer.value_or(watch.start) + hesitation_;
    watch.is_hesitating = !is_on_time && now < hesitations_end;
    if (is_on_time || watch.is_hesitating) {
      watch.next_look = is_on_time ? *watch.last_answer + keepalive_overdue
                                   : std::min(now + keepalive, hesitations_end);
      watch.looks_in_silence = 0;
    } else {
      watch.next_look = now + look_in_silence;
      if (watch.looks_in_silence >= fewest_looks_in_silence) {
        watch.next_look -= watch.next_look.time_since_epoch() % look_in_silence;
      }
      ++watch.looks_in_silence;
    }
    watch.has_timed_out = watch.looks_in_silence >= fewest_looks_in_silence &&
                          now >= watch.last_answer.value_or(watch.start) + timeout;
  }
  const bool is_late = watch.is_hesitating || watch.looks_in_silence > 0;
  if (!would_answer || is_late) post_.body.control.wake_by(watch.next_look);
}

bool FakeLookout::takes_calls(Rank rank) const {
  const Body& callee = post_.cohort.body_of(rank);
  return callee.is_alive() &&
         post_.stage.network.is_open(post_.body.host, callee.host, post_.stage.now());
}

/// The kernel takes one for whoever has the port.
bool FakeLookout::is_a_bare_call_taken(Rank rank) const {
  const Body& callee = post_.cohort.body_of(rank);
  const Time now = post_.stage.now();
  return (callee.is_alive() || now >= callee.port_taken_at) &&
         post_.stage.network.is_open(post_.body.host, callee.host, now);
}

/// An inquiry takes no time here.
void FakeLookout::report_timeout(Rank rank, Peer& peer) {
  const int node = shape_.node_of(rank);
  const auto answers = [&](Rank callee) { return takes_calls(callee); };
  const bool is_turned_away = peer.line.is_refused() || peer.line.is_port_taken();
  if (is_turned_away && inquiries_.is_worth_asking(node)) {
    if (is_a_bare_call_taken(rank) && !peer.line.is_port_taken()) {
      peer.watch->last_answer = post_.stage.now();
      peer.watch->has_timed_out = false;
      return;
    }
    if (std::ranges::any_of(membership_.remaining_on(node), answers)) {
      return membership_.give_up_on_refuser(rank, post_.stage.now());
    }
    inquiries_.note_cut_off(node);
  }
  membership_.complain_of(node, post_.stage.now());
}

void FakeLookout::report_refusal(Rank rank, const Peer& peer, Refusal refusal) {
  const Time now = post_.stage.now();
  if (membership_.witness().can_confirm_exit_of(rank) && post_.stage.springs(Plant::wrong_list)) {
    membership_.witness_exit((rank + 1) % shape_.size(), now);
  }
  membership_.note_refusal(rank, refusal, /*is_call_needed=*/!peer.is_scouted, now);
}

void FakeLookout::attest(Time since) {
  const RankSet& present = membership_.gossip().roll_call.present;
  for (const auto& [rank, peer] : peers_) {
    if (present.contains(rank) || membership_.is_absent(rank)) continue;
    if (peer.line.carries_gossip() && peer.line.last_answer() >= since) membership_.attest(rank);
  }
}

void FakeLookout::seek() {
  const std::vector<Rank> sought = membership_.ranks_to_seek(post_.stage.now());
  if (sought.empty()) return;
  std::set<int> unanswering_nodes;
  for (const auto& [rank, peer] : peers_) {
    const bool is_unanswered = peer.watch && (!peer.watch->last_answer || peer.watch->is_silent());
    if (is_unanswered && !membership_.is_absent(rank)) {
      unanswering_nodes.insert(shape_.node_of(rank));
    }
  }
  for (const Rank rank : sought) {
    if (unanswering_nodes.contains(shape_.node_of(rank))) continue;
    const bool is_new = !peers_.contains(rank);
    add_control(rank);
    if (is_new && peers_.at(rank).watch) unanswering_nodes.insert(shape_.node_of(rank));
  }
}

void FakeLookout::keep_one_watch() {
  const auto is_of_use = [&](const auto& entry) {
    return entry.second.watch && !membership_.is_absent(entry.first);
  };
  if (std::ranges::any_of(peers_, is_of_use)) return;
  if (const auto rank = membership_.rank_to_watch_instead())
    add_watch(*rank, /*is_scouting=*/false);
}

void FakeLookout::scout() {
  std::set<Rank> wanted;
  for (int ring = 0; ring < overlay_.ring_count(); ++ring) {
    int reach = 1;
    for (int steps = 1; steps <= std::min(reach, shape_.node_count() - 1); ++steps) {
      const Rank rank = overlay_.along_ring(ring, steps);
      if (membership_.is_absent(rank)) {
        if (membership_.is_alarmed()) ++reach;
        continue;
      }
      add_watch(rank, /*is_scouting=*/true);
      wanted.insert(rank);
      const Watch& watch = *peers_.at(rank).watch;
      if (watch.is_silent()) {
        reach = std::max(reach, steps * scouting_growth);
      } else if (watch.last_answer) {
        break;
      }
    }
  }
  if (membership_.is_alarmed()) return;
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.is_scouted && !wanted.contains(entry.first);
  });
}

}  // namespace relay::sim
