// All that an agent's core needs of the network. Real sockets are in agent/, and the simulator has
// fake ones.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "channel/wire.hpp"
#include "os/clock.hpp"
#include "roster/roster.hpp"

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
  /// From now on that flag is set, between steps, whenever receive() may have something to do.
  /// False if it can't be, and receive() has to be called at every step.
  virtual bool report_to(bool& /*is_stirred*/) { return false; }
  /// Queues a message, which leaves once the connection is open.
  virtual void send(std::span<const std::byte> message) = 0;
  /// From now on it sends no larger packets than it took to open it.
  virtual void use_small_packets() {}
  /// Whether this host's kernel has taken all that was sent.
  virtual bool is_flushed() const = 0;
  /// How many of the last messages the peer's kernel is not known to have.
  virtual std::size_t count_unacknowledged() = 0;
  /// Whether that kernel takes no more, and has answered the last try all the same.
  virtual bool has_no_room() { return false; }
  /// Of a call that is greeting: whether the peer's kernel has acknowledged all its bytes. If it
  /// has sent none yet, this sends some.
  virtual bool carries_data() { return true; }
  /// Of the same: whether a program has sent its challenge, and so was running then.
  virtual bool is_challenged() const { return false; }
  /// Whether the kernels sign each packet, with a key that is made for the agent that was called.
  /// No stranger can then answer the call, acknowledge anything new, close it or reset it.
  virtual bool is_signed() const { return false; }

  /// Whether the kernel's back-off lasts until something is acknowledged at the first try.
  virtual bool keeps_back_off() const { return false; }
  /// Has the kernel send again at least that often, if it can: Linux can from 6.15.
  virtual void limit_back_off(Duration /*interval*/) {}
  /// Has the kernel probe the peer after each such time in which nothing arrived. Zero stops that.
  virtual void keep_alive(std::chrono::seconds interval) = 0;
  /// Has the kernel probe at once, if nothing has arrived for the interval that it was given.
  virtual void probe_now() {}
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
