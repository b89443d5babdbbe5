#include "fake_mesh.hpp"

#include <fmt/ranges.h>

#include "os/sweep.hpp"

namespace relay::sim {
namespace {

constexpr Duration acknowledgement_poll = 20ms;

}  // namespace

FakeMesh::FakeMesh(const Post& post, Backlogs& backlogs, OldWatches old_watches)
    : post_(post),
      membership_(post.cohort.roster, post.cohort.shape, post.rank, post.ledger),
      lookout_(post, backlogs, membership_),
      tethers_(post, backlogs, membership_, std::move(old_watches.tethers)),
      pacer_(post.cohort.shape, post.rank),
      old_watches_(std::move(old_watches)) {
  membership_.witness().inherit(old_watches_.own);
}

void FakeMesh::answer(Call call) {
  // A caller that has hung up can't finish the handshake, so nothing is learnt from it.
  if (call.socket.receive()) return;
  if (call.cohort == &post_.cohort && call.is_tether) {
    if (!membership_.is_lost(call.from)) call.socket.accept_tether();
    return tethers_.welcome(call.from, std::move(call.socket));
  }
  if (call.cohort == &post_.cohort) {
    if (!membership_.is_lost(call.from)) call.socket.send(Accepted{});
    guests_.push_back(std::move(call));
    return;
  }
  const Roster& roster = post_.cohort.roster;
  const Rank rank = roster.rank_of(call.cohort->roster.members[call.from].incarnation);
  const bool will_never_follow = membership_.refusal() || membership_.is_lost(post_.rank) ||
                                 (rank != Roster::newcomer && membership_.is_lost(rank));
  const bool may_follow = call.cohort->roster.generation > roster.generation && !will_never_follow;
  call.socket.send(may_follow ? Message{Later{}} : Elsewhere{&post_.cohort});
}

void FakeMesh::step() {
  const Time now = post_.stage.now();
  const std::uint64_t version_at_start = membership_.version();
  look_after_old_watches();
  listen();
  lookout_.step();
  part_from_the_absent();
  tethers_.disown_the_lost();
  const std::uint64_t version_before_tick = membership_.version();
  membership_.tick(now);
  if (post_.stage.is_traced && membership_.version() != version_at_start) trace_gossip();
  spread_gossip();
  const bool has_news = membership_.version() != version_before_tick;
  post_.body.control.wake_by(has_news ? now : membership_.deadline(now));
}

bool FakeMesh::hand_on_outcome() {
  const Time now = post_.stage.now();
  leaving_since_ = std::min(leaving_since_, now);
  if (now >= leaving_since_ + timeout) return true;
  bool have_all_heard = true;
  for (const Rank rank : lookout_.remote_successors()) {
    Socket* const socket = lookout_.peers().at(rank).line.socket();
    if (socket && !socket->was_told_outcome()) socket->tell_outcome(membership_.outcome());
    have_all_heard &= socket && socket->has_outcome_arrived();
  }
  if (!have_all_heard) post_.body.control.wake_by(now + acknowledgement_poll);
  return have_all_heard;
}

void FakeMesh::say_farewell() {
  const auto farewell = std::make_shared<const Farewell>(membership_.farewell());
  close(farewell);
  tethers_.say_farewell(farewell);
}

void FakeMesh::close(const Message& last_words) {
  for (auto& [rank, peer] : lookout_.peers()) {
    if (peer.watch && peer.watch->is_silent()) continue;
    if (Socket* const socket = peer.line.socket()) socket->send(last_words);
  }
  for (Call& guest : guests_) guest.socket.send(last_words);
}

OldWatches FakeMesh::hand_over_to(const Cohort& next) {
  close(Elsewhere{&next});
  OldWatches kept;
  const auto next_rank_of = [&](Rank rank) {
    return is_remote(rank) ? next.roster.rank_of(post_.cohort.roster.members[rank].incarnation)
                           : Roster::newcomer;
  };
  const auto keep = [&](Rank rank, Socket socket) {
    if (next_rank_of(rank) != Roster::newcomer) {
      kept.sockets.emplace(next_rank_of(rank), std::move(socket));
    }
  };
  const RankSet watched = membership_.witness().watched(membership_.is_an_epoch_done());
  for (Rank rank = 0; rank < post_.cohort.roster.size(); ++rank) {
    if (next_rank_of(rank) == Roster::newcomer) continue;
    if (watched.contains(rank)) kept.own.insert(next_rank_of(rank));
    if (membership_.witness().has_seen_close_of(rank)) kept.closers.push_back(next_rank_of(rank));
  }
  for (auto& [rank, socket] : tethers_.release()) {
    if (next_rank_of(rank) == Roster::newcomer) continue;
    kept.tethers.emplace(next_rank_of(rank), std::move(socket));
  }
  for (auto& [rank, socket] : old_watches_.sockets) keep(rank, std::move(socket));
  for (auto& [rank, peer] : lookout_.peers()) {
    if (!peer.line.socket() || next_rank_of(rank) == Roster::newcomer) continue;
    keep(rank, peer.line.release());
  }
  for (Call& guest : guests_) keep(guest.from, std::move(guest.socket));
  return kept;
}

void FakeMesh::look_after_old_watches() {
  sweep(old_watches_.sockets, [&](auto& entry) {
    auto& [rank, socket] = entry;
    while (const auto message = socket.receive()) {
      const auto* const closed = std::get_if<Closed>(&*message);
      if (closed == nullptr) continue;
      if (closed->is_orderly) old_watches_.closers.push_back(rank);
      return true;
    }
    return membership_.is_an_epoch_done();
  });
  for (const Rank rank : std::exchange(old_watches_.closers, {})) {
    membership_.witness().note_orderly_close(rank);
    lookout_.watch(rank);
  }
}

void FakeMesh::listen() {
  Witness& witness = membership_.witness();
  for (auto& [rank, peer] : lookout_.peers()) {
    while (const auto message = peer.line.receive()) {
      if (is_remote(rank) && std::holds_alternative<Accepted>(*message)) {
        witness.note_own_watch(rank);
      }
      handle(rank, *message, peer.line.socket());
    }
    if (peer.line.saw_orderly_close()) witness.note_orderly_close(rank);
  }
  guests_.remove_if([&](Call& guest) {
    while (const auto message = guest.socket.receive()) {
      if (const auto* const closed = std::get_if<Closed>(&*message)) {
        if (closed->is_orderly) witness.note_orderly_close(guest.from);
        if (guest.socket.carries_gossip()) lookout_.call_back(guest.from);
        return true;
      }
      handle(guest.from, *message, &guest.socket);
    }
    return false;
  });
  tethers_.listen();
}

void FakeMesh::handle(Rank rank, const Message& message, Socket* socket) {
  const Time now = post_.stage.now();
  if (const auto* const gossip = std::get_if<std::shared_ptr<const Gossip>>(&message)) {
    const bool names_anyone = !(*gossip)->view.lost.empty();
    membership_.hear(rank, **gossip, now, names_anyone ? lookout_.answering_peers() : RankSet{});
    if (socket && **gossip == membership_.news()) socket->note_known(membership_.version());
  } else if (const auto* const farewell = std::get_if<std::shared_ptr<const Farewell>>(&message)) {
    post_.stage.trace("process {} hears the farewell of rank {}", post_.body.id, rank);
    membership_.hear(rank, **farewell, now);
  } else if (const auto* const elsewhere = std::get_if<Elsewhere>(&message)) {
    post_.stage.trace("process {} hears that rank {} is in generation {:x}", post_.body.id, rank,
                      elsewhere->cohort->roster.id);
    const Roster& roster = post_.cohort.roster;
    const Roster& other = elsewhere->cohort->roster;
    if (other.previous_id != roster.id) {
      membership_.hear(rank, other, now);
    } else if (!membership_.successor()) {
      membership_.hear(rank, succession_between(roster, other), now);
    }
  }
}

void FakeMesh::part_from_the_absent() {
  const auto part = [&](Socket& socket) {
    socket.send(std::make_shared<const Gossip>(membership_.gossip()));
  };
  auto& peers = lookout_.peers();
  for (auto entry = peers.begin(); entry != peers.end();) {
    const Rank rank = entry->first;
    Socket* const socket = entry->second.line.socket();
    if (membership_.is_lost(rank) && socket && socket->carries_gossip()) part(*socket);
    const bool is_over =
        membership_.is_lost(rank) || (!socket && membership_.is_surely_absent(rank));
    entry = is_over ? peers.erase(entry) : std::next(entry);
  }
  guests_.remove_if([&](Call& guest) {
    if (membership_.is_lost(guest.from)) part(guest.socket);
    return membership_.is_lost(guest.from);
  });
  std::erase_if(old_watches_.sockets,
                [&](const auto& entry) { return membership_.is_lost(entry.first); });
}

void FakeMesh::spread_gossip() {
  const Time now = post_.stage.now();
  std::shared_ptr<const Gossip> gossip;
  const auto offer = [&](Rank rank, Socket* socket) {
    if (socket == nullptr || !socket->lacks(membership_.version())) return;
    if (!pacer_.admit(rank, socket->was_ever_told(), now)) return;
    post_.stage.gossips_across_nodes += is_remote(rank) ? 1 : 0;
    if (!gossip) gossip = std::make_shared<const Gossip>(membership_.news());
    socket->tell(gossip, membership_.version());
  };
  for (auto& [rank, peer] : lookout_.peers()) offer(rank, peer.line.socket());
  for (Call& guest : guests_) offer(guest.from, &guest.socket);
  post_.body.control.wake_by(pacer_.end_round(now));
}

void FakeMesh::trace_gossip() const {
  const Gossip& gossip = membership_.news();
  std::vector<std::pair<int, int>> complaints;
  for (const auto& [accuser, accused] : gossip.view.complaints) {
    complaints.emplace_back(accuser, accused);
  }
  post_.stage.trace(
      "process {} (rank {} of {:x}): exited {} gone {} refused {} disputed {} "
      "complaints {} lost {} applicants {} | "
      "answered {} present {} ready {} | done {} possible {}{}{}",
      post_.body.id, post_.rank, post_.cohort.roster.id, gossip.view.exited.ranks(),
      gossip.view.gone.ranks(), gossip.view.refused.ranks(), gossip.view.disputed.ranks(),
      complaints, gossip.view.lost.ranks(), gossip.view.applicants.size(),
      gossip.roll_call.answered.ranks(), gossip.roll_call.present.ranks(),
      gossip.roll_call.ready.ranks(), gossip.done, gossip.possible,
      gossip.verdict ? fmt::format(" | verdict {}", gossip.verdict->lost.ranks()) : "",
      gossip.is_hearsay ? " | hearsay" : "");
}

}  // namespace relay::sim
