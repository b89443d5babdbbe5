// Makes the connections for conveyors' links. Of two peers the lower rank dials, and the other
// keeps the connection until its own application gets round to making that conveyor. A link
// to another node then gets a LinkKeeper, which sees to its later connections.
//
// If a connection to that peer has been kept from an earlier link, the lower rank offers that. It
// dials only if the offer is not accepted soon.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "job/done_query.hpp"
#include "job/link_keeper.hpp"
#include "link/link.hpp"
#include "link/redialer.hpp"

namespace relay {

struct LinkOrder {
  LinkId id;
  /// For a peer on this node: the memory that it is to write into.
  std::shared_ptr<const os::Descriptor> pool;
  /// For a peer on another: whether the link can go on over a new connection, or by a detour.
  bool can_resume = true;
};

/// What a link is built from: a connection and what gets it the next, or else the other three.
struct LinkParts {
  bool is_remote() const { return connection || kept_connection; }
  os::Socket& socket() { return connection ? connection->socket() : kept_connection.value(); }
  const os::Socket& socket() const {
    return connection ? connection->socket() : kept_connection.value();
  }

  /// It has at most one of these two.
  std::unique_ptr<Channel> connection;
  std::optional<os::Socket> kept_connection;
  std::unique_ptr<Redialer> redialer;
  /// Of that first connection. See NewConnection.
  bool is_detour = false;
  /// The link's own. The two ends may have different first connections, if one broke at once.
  FrameSequences sequences;
  os::Descriptor pool;
  os::Descriptor doorbell_memory;
  os::Descriptor doorbell_bell;
};

class LinkBroker {
 public:
  LinkBroker(Switchboard& switchboard, Generation& generation, const Doorbell& doorbell);

  /// One conveyor at a time. `plan` is the fingerprint that its peers must share.
  void order(ConveyorId conveyor, std::uint64_t plan, const std::vector<LinkOrder>& links,
             Time now);
  /// Whether all that was ordered is there.
  bool is_ready() const;
  /// All of it, once it is.
  std::optional<std::map<LinkId, LinkParts>> collect(Time now);
  /// The peers whose links can't be finished until they make the conveyor too.
  std::vector<Rank> awaited_peers() const;

  void welcome(Rank rank, const Hello& hello, std::unique_ptr<Channel> channel, Time now);
  void step(Time now);
  /// For the agent: of calls that go unanswered, and of dead links.
  std::vector<FromProcess> take_messages() { return std::exchange(context_.for_agent, {}); }
  void hear(const QueueState& state, Time now);
  /// Of the links' later connections.
  auto take_gauges() { return std::exchange(context_.gauges, {}); }
  /// The peers to which a link leads through a third host.
  RankSet detoured_peers() const;
  /// The last time at which no link waited for a connection, or for a third that may be paused.
  Time were_links_free_at(Time now) const;

 private:
  using Key = std::pair<ConveyorId, LinkId>;

  struct Visit {
    std::uint64_t plan = 0;
    /// A neighbour is answered only once there is a pool to give it.
    bool is_answered = false;
    /// Until the answer has been sent.
    std::unique_ptr<Channel> channel;
    LinkParts parts;
  };

  struct Offer {
    LinkOrder link;
    std::unique_ptr<KeptConnection> connection;
    Time since;
  };

  /// Returns false if no connection has been kept for it.
  bool begin_offer(const LinkOrder& link, Time now);
  void begin_call(const LinkOrder& link, Time now);
  /// When a call is to be made beside it.
  Time call_due(const Offer& offer, Time now) const;
  AgentId host_of(Rank rank) const { return generation_.roster.members.agent_of(rank); }
  void accept_offers();
  void keep_connection(Rank peer, const Hello& hello, os::Socket socket, Time now);
  /// Of the links that a halt has kept from being made.
  void keep_unused_connections(Time now);
  Hello hello_for(LinkId id) const { return hello_for({*conveyor_, id}, plan_); }
  Hello hello_for(const Key& key, std::uint64_t plan) const;
  std::vector<int> descriptors_for(const LinkOrder& link) const;
  FrameSequences sequences_for(LinkId id) const;
  void keep(LinkId id, LinkParts& parts, Time now);
  /// Whether the application has been given that conveyor's links.
  bool is_made(ConveyorId conveyor) const { return conveyor < conveyors_made_; }
  void welcome_again(const Key& key, const Hello& hello, std::unique_ptr<Channel> channel,
                     Time now);
  bool is_too_slow(LinkId id, const Hello& hello, const os::Socket& socket);
  void answer_and_hang_up(std::unique_ptr<Channel> channel, const Message& answer, Time now);
  /// These three return whether they have ended.
  bool continue_offer(Offer& offer, Time now);
  bool continue_call(LinkId id, LinkCall& call, Time now);
  bool continue_visit(ConveyorId conveyor, LinkId id, Visit& visit, Time now);
  void continue_keeping(Time now);

  Switchboard& switchboard_;
  Generation& generation_;
  LinkKeeper::Context context_;

  std::optional<ConveyorId> conveyor_;
  ConveyorId conveyors_made_ = 0;
  std::uint64_t plan_ = 0;
  std::vector<LinkOrder> ordered_;
  std::map<LinkId, Offer> offers_;
  std::map<LinkId, LinkCall> calls_;
  std::map<Key, Visit> visits_;
  std::map<LinkId, LinkParts> finished_;
  /// Of the detours among those that this process has dialled.
  std::map<LinkId, const AgentAddress*> thirds_;
  /// How many in a row have been put off for their round trip.
  std::map<LinkId, int> slow_calls_;
  std::map<Key, LinkKeeper> keepers_;
  std::map<ConveyorId, DoneQuery> done_queries_;
};

}  // namespace relay
