#include "agent/socket_network.hpp"

#include "os/log.hpp"
#include "roster/crowd.hpp"

namespace relay {
namespace {

/// The kernel's ages are no more exact than this.
constexpr Duration clock_tick = 20ms;
/// About a timeout.
constexpr int probes_for_a_padding = 10;

class SocketConnection final : public Connection {
 public:
  enum class End { dialler, acceptor };

  SocketConnection(std::unique_ptr<Channel> channel, End end, bool is_signed,
                   const SocketNetwork::Conditions& conditions)
      : channel_(std::move(channel)), end_(end), is_signed_(is_signed), conditions_(conditions) {
    choose_retries();
    // If this agent is paused, it can't call again.
    if (end == End::dialler) channel_->socket().retry_for(Duration::max());
  }

  ~SocketConnection() override {
    channel_->leave_poller();
    if (!conditions_.is_dying) channel_->socket().reset_on_close();
    // A host that was evicted behind a cut is not waited for. The kernel carries the ruling and the
    // farewell on, and must not back off beyond the moment at which that host gives up.
    if (conditions_.is_dying && channel_->state() == Channel::State::open && !is_signed_) {
      channel_->socket().limit_back_off(2s);
      channel_->socket().retry_for(10min);
    }
  }

  State state() const override {
    if (passes_for_deaf()) return State::open;
    switch (channel_->state()) {
      case Channel::State::connecting:
        return State::connecting;
      case Channel::State::greeting:
        return State::greeting;
      case Channel::State::open:
        return State::open;
      case Channel::State::finished:
        return State::finished;
      default:
        return State::failed;
    }
  }

  std::optional<wire::Bytes> receive() override {
    std::optional<wire::Bytes> message = channel_->receive();
    // So that a repeat is known for one even if it comes before the next look.
    if (std::exchange(is_reading_, message.has_value()) && !message) {
      data_packets_ = channel_->socket().data_packets_received();
      looked_at_ = Clock::now() + clock_tick;
    }
    return message;
  }
  bool report_to(bool& is_stirred) override {
    channel_->report_to(is_stirred);
    return true;
  }
  void send(std::span<const std::byte> message) override {
    choose_retries();
    channel_->send(message);
    sent_bytes_ += channel_->wire_bytes_for(message.size());
    message_ends_.push_back(sent_bytes_);
  }
  void use_small_packets() override { channel_->use_small_packets(); }
  bool is_flushed() const override { return channel_->is_flushed(); }
  std::size_t count_unacknowledged() override {
    if (is_flushed() && !message_ends_.empty() && !passes_for_deaf()) {
      const std::size_t waiting = channel_->socket().unacknowledged_bytes();
      std::erase_if(message_ends_, [&](std::uint64_t end) { return end + waiting <= sent_bytes_; });
    }
    return message_ends_.size();
  }
  bool has_no_room() override { return !passes_for_deaf() && channel_->socket().is_peer_full(); }
  bool carries_data() override {
    channel_->speak_first();
    if (!channel_->socket().is_acknowledged()) return padded_at_ != never;
    if (is_signed_) pad_if_due();
    return true;
  }
  bool is_challenged() const override { return channel_->socket().data_packets_received() > 0; }
  bool is_signed() const override { return is_signed_; }
  /// Signed packets have no timestamps, so the answer to a retry gives no round trip.
  bool keeps_back_off() const override { return is_signed_; }
  void limit_back_off(Duration interval) override { channel_->socket().limit_back_off(interval); }
  void keep_alive(std::chrono::seconds interval) override {
    probe_interval_ = interval;
    interval > 0s ? channel_->socket().keep_alive(interval)
                  : channel_->socket().stop_keeping_alive();
  }
  /// Linux sets the timer anew, and counts from the last packet that arrived.
  void probe_now() override { keep_alive(probe_interval_); }

  std::optional<Time> last_answer(Time now) const override {
    const os::PeerSigns signs = channel_->socket().peer_signs();
    // A peer that hears nothing repeats its data, which the kernel takes for an acknowledgement.
    const std::uint32_t packets = channel_->socket().data_packets_received();
    const bool is_data_old = now - signs.since_data < std::exchange(looked_at_, now);
    if (std::exchange(data_packets_, packets) != packets && is_data_old) repeated_at_ = now;
    if (signs.silence >= signs.since_data || now - signs.silence <= repeated_at_ + clock_tick)
      return std::nullopt;
    const bool awaits_padding = padded_at_ != never && state() == State::greeting &&
                                signs.backlog_bytes > 0 && !channel_->socket().is_peer_full();
    return std::min(now - signs.silence, awaits_padding ? padded_at_ : never);
  }
  Time last_data(Time now) const override {
    return std::max(repeated_at_, now - channel_->socket().peer_signs().since_data);
  }

 private:
  /// A short timeout leaves no time for TCP to back off. Otherwise it must among many hosts, whose
  /// retries would fill the link of one that is slow.
  void choose_retries() {
    const bool is_among_few = conditions_.hosts > 0 && !may_fill_a_link(conditions_.hosts - 1);
    if (retries_steadily_ || !(is_among_few || conditions_.timeout < 20s)) return;
    channel_->socket().retry_steadily();
    retries_steadily_ = true;
  }

  /// While its packets can't leave this host, the kernel gives up long before the timeout. That
  /// says nothing of the peer. But if that is paused, it can't take up another plain call, and one
  /// that only rings is believed only beside a connection that stands.
  bool passes_for_deaf() const {
    return end_ == End::dialler && !is_signed_ && channel_->is_abandoned();
  }

  /// The answer to a probe can be recorded and sent again, signed or not. That to a new byte can't.
  /// It follows an answer at once, since in a cut it would stop the probes.
  void pad_if_due() {
    const Time now = Clock::now();
    const Duration interval = probes_for_a_padding * probe_interval_;
    if (next_padding_ == never) next_padding_ = now + interval;
    if (now < next_padding_ ||
        channel_->socket().peer_signs().silence > Duration{probe_interval_} / 2)
      return;
    if (channel_->pad()) padded_at_ = now;
    next_padding_ = now + interval;
  }

  std::unique_ptr<Channel> channel_;
  End end_;
  bool is_signed_;
  const SocketNetwork::Conditions& conditions_;
  bool retries_steadily_ = false;
  bool is_reading_ = false;
  std::chrono::seconds probe_interval_{};
  Time padded_at_ = never;
  Time next_padding_ = never;
  mutable Time looked_at_{};
  mutable Time repeated_at_{};
  mutable std::uint32_t data_packets_ = 0;
  std::uint64_t sent_bytes_ = 0;
  /// Of those that are not known to be acknowledged.
  std::vector<std::uint64_t> message_ends_;
};

}  // namespace

SocketNetwork::SocketNetwork(os::Poller& poller, const Secret& secret, AgentId self,
                             std::optional<os::Socket> listener)
    : poller_(poller), secret_(secret), self_(self) {
  if (!listener) return;
  reception_.emplace(poller, std::move(*listener), secret,
                     Callees{{Purpose::mesh, self}, {Purpose::detour, self}});
  reception_->tolerate_shortage();
}

std::uint16_t SocketNetwork::take_signed_calls(os::Socket listener) {
  if (!listener.sign_packets(packet_key(self_))) return 0;
  // Any call that came before the key is not signed.
  while (listener.accept()) {
  }
  signed_reception_.emplace(poller_, std::move(listener), secret_, Callees{{Purpose::mesh, self_}});
  signed_reception_->tolerate_shortage();
  signed_reception_->allow_padding();
  return signed_reception_->address().port();
}

Secret::Digest SocketNetwork::packet_key(AgentId callee) const {
  return secret_.sign(Secret::Use::packet_key, std::as_bytes(std::span{&callee, 1}));
}

std::unique_ptr<Connection> SocketNetwork::dial(const AgentAddress& agent) {
  return call(agent, /*is_signed=*/false);
}

std::unique_ptr<Connection> SocketNetwork::dial_signed(const AgentAddress& agent) {
  return call(agent, /*is_signed=*/true);
}

std::unique_ptr<Connection> SocketNetwork::call(const AgentAddress& agent, bool is_signed) {
  const auto address = os::Address::parse(agent.ip, is_signed ? agent.signed_port : agent.port);
  if (!address) return nullptr;
  try {
    os::Socket socket = os::Socket::open(*address);
    if (is_signed && !socket.sign_packets(packet_key(agent.id))) return nullptr;
    auto channel =
        Channel::dial(poller_, std::move(socket), *address, secret_, {Purpose::mesh, agent.id});
    // A socket that is given a dead neighbour's port answers its own call, with the right key.
    if (is_signed && channel->socket().own_address().to_string() == address->to_string())
      return nullptr;
    return std::make_unique<SocketConnection>(std::move(channel), SocketConnection::End::dialler,
                                              is_signed, conditions_);
  } catch (const Error& error) {
    if (!std::exchange(has_warned_, true)) os::log(os::LogLevel::warn, error.what());
    return nullptr;
  }
}

std::vector<Network::Call> SocketNetwork::accept(Time now) {
  std::vector<Call> calls;
  for (const bool is_signed : {false, true}) {
    std::optional<Reception>& reception = is_signed ? signed_reception_ : reception_;
    for (Caller& caller : reception ? reception->step(now) : std::vector<Caller>{}) {
      if (caller.channel->callee().purpose == Purpose::rendezvous) {
        joiners_.push_back(std::move(caller));
        continue;
      }
      if (caller.channel->callee().purpose == Purpose::detour) {
        detour_calls_.push_back(std::move(caller));
        continue;
      }
      calls.push_back(
          {std::make_unique<SocketConnection>(
               std::move(caller.channel), SocketConnection::End::acceptor, is_signed, conditions_),
           std::move(caller.introduction)});
    }
  }
  return calls;
}

Time SocketNetwork::deadline() const {
  return std::min(reception_ ? reception_->deadline() : never,
                  signed_reception_ ? signed_reception_->deadline() : never);
}

}  // namespace relay
