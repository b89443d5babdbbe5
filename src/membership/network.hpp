// All that an agent's core needs of the network. Real sockets are in agent/, and the simulator has
// fake ones.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "link/wire.hpp"
#include "membership/roster.hpp"
#include "os/clock.hpp"

namespace relay {

/// An authenticated stream of messages. Destroying it resets it: only an exit closes it in order.
class Connection {
 public:
  enum class State {
    connecting,
    greeting,  ///< Some kernel has answered. A paused peer leaves it here, and so may a stranger.
    open,
    finished,  ///< Closed in good order by the other end.
    failed,    ///< Refused, denied, reset or damaged.
  };

  virtual ~Connection() = default;

  /// As of the last receive().
  virtual State state() const = 0;
  /// Makes what progress it can. All that has arrived is returned before it finishes or fails.
  virtual std::optional<wire::Bytes> receive() = 0;
  /// Queues a message, which leaves once the connection is open.
  virtual void send(std::span<const std::byte> message) = 0;
  /// Whether this host's kernel has taken all that was sent.
  virtual bool is_flushed() const = 0;
  /// How many of the last messages the peer's kernel is not known to have.
  virtual std::size_t count_unacknowledged() = 0;
  /// Whether that kernel takes no more, and has answered the last try all the same.
  virtual bool has_no_room() { return false; }
  /// Of a call that is greeting: whether the peer's kernel has acknowledged all its bytes. If it
  /// has sent none yet, this sends some.
  virtual bool carries_data() { return true; }
  /// Whether the kernels sign each packet, with a key that is made for the agent that was called.
  /// No stranger can then answer the call, acknowledge anything new, close it or reset it.
  virtual bool is_signed() const { return false; }

  /// Has the kernel probe the peer after each such time in which nothing arrived. Zero stops that.
  virtual void keep_alive(std::chrono::seconds interval) = 0;
  /// When the peer's kernel last answered. Nothing if data came last, since that does not show
  /// that the path works in both directions.
  virtual std::optional<Time> last_answer(Time now) const = 0;
  /// When data last came, whether or not it has been received.
  virtual Time last_data(Time now) const = 0;
};

class Network {
 public:
  struct Call {
    std::unique_ptr<Connection> connection;
    wire::Bytes first_message;
  };

  virtual ~Network() = default;

  /// Null if it can't even be tried.
  virtual std::unique_ptr<Connection> dial(const AgentAddress& agent) = 0;
  /// The same for a signed call. If that can't get through, or nobody listens, nothing answers.
  virtual std::unique_ptr<Connection> dial_signed(const AgentAddress& /*agent*/) { return nullptr; }
  /// Those that have been authenticated since the last time.
  virtual std::vector<Call> accept(Time now) = 0;
};

}  // namespace relay
