// As much of a kernel's TCP as the failure detector can tell: calls, acknowledgements, back-off,
// windows, keepalive, resets and closes. All of it goes on while the socket's owner is paused.
//
// A packet's fate is settled as it leaves, so only those that are lost cost an event. Keepalive
// probes are worked out afterwards, when the owner next looks.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "body.hpp"
#include "channel/wire.hpp"

namespace relay::sim {

class Socket;

struct Listener {
  /// Null for a stranger, which never reads, writes or hangs up.
  Thread* owner = nullptr;
  /// The calls that its kernel has taken.
  std::vector<std::shared_ptr<Socket>> backlog;
  /// What its packets are signed with. Zero if they are not.
  std::uint64_t key = 0;
};

struct Endpoint {
  int host = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

using Listeners = std::map<Endpoint, Listener>;

/// One end of a connection. If it is destroyed without a reset or a close, it has vanished with its
/// kernel, and the peer finds out only by sending to it.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  enum class State { connecting, established, finished, failed };

  Socket(Stage& stage, Thread* owner, int host, int peer_host)
      : stage_(stage), owner_(owner), host_(host), peer_host_(peer_host), caller_host_(host) {}
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() { detach(); }

  /// Before connect(). The kernel then drops what is not signed so, a firewall's resets included.
  void sign(std::uint64_t key) { key_ = key; }
  bool is_signed() const { return key_ != 0; }
  void connect(Listeners& listeners, std::uint16_t port);
  /// It ends only once all that has arrived is read. Asks for the owner to be woken at the next
  /// news.
  State poll();
  std::optional<wire::Bytes> read();
  void write(wire::Bytes message);
  void reset();
  /// As at an exit. The kernel goes on with what it has yet to send.
  void close();

  /// Otherwise a real socket would have left some of it with the writer.
  bool has_taken_all() const;
  std::size_t count_unacknowledged();
  /// A closed window is never probed again, as if the kernel had backed off for long.
  bool has_no_room() const { return !unsent_.empty() && !is_retrying_; }
  void keep_alive(Duration interval);
  void probe_now();
  std::optional<Time> last_answer();
  Time last_data() const { return data_at_; }

 private:
  struct Segment {
    Time arrival;
    wire::Bytes bytes;
  };

  bool has_arrivals() const { return !inbox_.empty() && inbox_.front().arrival <= stage_.now(); }
  /// Of a packet and its answer. `has_arrived` says whether the packet itself got there.
  Fate exchange(Time time, bool is_call, bool& has_arrived);
  void transmit();
  void deliver();
  void retry(Duration first_wait, std::function<void(Socket&)> again);
  void catch_up_on_probes();
  void probe(Time time);
  void schedule_probe(Time after);
  void fail_at(Time time);
  void wake_by(Time time) const;
  void detach();

  Stage& stage_;
  Thread* owner_;
  Time established_at_ = never;
  Time finished_at_ = never;
  Time failed_at_ = never;
  Time next_probe_at_ = never;
  std::vector<Segment> inbox_;

  int host_;
  int peer_host_;
  int caller_host_;
  std::uint64_t key_ = 0;
  Socket* peer_ = nullptr;
  Time peer_gone_at_ = never;

  std::vector<wire::Bytes> unsent_;
  Time acknowledged_at_{};
  /// For each message that has been delivered, until its owner has seen it acknowledged.
  std::vector<Time> acknowledgements_;
  bool is_closing_ = false;
  bool is_retrying_ = false;
  int retries_ = 0;
  int losses_in_a_row_ = 0;

  Duration keepalive_{};
  Time data_at_{};
  Time answer_at_{};
  /// When the peer's kernel last sent an answer to a probe.
  Time probe_answered_at_{};
};

}  // namespace relay::sim
