// One try to reach another process, by one route, up to its answer to the first message.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "job/messages.hpp"
#include "job/switchboard.hpp"

namespace relay {

class Attempt {
 public:
  enum class Stage {
    connecting,  ///< To the peer, or through the third.
    greeting,    ///< The peer's kernel has taken it. A paused peer leaves it here.
    testing,     ///< The peer has shaken hands, and has yet to send a full packet back.
    open,
    introduced,  ///< The first message has been sent.
    // The rest are final.
    answered,
    unreachable,  ///< Of a local peer, this means that its queue is full.
    refused,
    crowded_out,  ///< The third has no room for it yet.
    put_off,      ///< The peer has asked to be called again.
    cut_off,      ///< Without a word from the peer.
  };

  /// Directly if `third` is null. Throws os::Exhausted without descriptors. With `tests_route`, a
  /// route that loses only large packets fails the attempt, and not the link that it is for.
  Attempt(Switchboard& switchboard, const os::Address& address, std::uint64_t incarnation,
          const AgentAddress* third, Thirds::Ticket ticket, bool tests_route, Time now);
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt();

  void step(Time now);
  /// Once it is open.
  void introduce(const Message& message, std::vector<int> descriptors, Time now);

  Stage stage() const { return stage_; }
  bool has_ended() const { return stage_ > Stage::introduced; }
  /// Of a detour: whether it will get further or end by itself.
  bool has_time_limit() const { return stage_ == Stage::connecting || stage_ == Stage::testing; }
  /// It was cut off while it waited for the peer, which may only be paused.
  bool was_cut_off_waiting() const { return was_cut_off_waiting_; }
  /// Says once that its third has no descriptors left.
  bool take_crowding() { return std::exchange(is_third_full_, false); }
  /// Its third's kernel has taken the call, and the full packet if one was sent.
  bool reaches_its_third() const { return reaches_its_third_; }
  const AgentAddress* third() const { return third_; }
  /// When it began, began its test, or was introduced.
  Time since() const { return since_; }
  /// That Hello, with what it has to say of this route. Only once it is open.
  Hello stamp(Hello hello) const;
  /// How much longer its test has taken than it should.
  Duration test_delay(Time now) const;
  /// Whether all is as it would be with a paused peer, so that another attempt would be no use.
  bool is_held() const;
  /// The peer has run and has not taken this further. It may still come through.
  void distrust() { is_distrusted_ = true; }
  /// While it is held: changes whenever it gets further.
  std::uint64_t progress() const;

  // Once it is answered.
  Message take_answer() { return std::move(answer_); }
  std::unique_ptr<Channel> take_channel();

 private:
  void follow_detour(Time now);
  /// Whether it has taken so long, and got just so far, that its third may be paused.
  bool may_wait_for_its_third(Time now) const;
  void follow_channel(Time now);
  void hear(Message answer);
  /// It goes on to the test, if there is one.
  void follow_handshake(Time now);
  bool has_died(Time now);
  void greet(os::Socket socket);

  Switchboard& switchboard_;
  os::Address address_;
  std::uint64_t incarnation_;
  const AgentAddress* third_;
  Thirds::Ticket ticket_;
  /// It has one of the two.
  std::unique_ptr<DetourCall> detour_;
  std::unique_ptr<Channel> channel_;
  DetourCall::State detour_state_ = DetourCall::State::connecting;
  Message answer_;
  Stage stage_ = Stage::connecting;
  bool must_test_;
  Time since_;
  Time next_examination_;
  bool is_distrusted_ = false;
  /// The kernel at the other end acknowledges nothing, which no pause explains.
  bool is_stuck_ = false;
  bool keeps_alive_ = false;
  bool is_third_full_ = false;
  bool reaches_its_third_ = false;
  bool was_cut_off_waiting_ = false;
};

}  // namespace relay
