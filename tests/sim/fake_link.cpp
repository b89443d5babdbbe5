#include "fake_link.hpp"

#include <algorithm>
#include <cstring>

#include "endgame/endgame.hpp"
#include "relay/base/window.hpp"

namespace relay::sim {
namespace {

/// No more than the endgame says that it needs.
constexpr int messages_per_tree_link = 2;

}  // namespace

FakeLink::FakeLink(Stage& stage, Body& self, Body& peer, Pipe& out, Pipe& in, bool is_in_tree,
                   bool leads_to_child)
    : stage_(stage),
      self_(self),
      peer_(peer),
      out_(out),
      in_(in),
      is_in_tree_(is_in_tree),
      leads_to_child_(leads_to_child) {
  out_.has_writer = true;
  peer_.application.wake();
}

FakeLink::~FakeLink() {
  if (self_.has_crashed && !is_remote()) return;
  const Duration delay = self_.has_crashed ? stage_.scenario.longest_exit : Duration{};
  end(is_remote() && !leads_to_child_ ? LinkFault::reset : LinkFault::closed,
      stage_.now() + stage_.random.skewed_up_to(delay));
}

std::span<std::byte> FakeLink::reserve() {
  const int capacity = is_in_tree_ ? messages_per_tree_link : stage_.scenario.buffers_per_link;
  if (fault_ != LinkFault::none || !drain() || std::ssize(out_.buffers) >= capacity) return {};
  const int records =
      is_in_tree_ ? 1 : stage_.random.between(1, stage_.scenario.records_per_buffer);
  const std::size_t bytes = records * cargo_.record_bytes;
  room_ = std::vector<std::byte>(bytes + detail::window_slack_bytes);
  return std::span{room_}.first(bytes);
}

void FakeLink::send(std::size_t bytes, SendReason reason) {
  stage_.on_moment(Moment::step, self_.id);
  if (!self_.is_alive() || out_.ending != LinkFault::none) return;
  const Time departure = self_.application.runs_at();
  if (is_remote() && std::exchange(self_.must_reset_a_link, false)) {
    fault_ = LinkFault::reset;
    end(LinkFault::reset, departure);
    return;
  }

  if (is_remote() && !is_in_tree_ && stage_.random.one_in(8)) {
    drained_at_ = departure + stage_.random.skewed_up_to(stage_.scenario.longest_transit);
    stage_.timeline.at(drained_at_, [&thread = self_.application] { thread.wake(); });
  }
  const Time arrival = stage_.network.arrival(self_.host, peer_.host, departure);
  out_.last_arrival = std::max({out_.last_arrival, arrival, drained_at_});
  const bool has_more = stage_.scenario.makes_promises && reason != SendReason::last;
  out_.promise_ends_at = has_more ? never : out_.last_arrival;
  if (bytes > 0) {
    std::vector<std::byte> records(room_.begin(), room_.begin() + static_cast<long>(bytes));
    apply_plant(records);
    records.resize(records.size() + detail::window_slack_bytes);
    out_.buffers.push_back({cargo_, out_.last_arrival, std::move(records)});
  }
  const bool can_wait = has_more && reason == SendReason::full && !is_remote() &&
                        stage_.scenario.crowding > 1 &&
                        std::ssize(out_.buffers) < stage_.scenario.buffers_per_link;
  if (can_wait) return;
  if (!out_.buffers.empty()) out_.buffers.back().is_pressing = true;
  wake_peer_at(out_.last_arrival);
}

bool FakeLink::is_pressing() const {
  const auto presses = [&](const Pipe::Buffer& buffer) {
    return buffer.is_pressing && buffer.arrival <= stage_.now();
  };
  const bool has_stream_ended = has_more_ && stage_.now() >= in_.promise_ends_at;
  return is_remote() || has_stream_ended || stage_.now() >= in_.ends_at ||
         std::ranges::any_of(in_.buffers, presses);
}

std::span<const std::byte> FakeLink::peek() {
  if (fault_ != LinkFault::none) return {};
  has_more_ = stage_.now() < in_.promise_ends_at;
  if (in_.buffers.empty() || in_.buffers.front().arrival > stage_.now()) {
    if (stage_.now() >= in_.ends_at) fault_ = in_.ending;
    return {};
  }
  const Pipe::Buffer& buffer = in_.buffers.front();
  if (buffer.cargo.epoch != cargo_.epoch) return {};
  const std::size_t end = buffer.bytes.size() - detail::window_slack_bytes;
  return std::span{buffer.bytes}.first(end).subspan(buffer.released);
}

void FakeLink::release(std::size_t bytes) {
  Pipe::Buffer& buffer = in_.buffers.front();
  buffer.released += bytes;
  if (buffer.released + detail::window_slack_bytes < buffer.bytes.size()) return;
  in_.buffers.pop_front();
  peer_.application.wake();
}

/// A reset overtakes what is on its way, and a close comes after it.
void FakeLink::end(LinkFault ending, Time departure) {
  if (out_.ending != LinkFault::none) return;
  out_.ending = ending;
  out_.ends_at = stage_.network.arrival(self_.host, peer_.host, departure);
  if (ending == LinkFault::closed) out_.ends_at = std::max(out_.ends_at, out_.last_arrival);
  wake_peer_at(out_.ends_at);
}

void FakeLink::wake_peer_at(Time time) {
  stage_.timeline.at(time, [&thread = peer_.application] { thread.wake(); });
}

void FakeLink::apply_plant(std::vector<std::byte>& records) {
  if (is_in_tree_) {
    WaveMessage message;
    std::memcpy(&message, records.data(), sizeof message);
    if (message.kind != WaveMessage::Kind::count || !stage_.springs(Plant::early_done)) return;
    message.kind = WaveMessage::Kind::done;
    std::memcpy(records.data(), &message, sizeof message);
    return;
  }
  if (records.size() < 2 * cargo_.record_bytes) return;
  const auto second = records.begin() + static_cast<long>(cargo_.record_bytes);
  if (stage_.springs(Plant::dropped_item)) {
    records.erase(records.begin(), second);
  } else if (stage_.springs(Plant::reordered_item)) {
    std::swap_ranges(records.begin(), second, second);
  } else if (stage_.springs(Plant::repeated_item)) {
    const std::vector<std::byte> first(records.begin(), second);
    records.insert(second, first.begin(), first.end());
  }
}

}  // namespace relay::sim
