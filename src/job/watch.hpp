// Tells whether a remote process's host still answers. A process's own silence proves nothing,
// since it may be paused, so this listens only to its kernel: keepalive on a connection that is
// never written to and, when that is late, bare attempts to connect.
#pragma once

#include <optional>

#include "job/bare_call.hpp"
#include "job/line.hpp"

namespace relay {

class Watch {
 public:
  enum class Pace {
    /// Notices silence within about a second.
    eager,
    /// Sends fewer probes, and still knows by the timeout.
    lazy,
    /// Eager, and started because other hosts have already been silent for a while.
    scouting,
  };

  /// A silence shorter than `hesitation` sets nothing off. A scout has waited that long already.
  Watch(Switchboard& switchboard, const os::Address& address, const Hello& hello, Pace pace,
        Time now, Duration hesitation = {});

  Line& line() { return line_; }
  const Line& line() const { return line_; }

  /// Call at every step.
  void look(Time now);
  /// The kernel has taken a bare call that was made then. That is an answer, unless the port is
  /// known to be another's.
  void note_call_taken(Time made_at);

  /// When the kernel last answered, as of the last look.
  std::optional<Time> last_answer() const { return last_answer_; }
  /// Keepalive is late, and so is the answer to a probe.
  bool is_silent() const { return looks_in_silence_ >= 2; }
  /// Keepalive is late, and it is too soon for a probe.
  bool is_hesitating() const { return is_hesitating_; }
  bool has_timed_out() const { return has_timed_out_; }
  /// A scout has borrowed much of the silence from the host that set it off, which may yet answer.
  bool is_timeout_presumed(Time now) const { return !last_answer_ && now < presumed_until_; }

 private:
  void collect_answers(Time now);
  void follow_probe(Time now);
  void send_probe(Time now);

  Switchboard& switchboard_;
  os::Address address_;
  std::chrono::seconds keepalive_;
  Duration hesitation_;
  Line line_;

  std::optional<Time> last_answer_;
  /// What counts in place of last_answer_ until there is one.
  Time start_;
  Time presumed_until_{};
  Time next_look_;
  bool is_hesitating_ = false;
  int looks_in_silence_ = 0;
  bool has_timed_out_ = false;

  std::optional<BareCall> probe_;
  Time probed_at_{};
};

}  // namespace relay
