#include "fake_network.hpp"

#include <string>
#include <utility>

namespace relay::sim {
namespace {

constexpr std::uint16_t signed_port_offset = 100;

}  // namespace

class FakeNetwork::FakeConnection final : public Connection {
 public:
  /// `callee` is the agent that was dialled, unless this is the end that accepted.
  FakeConnection(FakeNetwork& network, std::shared_ptr<Socket> socket, AgentId callee = 0)
      : network_(network),
        socket_(std::move(socket)),
        callee_(callee),
        state_(callee == 0 ? State::open : State::connecting) {}
  ~FakeConnection() override { network_.part_with(socket_); }

  State state() const override { return state_; }

  std::optional<wire::Bytes> receive() override {
    const Socket::State below = socket_->poll();
    if (below == Socket::State::connecting) return std::nullopt;
    if (below != Socket::State::established) {
      const bool is_orderly =
          below == Socket::State::finished || network_.stage_.scenario.plant == Plant::forged_close;
      if (state_ < State::finished) {
        state_ = is_orderly && state_ == State::open ? State::finished : State::failed;
      }
      return std::nullopt;
    }
    if (state_ == State::open) return socket_->read();
    if (state_ == State::connecting) {
      state_ = State::greeting;
      write(wire::encode(callee_));
    } else if (socket_->read()) {
      state_ = State::open;
      for (wire::Bytes& message : std::exchange(queued_, {})) write(std::move(message));
      // As Channel does, it reads on, and so finds a hang-up that has come behind the welcome.
      return receive();
    }
    return std::nullopt;
  }

  void send(std::span<const std::byte> message) override {
    if (std::exchange(has_introduced_itself_, true)) network_.tap_(message);
    if (state_ < State::open) {
      queued_.emplace_back(message.begin(), message.end());
    } else {
      write({message.begin(), message.end()});
    }
  }

  bool is_flushed() const override { return queued_.empty() && socket_->has_taken_all(); }
  std::size_t count_unacknowledged() override {
    return queued_.size() + network_.held_back_.size() + socket_->count_unacknowledged();
  }
  bool has_no_room() override { return socket_->has_no_room(); }
  bool carries_data() override { return socket_->count_unacknowledged() == 0; }
  bool is_signed() const override { return socket_->is_signed(); }
  void keep_alive(std::chrono::seconds interval) override { socket_->keep_alive(interval); }
  void probe_now() override { socket_->probe_now(); }
  std::optional<Time> last_answer(Time /*now*/) const override { return socket_->last_answer(); }
  Time last_data(Time now) const override { return std::min(now, socket_->last_data()); }

 private:
  void write(wire::Bytes message) {
    if (network_.self_.thread.is_running()) return socket_->write(std::move(message));
    network_.held_back_.emplace_back(
        [socket = socket_, message = std::move(message)] { socket->write(message); });
  }

  FakeNetwork& network_;
  std::shared_ptr<Socket> socket_;
  AgentId callee_;
  State state_;
  bool has_introduced_itself_ = false;
  std::vector<wire::Bytes> queued_;
};

FakeNetwork::FakeNetwork(Stage& stage, Listeners& listeners, AgentBody& self, std::uint16_t port,
                         Tap tap)
    : stage_(stage),
      listeners_(listeners),
      self_(self),
      endpoints_{{self.host, port}},
      tap_(std::move(tap)) {
  listeners_[endpoints_.front()] = {&self.thread};
  if (!stage.scenario.can_sign(self.host)) return;
  endpoints_.push_back({self.host, static_cast<std::uint16_t>(port + signed_port_offset)});
  listeners_[endpoints_.back()] = {.owner = &self.thread, .key = id_of(self)};
}

AgentAddress FakeNetwork::address() const {
  return {id_of(self_), std::to_string(self_.host), endpoints_.front().port,
          endpoints_.size() > 1 ? endpoints_.back().port : std::uint16_t{0}};
}

std::unique_ptr<Connection> FakeNetwork::dial(const AgentAddress& agent) {
  if (agent.ip.empty() || !self_.is_alive()) return nullptr;
  auto socket = std::make_shared<Socket>(stage_, &self_.thread, self_.host, std::stoi(agent.ip));
  socket->connect(listeners_, agent.port);
  return std::make_unique<FakeConnection>(*this, std::move(socket), agent.id);
}

std::unique_ptr<Connection> FakeNetwork::dial_signed(const AgentAddress& agent) {
  if (!stage_.scenario.can_sign(self_.host) || !self_.is_alive()) return nullptr;
  auto socket = std::make_shared<Socket>(stage_, &self_.thread, self_.host, std::stoi(agent.ip));
  socket->sign(agent.id);
  socket->connect(listeners_, agent.signed_port);
  return std::make_unique<FakeConnection>(*this, std::move(socket), agent.id);
}

std::vector<Network::Call> FakeNetwork::accept(Time now) {
  for (const Endpoint& endpoint : endpoints_) {
    for (auto& socket : std::exchange(listeners_.at(endpoint).backlog, {}))
      callers_.push_back({std::move(socket), now});
  }
  std::vector<Call> calls;
  std::vector<Caller> waiting;
  for (Caller& caller : callers_) {
    if (!greet(caller, calls)) waiting.push_back(std::move(caller));
  }
  callers_ = std::move(waiting);
  return calls;
}

bool FakeNetwork::greet(Caller& caller, std::vector<Call>& calls) {
  Socket& socket = *caller.socket;
  bool is_a_wrong_number = false;
  const bool is_overdue = stage_.now() >= caller.taken_at + timeout;
  // As in Reception, one whose time has run out during a pause is turned away with no welcome.
  if (auto message = is_overdue && !caller.is_welcome ? std::nullopt : socket.read()) {
    if (std::exchange(caller.is_welcome, true)) {
      calls.push_back(
          {std::make_unique<FakeConnection>(*this, caller.socket), std::move(*message)});
      return true;
    }
    is_a_wrong_number = wire::decode<AgentId>(*message) != id_of(self_);
    if (!is_a_wrong_number) socket.write({});
  }
  // A caller that has not proved itself within the timeout is turned away.
  if (!is_a_wrong_number && socket.poll() <= Socket::State::established && !is_overdue)
    return false;
  socket.reset();
  return true;
}

void FakeNetwork::resume() {
  for (const auto& action : std::exchange(held_back_, {})) action();
  for (const auto& socket : std::exchange(lingering_, {})) socket->reset();
}

void FakeNetwork::shut(Parting parting) {
  parting_ = parting;
  held_back_.clear();
  for (const auto& socket : std::exchange(lingering_, {})) part_with(socket);
  for (const Caller& caller : std::exchange(callers_, {})) part_with(caller.socket);
  for (const Endpoint& endpoint : endpoints_) {
    for (const auto& socket : listeners_.at(endpoint).backlog) part_with(socket);
    listeners_.erase(endpoint);
  }
}

void FakeNetwork::part_with(const std::shared_ptr<Socket>& socket) {
  if (!parting_ && !self_.thread.is_running()) {
    lingering_.push_back(socket);
  } else if (parting_ == Parting::close) {
    socket->close();
  } else if (parting_ != Parting::vanish) {
    socket->reset();
  }
}

}  // namespace relay::sim
