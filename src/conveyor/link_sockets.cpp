#include "conveyor/link_sockets.hpp"

#include <algorithm>
#include <utility>

#include "link/tcp_stream.hpp"
#include "roster/crowd.hpp"

namespace relay {
namespace {

class TcpSource final : public StreamSource {
 public:
  TcpSource(std::unique_ptr<Redialer> redialer, LinkSockets sockets)
      : redialer_(std::move(redialer)), sockets_(std::move(sockets)) {}

  void ask() override { redialer_->ask(); }
  void call_off() override { redialer_->call_off(); }
  void give_up() override { redialer_->give_up(); }
  bool has_news() const override { return redialer_->has_news(); }
  bool has_peer_let_go() const override {
    return redialer_->has_news() && redialer_->has_peer_let_go();
  }
  bool is_crowded() const override { return redialer_->is_crowded(); }
  std::optional<Connection> take() override {
    auto connection = redialer_->has_news() ? redialer_->take() : std::nullopt;
    if (!connection) return std::nullopt;
    Connection taken{.sequences = connection->sequences,
                     .is_detour = connection->is_detour,
                     .is_peer_away = connection->is_peer_away};
    taken.stream = sockets_.make_stream(std::move(connection->socket));
    return taken;
  }
  void give_back(std::unique_ptr<Stream> stream) override {
    // A link with this source has no other kind.
    std::unique_ptr<TcpStream> tcp{static_cast<TcpStream*>(stream.release())};
    os::Socket socket = TcpStream::dismantle(std::move(tcp));
    redialer_->give_back(std::move(socket));
  }

 private:
  std::unique_ptr<Redialer> redialer_;
  LinkSockets sockets_;
};

std::chrono::seconds in_seconds(Duration time) {
  return std::chrono::ceil<std::chrono::seconds>(time);
}

Keepalive keepalive_of(const LinkSockets& sockets) {
  // The two ends must not probe in step: Linux drops a probe that an acknowledgement has overtaken.
  const std::chrono::seconds offset{sockets.is_higher ? 1 : 0};
  // Unanswered probes count towards tcp_retries2 once data can't leave, so a cut must hold few.
  return {.idle = 2s + offset,
          .retry = in_seconds(sockets.timeout / 4) + offset,
          .may_stretch = !sockets.is_in_tree};
}

}  // namespace

void LinkSockets::prepare(os::Socket& socket) const {
  // Nothing may follow the end of a burst to show that a packet was lost.
  if (!may_fill_a_link(other_hosts)) socket.retry_steadily();
  // While both programs compute, only the kernel mends a link after a cut. Should this make it give
  // up on a peer that has no room, the link gets another connection.
  constexpr Duration longest_back_off = 5s;
  socket.limit_back_off(longest_back_off);
  // An end that only waits would never find out that the other end has been reset.
  const Keepalive keepalive = keepalive_of(*this);
  socket.keep_alive(keepalive.idle, keepalive.retry);
  // A parent in the tree may close with `done` still on its way. No other end has anything left to
  // say, and its reset frees the ports at once, which an orderly close would hold for a minute.
  if (!carries_done) socket.reset_on_close();
  // Relay decides when silence has lasted too long. But nobody is left to end a connection that has
  // been closed, so that one gets a limit. Its child can still call, and be told `done`.
  socket.retry_for(carries_done ? Duration{10min} : Duration::max());
}

std::unique_ptr<Stream> LinkSockets::make_stream(os::Socket socket) const {
  prepare(socket);
  // Credit must not wait behind a long queue of this end's items. A short one has to be refilled
  // often, which on a shared core would cost a wake-up each time.
  constexpr std::size_t most_unsent_bytes = 16 << 10;
  if (!moves_in_batches) socket.limit_unsent(most_unsent_bytes);
  // While this process is paused its kernel must take all that was granted, or it might drop
  // packets that it had invited.
  constexpr std::size_t overhead_of_small_packets = 4;
  socket.widen_receive_buffer(credit_bytes * overhead_of_small_packets);
  return std::make_unique<TcpStream>(std::move(socket), poller, splicer, keepalive_of(*this),
                                     group);
}

std::unique_ptr<StreamSource> LinkSockets::make_source(std::unique_ptr<Redialer> redialer) const {
  return redialer ? std::make_unique<TcpSource>(std::move(redialer), *this) : nullptr;
}

}  // namespace relay
