// A stream over UCX. It is cut into messages, which are sent only when the peer's inbox has room.
#pragma once

#include <optional>

#include "link/stream.hpp"
#include "link/ucx/endpoint.hpp"
#include "link/ucx/escort.hpp"
#include "link/ucx/inbox.hpp"
#include "link/ucx/worker.hpp"

namespace relay::ucx {

class UcxStream final : public Stream {
 public:
  UcxStream(Worker& worker, std::unique_ptr<Channel> connection, std::function<void()> on_silence,
            os::Poller& poller, const BufferSizes& sizes);
  ~UcxStream() override;

  std::size_t write(std::span<const std::span<std::byte>> parts) override;
  bool is_readable() const override { return !inbox_.is_empty(); }
  std::size_t read(std::span<const std::span<std::byte>> parts) override;
  std::size_t unread_bytes() override { return inbox_.unread_bytes(); }
  Health examine(Duration patience) override;

  // The rest is for the worker.

  /// Tells the peer where the worker is, which has just started.
  void introduce();
  /// A message has come with this link's token.
  void accept(const Envelope& envelope, std::span<const std::byte> piece);
  /// Connects, sends credit that had to wait, and notices faults.
  void tend();

 private:
  void connect();
  bool can_send();
  void send_message(std::span<const std::byte> piece);
  void pay_credit();
  void note_fault(LinkFault fault);

  Worker& worker_;
  std::uint64_t token_;
  Escort escort_;
  Inbox inbox_;
  MessageCounts counts_;

  std::optional<Introduction> peer_;
  /// Once the peer has introduced itself, and the worker has started.
  std::optional<Endpoint> endpoint_;
  /// There has been something to send, whether or not it could be sent.
  bool is_needed_ = false;
  /// The size of the inbox at each end.
  std::size_t window_bytes_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t read_by_peer_bytes_ = 0;
  /// Of the piece that has been sent, but that write() has yet to count as taken.
  std::size_t piece_bytes_ = 0;
};

}  // namespace relay::ucx
