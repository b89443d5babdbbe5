// A network on which nothing happens but what the test does by hand.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "membership/messages.hpp"
#include "membership/network.hpp"

namespace relay::test {

/// One connection, as the test sees it.
struct Line {
  Connection::State state = Connection::State::connecting;
  std::deque<wire::Bytes> inbox;
  std::vector<wire::Bytes> sent;
  std::size_t acknowledged = 0;
  bool is_flushed = true;
  std::optional<Time> answered_at;
  Time data_at{};
  bool is_hung_up = false;
  bool carries_data = true;
  bool is_challenged = false;
  bool is_signed = false;
  std::chrono::seconds probe_interval{};
  int forced_probes = 0;
  bool keeps_back_off = false;
  int reads = 0;
  /// If so, the test must set `is_stirred` when it changes anything.
  bool can_report = false;
  bool* is_stirred = nullptr;

  void acknowledge() { acknowledged = sent.size(); }

  /// What was sent, of that kind.
  template <typename Body>
  std::vector<Body> all() const {
    std::vector<Body> bodies;
    for (const wire::Bytes& bytes : sent) {
      const auto message = wire::decode<PeerMessage>(bytes);
      if (message && std::holds_alternative<Body>(message->body))
        bodies.push_back(std::get<Body>(message->body));
    }
    return bodies;
  }
};

class ScriptedNetwork : public Network {
 public:
  /// Every call that was made to that agent.
  std::deque<Line>& calls_to(AgentId agent) { return dialled_[agent]; }

  Line& call_from(AgentId agent) {
    Line& line = accepted_.emplace_back(Line{.state = Connection::State::open});
    waiting_.push_back({std::make_unique<End>(line), wire::encode(AgentAddress{agent})});
    return line;
  }

  std::unique_ptr<Connection> dial(const AgentAddress& agent) override {
    return std::make_unique<End>(dialled_[agent.id].emplace_back());
  }
  std::unique_ptr<Connection> dial_signed(const AgentAddress&) override {
    return std::make_unique<End>(signed_calls.emplace_back());
  }
  std::vector<Call> accept(Time) override { return std::exchange(waiting_, {}); }

  std::deque<Line> signed_calls;

 private:
  class End final : public Connection {
   public:
    explicit End(Line& line) : line_(line), state_(line.state) {}
    ~End() override { line_.is_hung_up = true; }

    State state() const override { return state_; }
    std::optional<wire::Bytes> receive() override {
      ++line_.reads;
      if (line_.inbox.empty()) {
        state_ = line_.state;
        return std::nullopt;
      }
      wire::Bytes bytes = std::move(line_.inbox.front());
      line_.inbox.pop_front();
      return bytes;
    }
    bool report_to(bool& is_stirred) override {
      line_.is_stirred = &is_stirred;
      return line_.can_report;
    }
    void send(std::span<const std::byte> message) override {
      line_.sent.emplace_back(message.begin(), message.end());
    }
    bool is_flushed() const override { return line_.is_flushed; }
    std::size_t count_unacknowledged() override { return line_.sent.size() - line_.acknowledged; }
    bool carries_data() override { return line_.carries_data; }
    bool is_challenged() const override { return line_.is_challenged; }
    bool is_signed() const override { return line_.is_signed; }
    bool keeps_back_off() const override { return line_.keeps_back_off; }
    void keep_alive(std::chrono::seconds interval) override { line_.probe_interval = interval; }
    void probe_now() override { ++line_.forced_probes; }
    std::optional<Time> last_answer(Time) const override { return line_.answered_at; }
    Time last_data(Time) const override { return line_.data_at; }

   private:
    Line& line_;
    State state_;
  };

  std::map<AgentId, std::deque<Line>> dialled_;
  std::deque<Line> accepted_;
  std::vector<Call> waiting_;
};

}  // namespace relay::test
