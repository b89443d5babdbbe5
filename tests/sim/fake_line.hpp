// Control connections, and the line that keeps dialling one as job/line.hpp does. One line stands
// for both the control and the watch connection to a peer.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "cohort.hpp"
#include "membership/gossip.hpp"
#include "membership/witness.hpp"

namespace relay::sim {

struct Accepted {};
struct Later {};
struct Elsewhere {
  const Cohort* cohort;
};
struct Parting {
  const Cohort* cohort;
  std::shared_ptr<const Farewell> farewell;
};
/// From the peer's kernel.
struct Closed {
  /// So it is if the peer ended with the connection open. Otherwise it was reset.
  bool is_orderly;
};

using Message = std::variant<Accepted, Later, Elsewhere, Parting, Closed,
                             std::shared_ptr<const Gossip>, std::shared_ptr<const Farewell>>;

/// One end of a connection. Destroying it closes the connection, behind what it has sent.
class Socket {
 public:
  /// Two ends, the caller's first.
  static std::pair<Socket, Socket> connect(Stage& stage, Body& caller, Body& callee);
  Socket(Socket&&) = default;
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  void send(Message message);
  /// Sends Accepted without making a step of it. Tethers are so many that they would draw most of
  /// the faults to the start.
  void accept_tether();
  std::optional<Message> receive();
  void reset_on_close() { resets_on_close_ = true; }

  /// Whether gossip flows on it, or only last words.
  bool carries_gossip() const { return connection_->carries_gossip; }
  void carry_gossip();
  /// Whether that version of the gossip has yet to be told on it.
  bool lacks(std::uint64_t version) const { return carries_gossip() && version != version_told_; }
  void tell(std::shared_ptr<const Gossip> gossip, std::uint64_t version);
  /// The peer has shown that it has that version.
  void note_known(std::uint64_t version) { version_told_ = version; }
  bool was_ever_told() const { return version_told_ != 0; }

  void tell_outcome(const Gossip& outcome);
  bool was_told_outcome() const { return outcome_told_at_ != never; }
  bool has_outcome_arrived() const { return last_answer() >= outcome_told_at_; }

  /// When the peer's kernel last acknowledged data or a keepalive probe.
  Time last_answer() const;

 private:
  struct Letter {
    Time departure;
    Time arrival;
    Message message;
  };

  struct Inbox {
    Body* owner;
    std::list<Letter> letters;
  };

  struct Connection {
    Stage& stage;
    std::array<Inbox, 2> inboxes;
    Time made_at;
    bool carries_gossip = false;
  };

  Socket(std::shared_ptr<Connection> connection, int end)
      : connection_(std::move(connection)), end_(end) {}
  Body& self() const { return *connection_->inboxes[end_].owner; }
  Body& peer() const { return *connection_->inboxes[1 - end_].owner; }
  void post(Message message, Time departure);

  std::shared_ptr<Connection> connection_;
  int end_;
  bool resets_on_close_ = false;
  std::uint64_t version_told_ = 0;
  Time last_sent_at_{};
  Time outcome_told_at_ = never;
};

/// A call that a process's kernel has taken, and the process has yet to answer.
struct Call {
  Socket socket;
  const Cohort* cohort;
  Rank from;
  bool is_tether;
};

/// By process.
using Backlogs = std::map<int, std::list<Call>>;

class FakeLine {
 public:
  FakeLine(Stage& stage, Backlogs& backlogs, const Cohort& cohort, Rank self, Rank peer,
           bool is_tether = false);

  /// Call at every step until it returns nothing.
  std::optional<Message> receive();
  void carry_gossip();

  /// Null unless the line is up.
  Socket* socket() { return is_accepted_ ? &*socket_ : nullptr; }
  /// Ends the use of a line that is up.
  Socket release() { return std::move(*socket_); }
  bool carries_gossip() const { return carries_gossip_; }
  bool was_ever_accepted() const { return was_ever_accepted_; }
  bool is_refused() const { return is_refused_; }
  std::optional<Refusal> refusal() const;
  bool is_port_taken() const { return usurpers_refusal_.has_value(); }
  bool saw_orderly_close() const { return saw_orderly_close_; }
  std::optional<Time> last_answer() const;

 private:
  const Cut* firewall_in_the_way() const;
  std::optional<Refusal> ask_for_a_usurper() const;
  void dial();
  void drop();

  Stage& stage_;
  Backlogs& backlogs_;
  const Cohort& cohort_;
  Rank self_;
  Rank peer_;
  bool is_tether_;

  std::optional<Socket> socket_;
  /// A real watch looks every second, and so remembers this.
  std::optional<Time> answer_before_reset_;
  Time next_dial_{};
  Duration back_off_{};
  bool carries_gossip_ = false;
  bool is_accepted_ = false;
  bool was_ever_accepted_ = false;
  bool is_refused_ = false;
  std::optional<Refusal> usurpers_refusal_;
  bool saw_orderly_close_ = false;
};

}  // namespace relay::sim
