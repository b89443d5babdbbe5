#include "fake_shared_link.hpp"

#include <algorithm>
#include <cstring>

#include "endgame/endgame.hpp"
#include "relay/base/window.hpp"

namespace relay::sim {
namespace {

/// No more than the endgame says that it needs.
constexpr int messages_per_tree_link = 2;

}  // namespace

FakeSharedLink::FakeSharedLink(Stage& stage, Body& self, Body& peer, Pipe& out, Pipe& in,
                               bool is_in_tree)
    : stage_(stage), self_(self), peer_(peer), out_(out), in_(in), is_in_tree_(is_in_tree) {
  out_.has_writer = true;
  peer_.application.wake();
}

FakeSharedLink::~FakeSharedLink() {
  if (self_.has_crashed) return;
  out_.ends_at =
      std::max(stage_.paths.arrival(self_.host, peer_.host, stage_.now()), out_.last_arrival);
  wake_peer_at(out_.ends_at);
}

std::span<std::byte> FakeSharedLink::reserve() {
  const int capacity = is_in_tree_ ? messages_per_tree_link : stage_.scenario.buffers_per_link;
  if (fault_ != LinkFault::none || std::ssize(out_.buffers) >= capacity) return {};
  const int records =
      is_in_tree_ ? 1 : stage_.random.between(1, stage_.scenario.records_per_buffer);
  room_form_ = cargo_.item_bytes == sizeof(detail::WordPair) ? preferred_form_ : Form{};
  const std::size_t record_bytes = cargo_.in(room_form_).record_bytes;
  const std::size_t bytes = records * record_bytes;
  room_ = std::vector<std::byte>(bytes + room_form_.spare_records() * record_bytes +
                                 detail::window_slack_bytes);
  return std::span{room_}.first(bytes);
}

Holding FakeSharedLink::send(std::size_t bytes, SendReason reason) {
  stage_.on_moment(Moment::step, self_.id);
  if (!self_.is_alive()) return Holding::nothing;
  const Time departure = self_.application.runs_at();
  const Time arrival = stage_.paths.arrival(self_.host, peer_.host, departure);
  out_.last_arrival = std::max(out_.last_arrival, arrival);
  const bool has_more = stage_.scenario.makes_promises && reason != SendReason::last;
  out_.promise_ends_at = has_more ? never : out_.last_arrival;
  const bool was_holding = !out_.buffers.empty() && !out_.buffers.back().is_pressing;
  if (bytes > 0) {
    std::vector<std::byte> records(room_.begin(), room_.begin() + static_cast<long>(bytes));
    apply_plant(records);
    records.resize(records.size() + detail::window_slack_bytes);
    out_.buffers.push_back({cargo_, room_form_, out_.last_arrival, std::move(records)});
  }
  const bool can_wait = has_more && reason == SendReason::full && stage_.scenario.crowding > 1 &&
                        std::ssize(out_.buffers) < stage_.scenario.buffers_per_link;
  if (can_wait) return was_holding ? Holding::continued : Holding::begun;
  if (!out_.buffers.empty()) out_.buffers.back().is_pressing = true;
  wake_peer_at(out_.last_arrival);
  return Holding::nothing;
}

bool FakeSharedLink::is_pressing() {
  const auto presses = [&](const Pipe::Buffer& buffer) {
    return buffer.is_pressing && buffer.arrival <= stage_.now();
  };
  const bool has_stream_ended = has_more_ && stage_.now() >= in_.promise_ends_at;
  return has_stream_ended || stage_.now() >= in_.ends_at ||
         std::ranges::any_of(in_.buffers, presses);
}

std::span<const std::byte> FakeSharedLink::peek() {
  if (fault_ != LinkFault::none) return {};
  has_more_ = stage_.now() < in_.promise_ends_at;
  if (in_.buffers.empty() || in_.buffers.front().arrival > stage_.now()) {
    if (stage_.now() >= in_.ends_at) fault_ = LinkFault::closed;
    return {};
  }
  const Pipe::Buffer& buffer = in_.buffers.front();
  if (buffer.cargo.epoch != cargo_.epoch) return {};
  peeked_form_ = buffer.form;
  const std::size_t end = buffer.bytes.size() - detail::window_slack_bytes;
  return std::span{buffer.bytes}.first(end).subspan(buffer.released);
}

void FakeSharedLink::release(std::size_t bytes) {
  Pipe::Buffer& buffer = in_.buffers.front();
  buffer.released += bytes;
  if (buffer.released + detail::window_slack_bytes < buffer.bytes.size()) return;
  in_.buffers.pop_front();
  peer_.application.wake();
}

void FakeSharedLink::wake_peer_at(Time time) {
  stage_.timeline.at(time, [&thread = peer_.application] { thread.wake(); });
}

void FakeSharedLink::apply_plant(std::vector<std::byte>& records) {
  if (is_in_tree_) {
    WaveMessage message;
    std::memcpy(&message, records.data(), sizeof message);
    if (message.kind != WaveMessage::Kind::count || !stage_.springs(Plant::early_done)) return;
    message.kind = WaveMessage::Kind::done;
    std::memcpy(records.data(), &message, sizeof message);
    return;
  }
  if (room_form_.is_narrow || records.size() < 2 * cargo_.record_bytes) return;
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
