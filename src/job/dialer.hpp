// A call to another process, which is made again and again until it is answered: directly, and
// through third hosts once that is slow or fails. The attempts race, and the first whose handshake
// ends carries the message. While the peer's kernel holds one, no more are made.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "job/attempt.hpp"

namespace relay {

class Dialer {
 public:
  enum class Routes { direct_only, direct_first, detour_first };

  struct Request {
    Rank peer = 0;
    std::uint64_t incarnation = 0;
    os::Address address;
    /// Called for each attempt that is to carry it.
    std::function<Message(const Attempt&)> message;
    /// They go with the message, and must outlive the call.
    std::vector<int> descriptors{};
    Routes routes = Routes::direct_first;
    /// A third to leave until last.
    const AgentAddress* failed_third = nullptr;
    /// Items wait for it, so a path that heals must be found soon.
    bool is_urgent = false;
    /// It is one of the calls that all hosts make at once, for a new conveyor.
    bool is_in_a_rush = false;
    /// A lack of descriptors fails the job.
    bool is_essential = false;
    /// See Attempt.
    bool tests_routes = false;
    /// Whether the peer can make up for having acted on a message that is then sent again.
    bool may_repeat = true;
  };

  struct Answer {
    Message message;
    std::unique_ptr<Channel> channel;
    /// Null if it came directly.
    const AgentAddress* third = nullptr;
  };

  Dialer(Switchboard& switchboard, Request request, Time now);

  /// Call at every step, until it returns the answer.
  std::optional<Answer> step(Time now);

  /// Whether the peer's kernel holds an attempt, or has said that its queue is full. A paused peer
  /// leaves it at that.
  bool is_held() const { return was_queue_full_ || held_attempt() != nullptr; }
  /// Only a neighbour's kernel says so.
  bool was_queue_full() const { return was_queue_full_; }
  /// Equal for as long as the same attempt is held, and gets no further.
  std::optional<std::uint64_t> held_progress() const;
  /// Makes fresh attempts beside those that are held. They take over only if they get further.
  void distrust();
  /// Whether a message is on its way, on which the peer may have acted.
  bool has_spoken() const;
  /// Whether some attempt's test has gone unanswered for long.
  bool loses_full_packets() const { return loses_full_packets_; }
  /// Whether the last direct attempt was refused, and none has been held since.
  bool is_refused() const { return is_refused_; }
  /// The same, and no third may still find a way.
  bool is_refused_everywhere() const;
  /// Whether enough thirds have failed, and none is left that was passed over as paused.
  bool has_tried_thirds() const;
  bool awaits_a_paused_third() const;
  /// How an attempt ended that had reached the peer. Each is given once.
  std::optional<Attempt::Stage> take_ending() { return std::exchange(ending_, std::nullopt); }

 private:
  const Attempt* held_attempt() const;
  bool is_held_by(bool is_detour) const;
  bool is_path_bad() const;
  int attempts_by(bool is_detour) const;
  /// Returns whether it is to be dropped.
  bool judge(const Attempt& attempt, Time now);
  void note_failure(const Attempt& attempt);
  void introduce(Attempt& attempt, Time now);
  void dial_directly(Time now);
  void make_room_for_direct(Time now);
  Duration time_to_connect(Time now) const;
  void dial_by_third(Time now);
  const AgentAddress* choose_third();

  Switchboard& switchboard_;
  Request request_;
  Time began_;
  /// Oldest first.
  std::list<Attempt> attempts_;
  std::optional<Attempt::Stage> ending_;
  bool loses_full_packets_ = false;

  Time next_direct_;
  Duration back_off_{};
  int direct_failures_ = 0;
  bool was_queue_full_ = false;
  bool is_refused_ = false;

  Time next_detour_;
  int turn_ = 0;
  bool is_turn_of_the_proven_ = true;
  std::set<const AgentAddress*> failed_thirds_;
  /// They were paused when their turn came, and have not failed since.
  std::set<const AgentAddress*> owed_thirds_;
  bool was_third_refused_ = false;
};

}  // namespace relay
