// The connections of one link in the gateway's rig, which can fail in every way, and a stand-in for
// the control threads that replace them.
#pragma once

#include "gateway_rig.hpp"

namespace relay::test {

class FragileLine {
 public:
  static constexpr std::size_t nowhere = SIZE_MAX;
  static constexpr Duration time_to_dial = 3 * round_trip;

  /// What one end writes. The places count its bytes.
  struct Direction {
    explicit Direction(const Time& now) : path(now) {}

    Path path;
    std::size_t read_bytes = 0;
    /// The connection is reset as the reader gets there.
    std::size_t reset_at = nowhere;
    std::size_t damaged_at = nowhere;
    /// When its reader learns that the connection has gone.
    Time ends_at = never;
  };

  struct Connection {
    explicit Connection(const Time& now) : from{Direction{now}, Direction{now}} {}

    void silence(bool is_on) { from[0].path.is_cut = from[1].path.is_cut = is_on; }
    /// The other end hears nothing of it, and goes on reading what was on its way.
    void reset_for(int end) {
      from[1 - end].ends_at = {};
      is_half_open = true;
    }
    void reset() { from[0].ends_at = from[1].ends_at = {}; }

    /// By end.
    std::array<Direction, 2> from;
    bool is_half_open = false;
    Time stands_at{};
    /// By end: it had not taken up the connection before.
    std::array<bool, 2> was_away{};
  };

  FragileLine(Rig& rig, Node& near, Node& far)
      : now_(rig.clock()), unused_(now_), ends_{&add_end(near, 0), &add_end(far, 1)} {}

  End& end(int end) { return *ends_[end]; }
  Connection& latest() { return connections_.back(); }
  int connections() const { return static_cast<int>(connections_.size()); }
  /// As when a call crosses another, or a detour is changed.
  void connect_unasked() { dial(); }
  /// What the end has left in the kernel, on the connection that it is using.
  std::size_t unacknowledged_bytes(int end) {
    return sides_[end].has_stream
               ? connections_[sides_[end].taken].from[end].path.unacknowledged_bytes()
               : 0;
  }

  /// Is shown each new connection.
  std::function<void(Connection&)> on_connection = [](Connection&) {};
  bool takes_calls = true;
  bool are_detours = false;
  /// Every call is answered with that.
  bool has_let_go = false;
  /// Each has the kernel probe an idle connection.
  int examinations = 0;
  int asks = 0;
  int calls_off = 0;
  int reports = 0;
  int streams_given_back = 0;

 private:
  struct Side {
    std::size_t taken = 0;
    bool is_asking = false;
    bool has_stream = false;
    bool is_told_to_let_go = false;
    bool has_seen_the_end = false;
  };

  class FragileStream final : public Stream {
   public:
    FragileStream(FragileLine& line, Connection& connection, int end)
        : line_(line),
          connection_(connection),
          out_(connection.from[end]),
          in_(connection.from[1 - end]),
          side_(line.sides_[end]),
          memory_(out_.path, in_.path) {}
    ~FragileStream() override {
      if (&line_.connections_[side_.taken] == &connection_) side_.has_stream = false;
      if (connection_.is_half_open || out_.path.is_cut) return;
      out_.ends_at = std::min(out_.ends_at, line_.now_ + latency);
    }

    std::size_t write(std::span<const std::span<std::byte>> parts) override {
      return has_ended() ? 0 : memory_.write(parts);
    }
    std::size_t lend(std::span<const std::span<std::byte>> parts) override {
      return has_ended() ? 0 : memory_.lend(parts);
    }
    bool is_readable() const override { return memory_.is_readable() || line_.now_ >= in_.ends_at; }
    std::size_t read(std::span<const std::span<std::byte>> parts) override {
      std::size_t moved = 0;
      for (const std::span<std::byte> room : parts) {
        if (in_.read_bytes == in_.reset_at) connection_.reset();
        if (has_ended()) break;
        const std::size_t bytes =
            in_.path.take(room.first(std::min(room.size(), in_.reset_at - in_.read_bytes)));
        if (in_.damaged_at - in_.read_bytes < bytes) {
          room[in_.damaged_at - in_.read_bytes] ^= std::byte{4};
        }
        in_.read_bytes += bytes;
        moved += bytes;
        if (in_.read_bytes == in_.reset_at) connection_.reset();
        if (bytes < room.size()) break;
      }
      out_.path.hear_confirmations_on(in_.path);
      return moved;
    }
    std::size_t unacknowledged_bytes() override { return memory_.unacknowledged_bytes(); }
    Health examine(Duration) override {
      ++line_.examinations;
      // A probe would be answered with a reset.
      if (connection_.is_half_open) in_.ends_at = {};
      // On a detour the third acknowledges.
      return out_.path.is_cut && !line_.are_detours ? Health::stalled : Health::sound;
    }

   private:
    bool has_ended() {
      if (line_.now_ >= in_.ends_at) fault_ = LinkFault::reset;
      return side_.has_seen_the_end = fault_ != LinkFault::none;
    }

    FragileLine& line_;
    Connection& connection_;
    Direction& out_;
    Direction& in_;
    Side& side_;
    MemoryStream memory_;
  };

  class Source final : public StreamSource {
   public:
    Source(FragileLine& line, int end) : line_(line), end_(end), side_(line.sides_[end]) {}

    void ask() override {
      ++line_.asks;
      side_.is_asking = true;
    }
    void call_off() override {
      ++line_.calls_off;
      side_.is_asking = false;
    }
    void give_up() override { ++line_.reports; }
    void give_back(std::unique_ptr<Stream>) override { ++line_.streams_given_back; }
    bool has_news() const override { return has_peer_let_go() || line_.has_news(end_); }
    bool has_peer_let_go() const override { return side_.is_told_to_let_go; }
    std::optional<StreamSource::Connection> take() override {
      if (!line_.has_news(end_)) return std::nullopt;
      side_ = {.taken = line_.connections_.size() - 1};
      return line_.open(end_);
    }

   private:
    FragileLine& line_;
    int end_;
    Side& side_;
  };

  End& add_end(Node& node, int end) {
    if (connections_.empty()) connections_.emplace_back(now_);
    StreamSource::Connection first = open(end);
    End& added = node.add_end(unused_, unused_, std::move(first.stream), first.sequences,
                              std::make_unique<Source>(*this, end));
    added.stirs = [this, end] { return stirs(end); };
    return added;
  }

  StreamSource::Connection open(int end) {
    Side& side = sides_[end];
    side.has_stream = true;
    return {std::make_unique<FragileStream>(*this, connections_[side.taken], end),
            {.sending = FrameSequence(side.taken, end),
             .receiving = FrameSequence(side.taken, 1 - end)},
            are_detours,
            connections_[side.taken].was_away[1 - end]};
  }

  void dial() {
    const std::array was_away{has_news(0), has_news(1)};
    connections_.emplace_back(now_).stands_at = now_ + time_to_dial;
    latest().was_away = was_away;
    on_connection(latest());
  }

  bool has_news(int end) {
    return sides_[end].taken + 1 < connections_.size() && now_ >= latest().stands_at;
  }

  /// This is also the control thread's turn.
  bool stirs(int end) {
    Side& side = sides_[end];
    if (side.is_asking && has_let_go) return !std::exchange(side.is_told_to_let_go, true);
    if (side.is_asking && takes_calls && side.taken + 1 == connections_.size()) dial();
    if (has_news(end)) return true;
    Connection& connection = connections_[side.taken];
    Direction& in = connection.from[1 - end];
    Path& out = connection.from[end].path;
    return side.has_stream && !side.has_seen_the_end &&
           (in.path.has_arrivals() || now_ >= in.ends_at || (out.is_awaited && out.has_room()));
  }

  const Time& now_;
  /// The rig's own books on credit would count a block twice if it is sent again.
  Path unused_;
  std::deque<Connection> connections_;
  std::array<Side, 2> sides_;
  std::array<End*, 2> ends_;
};

}  // namespace relay::test
