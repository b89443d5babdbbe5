// The seam between a link to another node and the control thread, which gets the link its next
// connection. It is called by the application's thread, and no call blocks.
#pragma once

#include <optional>

#include "channel/frame.hpp"
#include "os/socket.hpp"

namespace relay {

/// Authenticated from end to end. Nothing has been read from it since the handshake.
struct NewConnection {
  /// It has no options set, and is in no poller.
  os::Socket socket;
  /// With keys that nothing has used yet.
  FrameSequences sequences;
  /// It leads through a third host, so its acknowledgements prove only that host alive.
  bool is_detour = false;
  /// The peer's program never took up the connection before this one, which so could carry nothing.
  bool is_peer_away = false;
};

/// One for each link. Either end may ask, and both come to hold the same connection. Once this is
/// destroyed, the peer's calls are answered with "let go".
class Redialer {
 public:
  Redialer() = default;
  Redialer(const Redialer&) = delete;
  Redialer& operator=(const Redialer&) = delete;
  virtual ~Redialer() = default;

  /// The connection that was last taken has broken or stalled. The control thread calls until a new
  /// one stands, and reports a peer that no route leads to for the timeout. Asking again changes
  /// nothing, and neither does asking while a new connection waits to be taken.
  virtual void ask() = 0;
  /// The old connection has moved again. A new one may come all the same, and must then be used.
  virtual void call_off() = 0;
  /// Connections stand, and yet nothing gets on: has the peer reported as a dead link.
  virtual void give_up() = 0;

  /// Whether take() has something, or has_peer_let_go(). It is one atomic load, and the doorbell
  /// rings when it becomes true.
  virtual bool has_news() const = 0;
  /// Always a later connection than the one before, which the peer is giving up. It may come
  /// unasked: the peer may have called, or a detour may have been changed.
  virtual std::optional<NewConnection> take() = 0;
  /// The peer has destroyed this conveyor. That is final.
  virtual bool has_peer_let_go() const = 0;
  /// Detours to the peer take turns, so a link that has nothing to send should do without one.
  virtual bool is_crowded() const { return false; }

  /// The link is done with its connection, which may serve another. It must be in no poller.
  virtual void give_back(os::Socket socket) = 0;
};

}  // namespace relay
