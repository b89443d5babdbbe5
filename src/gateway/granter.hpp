// A gateway's receiving side: which of its links gets how much credit, and when the peer is told.
//
// With shares, credit goes to the busy links unasked, and waits for their next frame unless the
// peer would run out. Without, a sender asks by telling its backlog, and is granted that in its
// turn. Then neither the receiver nor either kernel needs room for a burst on every link at once,
// and a hot node can keep what is on its way within a window.
//
// A share outlasts its stream, ready for the next, until another link is short of credit.
#pragma once

#include <span>

#include "gateway/congestion_window.hpp"
#include "gateway/quota.hpp"
#include "gateway/turns.hpp"

namespace relay {

class NetworkLink;

class Granter {
 public:
  using Links = std::span<NetworkLink* const>;

  Granter(const GatewaySizes& sizes, const CongestionWindow::Path& path, Duration patience);

  void resize(const GatewaySizes& sizes);
  /// Returns when to call again if nothing arrives.
  Time grant(Links links, const Turns& turns, Time now);

  // What it goes by.
  void note_received(int blocks);
  void note_sent(int blocks);
  /// On their way here.
  void note_lost(int blocks) { window_.note_lost(blocks); }
  bool is_congested() const { return window_.is_congested(); }
  /// Whether far more comes in than goes out, and either packets are dropped or most peers wait.
  bool is_hot(Links links) const;

 private:
  void deal_shares(Links links, const Turns& turns, Time now);
  Time answer_requests(Links links, const Turns& turns, Time now);
  bool is_mostly_receiving() const;
  void return_standing_credit(Links links) const;
  void recall_idle_credit(Links links, Time now);
  void note_moved(int blocks, double inward);

  GatewaySizes sizes_;
  Duration patience_;
  int blocks_in_a_packet_;
  Quota quota_;
  CongestionWindow window_;
  /// Of what has moved lately.
  double inward_share_ = 0.5;
  std::size_t next_ = 0;
  Time next_recall_{};
};

}  // namespace relay
