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
    put_off,  ///< The peer has asked to be called again.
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
  std::optional<Awaited> awaited() const;
  bool is_past_handshake() const { return channel_ && channel_->state() == Channel::State::open; }
  /// For one that waits: makes a fresh attempt, since the peer's kernel may have backed off.
  void try_again(Time now);
  /// Each is given once, after the step in which it came about.
  std::optional<Ending> take_ending() { return std::exchange(ending_, std::nullopt); }

 private:
  bool is_connecting() const { return channel_ && channel_->state() == Channel::State::connecting; }
  Time attempt_deadline() const;
  void dial(Time now);
  void follow_patient_attempt();
  bool has_handshake_died(Time now);
  bool is_greeting_stuck(Time now);
  void drop(Time now);
  void keep_if_needed(Time now);

  Switchboard& switchboard_;
  os::Address address_;
  Hello hello_;
  std::vector<int> descriptors_;

  std::unique_ptr<Channel> channel_;
  /// An earlier one that is still unanswered. On a slow path, fresh attempts would all end too
  /// soon.
  std::unique_ptr<Channel> patient_attempt_;
  Time patient_until_{};
  /// It has connected, and what it lacks is the challenge.
  bool is_patient_attempt_held_ = false;
  Time dialled_at_{};
  Time next_dial_{};
  /// Of a handshake that is late.
  Time next_examination_ = never;
  Duration back_off_{};
  bool was_queue_full_ = false;
  std::optional<Ending> ending_;
};

}  // namespace relay
