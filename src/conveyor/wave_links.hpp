// Carries the endgame's messages to and from this process's neighbours in the tree.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "endgame/endgame.hpp"
#include "link/link.hpp"
#include "porter/porter.hpp"
#include "route/tree.hpp"

namespace relay {

class WaveLinks {
 public:
  /// The peers that the links must lead to, in order.
  static std::vector<Rank> peers_of(const TreePosition& tree);

  WaveLinks(const TreePosition& tree, LinkSet set);

  /// Hands the endgame what has arrived, and sends what it makes of that. Messages of a later epoch
  /// stay: a child can learn `done` from this process's ledger before the endgame here has.
  void feed(Endgame& endgame, Epoch epoch);
  void send(const Endgame::Output& output);
  /// The first message that waits on each link, of a later epoch than `ended`. They stay there.
  std::vector<WaveMessage> peek(Epoch ended);

  void set_needed(bool is_parent_needed, bool are_children_needed);
  /// See Gateway::mend().
  void mend(Time now);
  /// See Link::report_if_dead(). It allocates nothing, since a lack of memory halts a job too.
  void report_dead_links(Time now);

  /// Changes with each message that is sent or received, and as a link catches up.
  std::uint64_t activity() const { return messages_ + mending_activity_; }
  LinkTraffic traffic() const { return gateway_ ? gateway_->traffic() : LinkTraffic{}; }
  /// A child may let go of its link as soon as it has learnt the outcome from anyone.
  std::optional<FaultyLink> find_fault(bool may_children_close) const;
  std::vector<Link*> links() const;

 private:
  struct TreeLink {
    Rank peer = 0;
    std::unique_ptr<Link> link;
  };

  std::optional<WaveMessage> receive_from(Link& link, Epoch epoch);
  void send_on(Link& link, const WaveMessage& message);
  /// These two need a gateway.
  void serve();
  std::uint64_t moves() const { return messages_ + gateway_->activity(); }

  std::unique_ptr<Gateway> gateway_;
  std::optional<TreeLink> parent_;
  std::vector<TreeLink> children_;
  std::size_t witness_children_;
  std::uint64_t messages_ = 0;
  std::uint64_t mending_activity_ = 0;
  /// What moves() was at the last serve().
  std::uint64_t served_at_ = 0;
};

}  // namespace relay
