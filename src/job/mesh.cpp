#include "job/mesh.hpp"

#include <algorithm>

#include "job/disowning.hpp"
#include "os/log.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr int gossips_per_receipt = 4;
constexpr int most_gossips_unreceipted = 2 * gossips_per_receipt;
constexpr Duration acknowledgement_poll = 20ms;

}  // namespace

Mesh::Mesh(Switchboard& switchboard, Generation& generation, const Attendance& attendance,
           OldWatches old_watches, Time now)
    : switchboard_(switchboard),
      generation_(generation),
      attendance_(attendance),
      membership_(generation.roster, generation.shape, generation.self, generation.ledger),
      lookout_(switchboard, generation, membership_, now),
      tethers_(switchboard, generation, membership_, std::move(old_watches.tethers), now),
      vigil_(switchboard.timeouts, attendance),
      pacer_(generation.shape, generation.self),
      old_watches_(std::move(old_watches)),
      started_at_(now) {
  membership_.witness().inherit(old_watches_.own);
  if (old_watches_.was_firewall_sighted) membership_.witness().inherit_sighting();
}

void Mesh::welcome(Rank rank, Purpose purpose, std::unique_ptr<Channel> channel) {
  // A lost one gets only the gossip. If accepted, it would call again at once, and for ever.
  if (!membership_.is_lost(rank)) tell(*channel, Accepted{});
  if (purpose == Purpose::tether) return tethers_.welcome(rank, std::move(channel));
  guests_[{rank, purpose}] = {std::move(channel), {}};
}

void Mesh::step(Time now) {
  look_after_old_watches(now);
  listen(now);
  lookout_.step(now);
  keep_vigil(now);
  hear_last_words(now);
  // The tick may make this process ready to regroup, so nothing may be heard from here to there.
  disown_the_lost(now);
  part_from_the_absent(now);
  const std::uint64_t version_before = membership_.version();
  membership_.tick(now);
  spread_gossip(now);
  switchboard_.wake_by(membership_.version() != version_before ? now : membership_.deadline(now));
}

/// A farewell alone would not do: it is said only once, and a short cut or a reset can lose it.
bool Mesh::hand_on_outcome(Time now) {
  leaving_since_ = std::min(leaving_since_, now);
  if (now >= leaving_since_ + switchboard_.timeouts.timeout) return true;
  bool have_all_heard = true;
  for (const Rank rank : lookout_.remote_successors()) {
    Channel* const channel = lookout_.peers().at(rank).control->channel();
    if (channel && !std::exchange(conversations_[rank].was_told_outcome, true)) {
      tell(*channel, membership_.outcome());
      // The answer brings the acknowledgement, which a kernel would otherwise delay.
      tell(*channel, Ping{});
    }
    have_all_heard &= channel && channel->is_flushed() && channel->socket().is_acknowledged();
  }
  if (!have_all_heard) switchboard_.wake_by(now + acknowledgement_poll);
  return have_all_heard;
}

void Mesh::say_farewell(Time now) {
  const Farewell farewell = membership_.farewell();
  close(farewell, now);
  tethers_.say_farewell(farewell, now);
}

void Mesh::close(const Message& last_words, Time now) {
  const wire::Bytes encoded = wire::encode(last_words);
  for (auto& [rank, peer] : lookout_.peers()) {
    if (peer.watch && peer.watch->is_silent()) continue;
    // On the watch too: its reset would otherwise leave the peer doubting that this process left.
    for (Line* const line : peer.lines()) {
      auto channel = line->release();
      if (channel) channel->send(encoded);
      switchboard_.hang_up(std::move(channel), now);
    }
  }
  for (auto& [who, guest] : guests_) {
    guest.channel->send(encoded);
    switchboard_.hang_up(std::move(guest.channel), now);
  }
  guests_.clear();
  lookout_.peers().clear();
}

OldWatches Mesh::hand_over_to(const Roster& next, const Succession& succession, Time now) {
  std::vector<Rank> next_rank_of(generation_.roster.size(), Roster::newcomer);
  for (Rank rank = 0; rank < next.size(); ++rank) {
    const Rank previous = next.previous_ranks[rank];
    if (previous >= 0 && previous < std::ssize(next_rank_of)) next_rank_of[previous] = rank;
  }
  const auto stays = [&](Rank rank) { return next_rank_of[rank] != Roster::newcomer; };

  OldWatches kept{.was_firewall_sighted = membership_.gossip().view.is_firewall_sighted};
  const RankSet watched = membership_.witness().watched(membership_.is_an_epoch_done());
  for (Rank rank = 0; rank < generation_.roster.size(); ++rank) {
    if (!stays(rank)) continue;
    if (watched.contains(rank)) kept.own.insert(next_rank_of[rank]);
    if (membership_.witness().has_seen_close_of(rank)) kept.closers.push_back(next_rank_of[rank]);
  }
  for (auto& [rank, channel] : tethers_.release()) {
    if (stays(rank)) kept.tethers.emplace(next_rank_of[rank], std::move(channel));
  }
  for (auto& [rank, channel] : old_watches_.channels) {
    if (stays(rank)) kept.channels.emplace(next_rank_of[rank], std::move(channel));
  }
  for (auto& [rank, peer] : lookout_.peers()) {
    if (!stays(rank) || !peer.watch || !peer.watch->line().channel()) continue;
    kept.channels.emplace(next_rank_of[rank], peer.watch->line().release());
  }
  sweep(guests_, [&](auto& entry) {
    const auto [rank, purpose] = entry.first;
    if (!stays(rank) || purpose != Purpose::watch) return false;
    kept.channels.emplace(next_rank_of[rank], std::move(entry.second.channel));
    return true;
  });
  close(succession, now);
  return kept;
}

void Mesh::look_after_old_watches(Time now) {
  for (const Rank rank : old_watches_.collect_closes()) {
    membership_.witness().note_orderly_close(rank);
    lookout_.watch(rank, now);
  }
  if (!old_watches_.channels.empty() && membership_.is_an_epoch_done()) {
    old_watches_.channels.clear();
  }
}

void Mesh::listen(Time now) {
  for (auto& [rank, peer] : lookout_.peers()) {
    for (Line* const line : peer.lines()) {
      const bool is_control = peer.control && line == &*peer.control;
      while (const auto message = line->receive(now)) {
        if (!is_control && std::holds_alternative<Accepted>(*message)) {
          membership_.witness().note_own_watch(rank);
        }
        if (is_control && peer.sounding) peer.sounding->hear(*message, now);
        Conversation unused;
        Conversation& conversation = is_control ? conversations_[rank] : unused;
        handle(rank, *message, is_control ? line->channel() : nullptr, conversation, now);
      }
    }
    if (peer.watch && peer.watch->line().saw_orderly_close()) {
      membership_.witness().note_orderly_close(rank);
    }
  }
  for (auto& [who, guest] : guests_) {
    while (const auto message = guest.channel->receive_as<Message>()) {
      handle(who.first, *message, guest.channel.get(), guest.conversation, now);
    }
    if (who.second == Purpose::watch && shows_an_exit(*guest.channel)) {
      membership_.witness().note_orderly_close(who.first);
    }
    if (who.second == Purpose::control && guest.channel->is_closed()) {
      lookout_.call_back(who.first, now);
    }
  }
  sweep(guests_, [](const auto& entry) { return entry.second.channel->is_closed(); });
  tethers_.listen(now);
}

void Mesh::handle(Rank rank, const Message& message, Channel* channel, Conversation& conversation,
                  Time now) {
  if (const auto* const gossip = std::get_if<Gossip>(&message)) {
    const bool names_anyone = !gossip->view.lost.empty();
    membership_.hear(rank, *gossip, now, names_anyone ? lookout_.answering_peers(now) : RankSet{});
    if (*gossip == membership_.news()) conversation.version_told = membership_.version();
    if (channel && ++conversation.heard % gossips_per_receipt == 0) tell(*channel, Receipt{});
  } else if (const auto* const farewell = std::get_if<Farewell>(&message)) {
    membership_.hear(rank, *farewell, now);
  } else if (const auto* const elsewhere = std::get_if<Elsewhere>(&message)) {
    membership_.hear(rank, elsewhere->roster, now);
  } else if (const auto* const succession = std::get_if<Succession>(&message)) {
    membership_.hear(rank, *succession, now);
  } else if (const auto* const pong = std::get_if<Pong>(&message)) {
    vigil_.hear_pong(rank, std::chrono::milliseconds{pong->away_ms}, now);
  } else if (std::holds_alternative<Receipt>(message)) {
    conversation.told_since_receipt =
        std::max(0, conversation.told_since_receipt - gossips_per_receipt);
  } else if (channel && std::holds_alternative<Accepted>(message)) {
    conversation = {};
    vigil_.forget_ping(rank);
  } else if (channel && std::holds_alternative<Knock>(message)) {
    tell(*channel, Here{});
  } else if (channel && std::holds_alternative<Ping>(message)) {
    const Duration away = now - attendance_.last_call.load(std::memory_order_relaxed);
    const auto away_ms = std::clamp<Duration>(away, 0s, 24h) / 1ms;
    tell(*channel, Pong{static_cast<std::uint32_t>(away_ms)});
  }
}

void Mesh::hear_last_words(Time now) {
  bool has_lost_neighbours = false;
  for (auto& [rank, peer] : lookout_.peers()) {
    if (!membership_.is_lost(rank)) continue;
    has_lost_neighbours = true;
    for (Line* const line : peer.lines()) line->recheck();
  }
  for (auto& [who, guest] : guests_) {
    if (!membership_.is_lost(who.first)) continue;
    has_lost_neighbours = true;
    guest.channel->recheck();
  }
  if (has_lost_neighbours) listen(now);
}

void Mesh::disown_the_lost(Time now) {
  for (auto& [who, guest] : guests_) {
    if (who.second == Purpose::watch && membership_.is_lost(who.first)) disown(*guest.channel);
  }
  for (auto& [rank, channel] : old_watches_.channels) {
    if (membership_.is_lost(rank)) disown(*channel);
  }
  tethers_.disown_the_lost(now);
}

/// The lost get the gossip that names them, so that one that is alive learns where it stands.
void Mesh::part_from_the_absent(Time now) {
  const auto is_lost = [&](Rank rank) { return membership_.is_lost(rank); };
  const auto part = [&](std::unique_ptr<Channel> channel) {
    if (channel) tell(*channel, membership_.gossip());
    switchboard_.hang_up(std::move(channel), now);
  };
  sweep(lookout_.peers(), [&](auto& entry) {
    auto& [rank, peer] = entry;
    if (is_lost(rank) && peer.control) part(peer.control->release());
    // One that has exited may still have a farewell on its way, until it is lost.
    const auto is_down = [](Line* line) { return line->channel() == nullptr; };
    return is_lost(rank) ||
           (membership_.is_surely_absent(rank) && std::ranges::all_of(peer.lines(), is_down));
  });
  sweep(guests_, [&](auto& entry) {
    if (!is_lost(entry.first.first)) return false;
    part(std::move(entry.second.channel));
    return true;
  });
  sweep(old_watches_.channels, [&](const auto& entry) { return is_lost(entry.first); });
}

void Mesh::spread_gossip(Time now) {
  wire::Bytes encoded;
  const auto offer = [&](Rank rank, Channel* channel, Conversation& conversation) {
    if (channel == nullptr || conversation.version_told == membership_.version() ||
        conversation.told_since_receipt >= most_gossips_unreceipted) {
      return;
    }
    if (!pacer_.admit(rank, conversation.version_told != 0, now)) return;
    if (encoded.empty()) encoded = wire::encode(Message{membership_.news()});
    channel->send(encoded);
    conversation.version_told = membership_.version();
    ++conversation.told_since_receipt;
  };
  for (auto& [rank, peer] : lookout_.peers()) {
    if (peer.control) offer(rank, peer.control->channel(), conversations_[rank]);
  }
  for (auto& [who, guest] : guests_) {
    if (who.second == Purpose::control) offer(who.first, guest.channel.get(), guest.conversation);
  }
  switchboard_.wake_by(pacer_.end_round(now));
}

/// Trouble on the network gets the timeout, and not the pause limit.
bool Mesh::is_path_in_doubt(const Lookout::Peer& peer, Time now) const {
  if (!peer.watch || !switchboard_.timeouts.pause_limit) return false;
  if (peer.watch->is_hesitating() || peer.watch->is_silent()) return true;
  if (!peer.control->has_heard_since(Time{}, now)) return true;
  if (peer.control->was_ever_accepted()) return false;
  // Lost packets hold up a handshake just as a pause does, and leave no trace at this end. They are
  // by far the likelier if the peer has finished the watch's handshake.
  const Timeouts& timeouts = switchboard_.timeouts;
  const bool has_run = peer.watch->line().was_ever_accepted();
  return now < started_at_ + (has_run ? timeouts.for_one_connection() : timeouts.timeout);
}

void Mesh::keep_vigil(Time now) {
  if (now >= vigil_.next_review()) {
    std::vector<Rank> neighbours;
    for (const auto& [rank, peer] : lookout_.peers()) {
      if (!peer.control || membership_.is_absent(rank)) continue;
      neighbours.push_back(rank);
      if (is_path_in_doubt(peer, now)) vigil_.doubt_path(rank, now);
    }
    const Vigil::Findings findings = vigil_.review(neighbours, now);
    for (const Rank rank : findings.to_ping) {
      Channel* const channel = lookout_.peers().at(rank).control->channel();
      if (channel) tell(*channel, Ping{});
    }
    if (!findings.to_report.empty()) {
      os::log(
          os::LogLevel::warn, "waiting for ", name_ranks(generation_.roster, findings.to_report),
          ": stopped, cut off or busy outside Relay for ", findings.reported_absence / 1s, " s");
    }
    for (const Rank rank : findings.past_pause_limit) {
      membership_.give_up_on(rank, "was paused for longer than the pause limit", now);
    }
  }
  switchboard_.wake_by(vigil_.next_review());
}

}  // namespace relay
