#include "gateway/granter.hpp"

#include <algorithm>

#include "gateway/network_link.hpp"

namespace relay {
namespace {

constexpr double hot_inward_share = 2.0 / 3;
/// So many links may fill a window, so that a slow peer leaves the wire to others.
constexpr int parts_of_a_window = 3;

}  // namespace

Granter::Granter(const GatewaySizes& sizes, const CongestionWindow::Path& path, Duration patience)
    : sizes_(sizes),
      patience_(patience),
      blocks_in_a_packet_(static_cast<int>(path.packet_bytes / sizes.block_bytes)),
      quota_(sizes, patience),
      window_(sizes, path) {}

void Granter::resize(const GatewaySizes& sizes) {
  sizes_ = sizes;
  quota_.resize(sizes);
}

void Granter::note_received(int blocks) {
  window_.note_moved(blocks);
  note_moved(blocks, /*inward=*/1);
}

void Granter::note_sent(int blocks) {
  note_moved(blocks, /*inward=*/0);
}

void Granter::note_moved(int blocks, double inward) {
  constexpr double credits_remembered = 4;
  const double weight = std::min(blocks / (credits_remembered * sizes_.total_credit()), 1.0);
  inward_share_ += weight * (inward - inward_share_);
}

bool Granter::is_mostly_receiving() const {
  return inward_share_ > hot_inward_share;
}

bool Granter::is_hot(Links links) const {
  if (!is_mostly_receiving()) return false;
  if (window_.blocks() != Quota::no_window) return true;
  const auto asking = std::ranges::count_if(links, &NetworkLink::is_asked);
  return asking > 1 && 2 * asking >= std::ssize(links);
}

Time Granter::grant(Links links, const Turns& turns, Time now) {
  if (now >= next_recall_) recall_idle_credit(links, now);
  if (turns.share == 0) return answer_requests(links, turns, now);
  deal_shares(links, turns, now);
  return never;
}

void Granter::recall_idle_credit(Links links, Time now) {
  if (std::ranges::none_of(links, &NetworkLink::is_asked)) return;
  next_recall_ = now + patience_ / 4;
  for (NetworkLink* const link : links) {
    CreditAccount& account = link->account_;
    if (!link->peer_has_more_ && account.peers_credit() > 2 * sizes_.standing &&
        now >= account.granted().moved_at + patience_) {
      account.recall();
    }
  }
}

void Granter::deal_shares(Links links, const Turns& turns, Time now) {
  quota_.start_count(now, Quota::no_window, Quota::no_window);
  int busy_links = 0;
  for (NetworkLink* const link : links) {
    quota_.count(link->account_.granted());
    busy_links += link->is_peer_busy_ ? 1 : 0;
  }
  // A link that is behind may have the shares of those that are not busy.
  const int largest_share =
      std::max(sizes_.standing + sizes_.floating / std::max(busy_links, 1), turns.share);
  next_ = next_ + 1 < links.size() ? next_ + 1 : 0;
  for (const Links part : {links.subspan(next_), links.first(next_)}) {
    for (NetworkLink* const link : part) {
      CreditAccount& account = link->account_;
      const int owed = link->is_peer_busy_
                           ? std::clamp(account.blocks_asked_for(), account.owed(turns.share),
                                        account.owed(largest_share))
                           : account.owed(sizes_.standing);
      if (owed > 0) account.grant(quota_.admit_idle(account.granted(), owed));
      // Where streams cross, this end's next turn mostly comes in time. If not, the peer asks.
      const bool may_wait = link->has_more_ && link->peer_has_more_ && !account.is_peer_waiting();
      if (may_wait || !account.is_peer_running_out(turns.length)) continue;
      account.hurry_grant();
      // The packet is paid for, so it may as well carry what has gathered.
      link->stop_holding_back();
    }
  }
}

void Granter::return_standing_credit(Links links) const {
  for (NetworkLink* const link : links) {
    CreditAccount& account = link->account_;
    if (!link->is_asked() && account.owed(sizes_.standing) > sizes_.standing / 2) {
      account.grant(account.owed(sizes_.standing));
      account.hurry_grant();
    }
    // It may not have been told of its last share.
    if (account.is_peer_running_out(/*turn=*/1)) account.hurry_grant();
  }
}

Time Granter::answer_requests(Links links, const Turns& turns, Time now) {
  return_standing_credit(links);
  if (std::ranges::none_of(links, &NetworkLink::is_asked)) return never;

  const int window = is_mostly_receiving() ? window_.blocks() : Quota::no_window;
  // Each part costs a grant and an acknowledgement, so it should at least fill a packet.
  quota_.start_count(now, window, std::max(window / parts_of_a_window, blocks_in_a_packet_));
  for (NetworkLink* const link : links) quota_.count(link->account_.granted());
  for (std::size_t visited = 0; visited < links.size(); ++visited) {
    NetworkLink& link = *links[next_];
    if (CreditAccount& account = link.account_; link.is_asked()) {
      const int wanted = account.blocks_asked_for();
      auto [blocks, keeps_its_turn] = quota_.admit(account.granted(), wanted);
      if (keeps_its_turn) break;
      // Its standing credit for afterwards would otherwise take a packet of its own.
      if (blocks == wanted) blocks += quota_.admit_idle(account.granted(), sizes_.standing);
      account.grant(blocks);
      if (blocks > 0) account.hurry_grant();
      // Bursts that cross share packets: this grant brings a request, and the peer's burst a grant.
      if (blocks > 0 && 2 * link.blocks_held_back() >= turns.length) link.stop_holding_back();
    }
    next_ = (next_ + 1) % links.size();
  }
  return std::ranges::any_of(links, &NetworkLink::is_asked) ? quota_.next_stall() : never;
}

}  // namespace relay
