// An outgoing connection that keeps dialling until it is accepted, and again whenever it breaks. On
// the way it gathers what the peer's kernel reveals about the peer.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "job/messages.hpp"
#include "job/switchboard.hpp"
#include "membership/witness.hpp"

namespace relay {

class Line {
 public:
  struct Extras {
    /// Sent with every Hello. They must outlive the line.
    std::vector<int> descriptors;
    std::optional<std::chrono::seconds> keepalive;
  };

  Line(Switchboard& switchboard, const os::Address& address, const Hello& hello, Extras extras);
  Line(Line&&) = default;
  /// Disowns the connection, even if bytes are on their way.
  ~Line();

  /// Call at every step until it returns nothing. Each Accepted starts a new conversation.
  std::optional<Message> receive(Time now);

  /// Null unless the line is up.
  Channel* channel() { return is_accepted_ ? channel_.get() : nullptr; }
  /// Ends the line's use.
  std::unique_ptr<Channel> release() { return std::move(channel_); }
  void recheck();
  /// The host has answered a later call than the line's, whose packets must have been lost. The
  /// kernel would wait for seconds before it tried again.
  void redial_if_older(Time answered_call, Time now);

  int attempts() const { return attempts_; }
  bool was_ever_accepted() const { return was_ever_accepted_; }
  /// The last attempt found no such process at the address.
  bool is_refused() const { return is_refused_; }
  /// The same, and by whom. A newcomer's word stands whatever becomes of later attempts.
  std::optional<Refusal> refusal() const;
  /// As it may be on a host that has restarted. The kernel's answers then say nothing of the peer.
  bool is_port_taken() const { return usurpers_refusal_.has_value(); }
  /// The peer's kernel has closed the line in good order, and it has not been up since. It does
  /// that when a process exits, and firewalls that forge resets and refusals do not.
  bool saw_orderly_close() const { return saw_orderly_close_; }
  /// When the peer's kernel last showed that the connection stands.
  std::optional<Time> last_answer(Time now) const;
  /// It has answered since then, and has all that was sent: so the path works in both directions.
  bool has_heard_since(Time since, Time now) const;

 private:
  bool is_connecting() const;
  Time attempt_deadline() const;
  void dial(Time now);
  void follow_patient_attempt();
  bool has_handshake_died(Time now);
  std::optional<Message> read(Time now);
  void drop(Time now);

  Switchboard& switchboard_;
  os::Address address_;
  Hello hello_;
  Extras extras_;

  std::unique_ptr<Channel> channel_;
  /// An earlier one that is still unanswered. On a slow path, fresh attempts would all end too
  /// soon.
  std::unique_ptr<Channel> patient_attempt_;
  Time patient_until_{};
  int attempts_ = 0;
  Time dialled_at_{};
  Time next_dial_{};
  /// Of a handshake that is late.
  Time next_examination_ = never;
  Duration back_off_{};
  bool is_accepted_ = false;
  bool was_ever_accepted_ = false;
  bool is_refused_ = false;
  /// From whoever has taken the port.
  std::optional<Refusal> usurpers_refusal_;
  bool saw_orderly_close_ = false;
};

}  // namespace relay
