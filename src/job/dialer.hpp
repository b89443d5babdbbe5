// A call to another process, which is made again and again until it is answered: directly, and
// through third hosts once that is slow or fails. The attempts race, and the first whose handshake
// ends carries the message. While the peer's kernel holds one, no more are made.
//
// An attempt is free if there is a fresh reason to think that it will get through, or if the peer
// is about to be reported. Any other waits for the host's CallBudget. The HostPath chooses the
// thirds.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "job/attempt.hpp"

namespace relay {

class Dialer {
 public:
  enum class Routes {
    direct_only,
    direct_first,
    detour_first,
    back_to_direct,  ///< Directly, beside a detour that works. One call scouts for all such.
  };

  struct Request {
    Rank peer = 0;
    /// The peer's.
    AgentId host = 0;
    std::uint64_t incarnation = 0;
    os::Address address;
    /// Called for each attempt that is to carry it.
    std::function<Message(const Attempt&)> message;
    /// They go with the message, and must outlive the call.
    std::vector<int> descriptors{};
    Routes routes = Routes::direct_first;
    /// A third to leave until last.
    const AgentAddress* failed_third = nullptr;
    /// It stands in for a connection that has failed. So items wait for it, a path that heals must
    /// be found soon, and even its first attempt may be in vain.
    bool is_urgent = false;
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
  void distrust(Time now);
  /// The peer's agent has answered a question that was asked then. See HostPath.
  void note_answer(AgentId third, Time asked_at, Time now);
  Duration usual_delay(Time now) const {
    return request_.address.is_local() ? 0s : path().usual_delay(now);
  }
  /// The peer is about to be reported, so every route is tried once more, whatever that costs.
  void begin_last_try(Time now);
  void end_last_try() { last_try_since_.reset(); }
  /// Whether a message is on its way, on which the peer may have acted.
  bool has_spoken() const;
  /// Whether some attempt's test has gone unanswered for long.
  bool loses_full_packets() const { return loses_full_packets_; }
  /// Whether the last direct attempt was refused, and none has been held since.
  bool is_refused() const { return is_refused_; }
  /// The same, and no third may still find a way.
  bool is_refused_everywhere(Time now) const;
  /// Whether enough thirds have failed in the last try, and none is owed.
  bool has_last_try_failed(Time now) const;
  bool awaits_a_paused_third() const;
  /// How an attempt ended that had reached the peer. Each is given once.
  std::optional<Attempt::Stage> take_ending() { return std::exchange(ending_, std::nullopt); }

 private:
  HostPath& path() const { return switchboard_.path_to(request_.host); }
  bool may_detour() const;
  bool has_tried_thirds(Time since, Time now) const;
  const Attempt* held_attempt() const;
  bool is_held_by(bool is_detour) const;
  bool is_path_bad() const;
  int attempts_by(bool is_detour) const;
  void note_success(const Attempt& attempt, Time now);
  /// Returns whether it is to be dropped.
  bool judge(const Attempt& attempt, Time now);
  void judge_detour(const AgentAddress& third, Attempt::Stage stage, Time now);
  void note_failure(const Attempt& attempt, Time now);
  void introduce(Attempt& attempt, Time now);
  bool can_afford_direct(Time now);
  bool pay(Time waiting_since, Time now);
  void dial_directly(Time now);
  void make_room_for_direct(Time now);
  Duration time_to_connect(Time now) const;
  void dial_by_third(Time now);
  const AgentAddress* choose_third(Time now);
  const AgentAddress* search(Time now);
  bool is_in_use(const AgentAddress& third) const;

  Switchboard& switchboard_;
  Request request_;
  Time began_;
  /// Oldest first.
  std::list<Attempt> attempts_;
  std::optional<Attempt::Stage> ending_;
  bool loses_full_packets_ = false;
  bool has_paid_ = false;
  std::optional<Time> last_try_since_;

  Time next_direct_;
  std::optional<Time> dialled_at_;
  bool is_direct_free_;
  Duration back_off_{};
  int direct_failures_ = 0;
  bool was_queue_full_ = false;
  bool is_refused_ = false;

  Time next_detour_;
  /// It found none to call at its last look.
  bool awaits_a_third_ = false;
  Time searched_at_;
  std::optional<Time> detour_failed_at_;
  /// When it last called through each.
  std::map<const AgentAddress*, Time> tried_thirds_;
  /// A third that is to be called again, and when.
  const AgentAddress* call_back_ = nullptr;
  Time call_back_at_{};
  bool is_call_back_free_ = false;
  bool was_third_refused_ = false;
};

}  // namespace relay
