// Makes the connections for conveyors' links. Of two peers the lower rank dials, and the other
// keeps the connection until its own application gets round to making that conveyor.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "job/dialer.hpp"
#include "job/generation.hpp"
#include "link/doorbell.hpp"
#include "link/link.hpp"
#include "link/redialer.hpp"

namespace relay {

struct LinkOrder {
  LinkId id;
  /// For a peer on this node: the memory that it is to write into.
  std::shared_ptr<const os::Descriptor> pool;
};

/// What a link is built from: a connection and what gets it the next, or else the other three.
struct LinkParts {
  std::unique_ptr<Channel> connection;
  std::unique_ptr<Redialer> redialer;
  /// Of that first connection. See NewConnection.
  bool is_detour = false;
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
  /// All that was ordered, once it is there.
  std::optional<std::map<LinkId, LinkParts>> collect();
  /// The peers whose links can't be finished until they make the conveyor too.
  std::vector<Rank> awaited_peers() const;

  void welcome(Rank rank, const Hello& request, std::unique_ptr<Channel> channel);
  void step(Time now);
  /// Peers that could not be called for the timeout. Each is given once.
  std::vector<Rank> take_dead_links() { return std::exchange(dead_links_, {}); }
  /// Peers that may soon be among those. Each is given again and again.
  std::vector<Rank> take_unanswered_calls() { return std::exchange(unanswered_calls_, {}); }
  /// Peers whose agents are to be asked why calls go unanswered, and what they say.
  std::vector<Rank> take_queue_queries() { return std::exchange(queue_queries_, {}); }
  void hear(const QueueState& state);

 private:
  /// The clock of a call whose attempts connect, and are then cut off.
  struct Rebuffs {
    /// Since the first, without the current attempt.
    Duration past{};
    /// For how long the current attempt has stood.
    Duration standing{};
    /// A paused peer holds an attempt for any time, so each counts for no longer than the one
    /// before it stood.
    Duration allowance = 1s;
    Duration since_query{};
    bool has_begun = false;

    Duration total() const { return past + std::min(standing, allowance); }
  };

  /// The clock of a call whose attempts get no challenge or no verdict, though the peer runs and
  /// has none of them waiting. It moves only when that has been shown of an attempt.
  struct Neglect {
    Duration shown{};
    int attempts = 0;
    /// Since it was last shown, or else since an attempt began to wait.
    Duration pending{};
    /// The part of that in which the peer's agent was answering.
    Duration countable{};
    Duration since_query{};
    /// The furthest that an attempt had got, of those of which it has been shown.
    std::optional<Dialer::Awaited> shown_of;
    std::optional<Dialer::Awaited> awaited;
    /// What the peer's agent first said while that was awaited, and what it said last.
    std::optional<std::uint64_t> first_count;
    std::uint64_t last_count = 0;
    /// The count has stood still for some of the pending time.
    bool may_have_paused = false;
    /// It has been shown of an attempt that was made after the timeout.
    bool is_final = false;
  };

  struct Call {
    Dialer dialer;
    Time last_look;
    /// For how long this process has been running and has seen no connection stand.
    Duration unanswered{};
    /// How much of that is known not to be the work of a full queue.
    Duration unexplained{};
    Rebuffs rebuffs{};
    Neglect neglect{};
    /// For how long the current attempt has waited for its challenge.
    Duration held{};
    bool awaits_queue_state = false;
    bool is_reported = false;
    bool has_met_a_full_queue = false;
    Time next_mention{};

    /// Whether it looks like a dead link so far.
    bool is_overdue() const;
  };

  struct Visit {
    std::uint64_t plan = 0;
    /// A neighbour is answered only once there is a pool to give it.
    bool is_answered = false;
    /// Until the answer has been sent.
    std::unique_ptr<Channel> channel;
    LinkParts parts;
  };

  /// As between agents, a short one must leave time for a second try.
  Duration timeout() const { return std::max<Duration>(switchboard_.timeouts.timeout, 2s); }
  std::vector<int> descriptors_for(const LinkOrder& link) const;
  /// Both return whether the link is now among the finished.
  bool continue_call(LinkId id, Call& call, Time now);
  bool continue_visit(ConveyorId conveyor, LinkId id, Visit& visit, Time now);
  void count_silence(Rank peer, Call& call, Duration waited);
  void count_rebuffs(Rank peer, Call& call, Duration waited);
  void count_neglect(Rank peer, Call& call, Duration waited, Time now);
  bool has_lasted(const Neglect& neglect) const;

  Switchboard& switchboard_;
  Generation& generation_;
  const Doorbell& doorbell_;

  std::optional<ConveyorId> conveyor_;
  std::uint64_t plan_ = 0;
  std::vector<LinkOrder> ordered_;
  std::map<LinkId, Call> calls_;
  std::map<std::pair<ConveyorId, LinkId>, Visit> visits_;
  std::map<LinkId, LinkParts> finished_;
  /// How many in a row have been put off for their round trip.
  std::map<LinkId, int> slow_calls_;
  std::vector<Rank> dead_links_;
  std::vector<Rank> unanswered_calls_;
  std::vector<Rank> queue_queries_;
};

}  // namespace relay
