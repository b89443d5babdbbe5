// A call for one link, which is made again and again until it is accepted.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "job/messages.hpp"
#include "job/switchboard.hpp"

namespace relay {

class Dialer {
 public:
  /// How an attempt over TCP ended that had connected.
  enum class Ending {
    put_off,  ///< The peer has asked to be called again, or has the Hello after all.
    cut_off,  ///< Without a word from the peer.
  };

  /// What an attempt over TCP waits for in its handshake, once the peer's kernel has all its bytes.
  enum class Awaited { challenge, verdict };

  /// The descriptors go with every Hello, and must outlive it.
  Dialer(Switchboard& switchboard, const os::Address& address, const Hello& hello,
         std::vector<int> descriptors);

  /// Call at every step, until it returns the connection.
  std::unique_ptr<Channel> step(Time now);
  /// Whether the peer's kernel has taken the current attempt, or has said that its queue is full.
  /// A paused peer leaves it at that.
  bool is_answered() const { return channel_ ? !is_connecting() : was_queue_full_; }
  /// Whether the peer's kernel has taken the current attempt over TCP, and no challenge has come.
  bool is_held() const;
  /// By the latest probe, if there has been one beside the current attempt.
  std::optional<Awaited> awaited() const;
  bool is_past_handshake() const { return channel_ && channel_->state() == Channel::State::open; }
  /// For an attempt that waits: makes a fresh one beside it, since the peer's kernel may have
  /// backed off. That takes over only if it gets further, so a lossy path loses nothing by it.
  void probe(Time now);
  /// Each is given once, after the step in which it came about.
  std::optional<Ending> take_ending() { return std::exchange(ending_, std::nullopt); }

 private:
  bool is_connecting() const { return channel_ && channel_->state() == Channel::State::connecting; }
  Time attempt_deadline() const;
  void dial(Time now);
  void follow_patient_attempt();
  void follow_probe(Time now);
  /// Returns it if it has been accepted.
  std::unique_ptr<Channel> follow_stuck_attempt(Time now);
  bool has_handshake_died(Time now);
  bool is_stuck(Time now);
  void introduce();
  void drop(Time now);

  Switchboard& switchboard_;
  os::Address address_;
  Hello hello_;
  std::vector<int> descriptors_;

  std::unique_ptr<Channel> channel_;
  /// An earlier one that is still unanswered. On a slow path, fresh attempts would all end too
  /// soon.
  std::unique_ptr<Channel> patient_attempt_;
  Time patient_until_{};
  /// One whose Hello is not acknowledged. The peer may have made its link of it all the same, so it
  /// can't be given up. Until it ends, the attempts are trials, which tell a bad path from one bad
  /// connection.
  std::unique_ptr<Channel> stuck_attempt_;
  std::unique_ptr<Channel> probe_;
  /// What the current attempt lacks, from the first probe beside it.
  std::optional<Awaited> probed_for_;
  Time probe_until_{};
  Time dialled_at_{};
  Time next_dial_{};
  /// Of a handshake that is late.
  Time next_examination_ = never;
  Duration back_off_{};
  bool was_queue_full_ = false;
  std::optional<Ending> ending_;
};

}  // namespace relay
