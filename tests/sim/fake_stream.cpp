#include "fake_stream.hpp"

#include <algorithm>

namespace relay::sim {
namespace {

/// A kernel may wait this long for a reply to carry its acknowledgement.
constexpr Duration longest_acknowledgement_delay = 200ms;

void wake_at(Stage& stage, Body& body, Time time) {
  stage.timeline.at(time, [&thread = body.application] { thread.wake(); });
}

}  // namespace

FakeStream::FakeStream(Stage& stage, Body& self, Body& peer, FakeConnection& connection, int end,
                       Use use, std::function<void()> call_anyway)
    : stage_(stage),
      self_(self),
      peer_(peer),
      connection_(connection),
      out_(connection.from[end]),
      in_(connection.from[1 - end]),
      use_(use),
      call_anyway_(std::move(call_anyway)) {
  peer_.application.wake();
}

FakeStream::~FakeStream() {
  if (is_left_open_) return;
  const Duration delay = self_.has_crashed ? stage_.scenario.longest_exit : Duration{};
  end(use_ == Use::to_child ? LinkFault::closed : LinkFault::reset,
      stage_.now() + stage_.random.skewed_up_to(delay));
}

std::size_t FakeStream::write(std::span<const std::span<std::byte>> parts) {
  if (stage_.now() >= in_.ends_at && in_.ending == LinkFault::reset) fault_ = LinkFault::reset;
  if (fault_ == LinkFault::reset || stage_.now() < writable_at_) return 0;
  stage_.on_moment(Moment::step, self_.id);
  if (!self_.is_alive()) return 0;
  const Time departure = self_.application.runs_at();
  if (std::exchange(self_.must_reset_a_link, false)) {
    self_.link_resets.push_back(stage_.now());
    fault_ = LinkFault::reset;
    end(LinkFault::reset, departure);
    // The poller would report it.
    self_.application.wake();
    return 0;
  }

  std::vector<std::byte> bytes;
  for (const auto part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  const std::size_t taken = some_of(bytes.size());
  // The tree's few bytes never fill a socket.
  if (use_ == Use::items && stage_.random.one_in(taken < bytes.size() ? 2 : 16)) {
    writable_at_ = departure + stage_.random.skewed_up_to(stage_.scenario.longest_transit);
    wake_at(stage_, self_, writable_at_);
  }
  bytes.resize(taken);
  if (stage_.connection_faults < stage_.scenario.most_connection_faults &&
      stage_.scenario.can_links_resume() &&
      stage_.random.one_in(stage_.scenario.writes_per_connection_fault)) {
    strike(bytes, departure);
  }
  transmit(std::move(bytes), departure);
  return taken;
}

std::size_t FakeStream::read(std::span<const std::span<std::byte>> parts) {
  if (!has_arrivals()) {
    if (stage_.now() >= in_.ends_at) fault_ = in_.ending;
    return 0;
  }
  std::size_t moved = 0;
  for (std::span<std::byte> room : parts) {
    while (!room.empty()) {
      if (!has_arrivals()) return moved;
      Wire::Packet& packet = in_.packets.front();
      const auto unread = std::span{packet.bytes}.subspan(packet.read_bytes);
      const std::size_t most = std::min(room.size(), unread.size());
      const std::size_t bytes = some_of(most);
      std::ranges::copy(unread.first(bytes), room.begin());
      room = room.subspan(bytes);
      moved += bytes;
      packet.read_bytes += bytes;
      in_.read_bytes += bytes;
      if (bytes == unread.size()) in_.packets.pop_front();
      if (bytes < most) return moved;
    }
  }
  return moved;
}

std::size_t FakeStream::unacknowledged_bytes() {
  take_acknowledgements();
  return unacknowledged_bytes_;
}

/// On some hosts all that is under way seems to wait at the interface, and with much bookkeeping.
std::size_t FakeStream::queued_bytes() {
  constexpr std::size_t overhead = 64;
  return self_.host % 2 == 1 ? overhead * unacknowledged_bytes() : 0;
}

std::uint64_t FakeStream::lost_bytes() {
  take_acknowledgements();
  return lost_bytes_;
}

void FakeStream::take_acknowledgements() {
  // They are cumulative, so none overtakes another.
  while (!acknowledgements_.empty() && acknowledgements_.front().arrival <= stage_.now()) {
    unacknowledged_bytes_ -= acknowledgements_.front().bytes;
    if (acknowledgements_.front().was_retransmitted) lost_bytes_ += acknowledgements_.front().bytes;
    acknowledgements_.pop_front();
  }
}

std::size_t FakeStream::some_of(std::size_t bytes) {
  return stage_.random.one_in(8) ? stage_.random.between(1, static_cast<int>(bytes)) : bytes;
}

void FakeStream::strike(std::vector<std::byte>& bytes, Time departure) {
  enum class Blow { reset, half_open, damage, silence, late_bytes, needless_call };
  using enum Blow;
  Random& random = stage_.random;
  const Blow blow =
      random.pick({reset, reset, half_open, damage, silence, late_bytes, needless_call});
  ++stage_.connection_faults;
  stage_.trace("blow {} strikes a connection from process {} to process {}", static_cast<int>(blow),
               self_.id, peer_.id);
  const int place = random.below(static_cast<int>(bytes.size()));
  if (blow == needless_call) return call_anyway_();
  if (blow == damage) {
    bytes[place] ^= std::byte{16};
  } else if (blow == silence || blow == late_bytes) {
    // The peer's probes go unanswered too.
    out_.is_silent = in_.is_silent = true;
    const Time arrival = blow == silence ? never : departure + random.up_to(3s);
    out_.last_arrival = std::max(out_.last_arrival, arrival);
  } else {
    // The kernel has taken them all, but only so many get through.
    bytes.resize(place);
    connection_.is_half_open |= blow == half_open;
    in_.ending = LinkFault::reset;
    in_.ends_at = std::min(in_.ends_at, departure);
    in_.packets.clear();
    fault_ = LinkFault::reset;
    end(LinkFault::reset, departure + random.skewed_up_to(2 * stage_.scenario.longest_transit));
  }
  // Real processes look at their links without being woken.
  self_.application.wake();
  peer_.application.wake();
}

Stream::Health FakeStream::examine(Duration /*patience*/) {
  // A probe would be answered with a reset.
  if (connection_.is_half_open) fault_ = LinkFault::reset;
  // Also where a third bridges the cut, so such a link must bear a new connection every second.
  // A real one is kept while it delivers, so on a slow network this gets the time to resume, send
  // a block and have that confirmed.
  const bool is_cut = !stage_.paths.is_open(self_.host, peer_.host, stage_.now()) &&
                      stage_.now() >= opened_at_ + 3 * stage_.scenario.round_trip;
  return out_.is_silent || is_cut ? Health::stalled : Health::sound;
}

void FakeStream::transmit(std::vector<std::byte> bytes, Time departure) {
  if (bytes.empty()) return;
  Random& random = stage_.random;
  const Time arrival = stage_.paths.arrival(self_.host, peer_.host, departure);
  out_.last_arrival = std::max(out_.last_arrival, arrival);
  wake_at(stage_, peer_, out_.last_arrival);

  // Nothing wakes a writer for an acknowledgement.
  Time acknowledged_at = never;
  if (out_.last_arrival != never) {
    const Duration delay = random.one_in(16) ? longest_acknowledgement_delay : Duration{};
    acknowledged_at = stage_.paths.arrival(peer_.host, self_.host,
                                           out_.last_arrival + random.skewed_up_to(delay));
  }
  acknowledgements_.push_back({acknowledged_at, bytes.size(), random.one_in(16)});
  unacknowledged_bytes_ += bytes.size();
  out_.sent_bytes += bytes.size();
  out_.packets.push_back({out_.last_arrival, std::move(bytes)});
}

/// A reset overtakes what is on its way, and a close comes after it.
void FakeStream::end(LinkFault ending, Time departure) {
  if (out_.ending != LinkFault::none || connection_.is_half_open || out_.is_silent) return;
  out_.ending = ending;
  out_.ends_at = stage_.paths.arrival(self_.host, peer_.host, departure);
  if (ending == LinkFault::closed) out_.ends_at = std::max(out_.ends_at, out_.last_arrival);
  wake_at(stage_, peer_, out_.ends_at);
}

}  // namespace relay::sim
