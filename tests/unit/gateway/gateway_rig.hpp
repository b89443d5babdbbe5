// Gateways joined by streams in memory, on a virtual clock. A node has a turn only when a real one
// would be woken, so a deadline that a gateway fails to ask for shows as a stall.
//
// After every turn the rig holds what went over the streams against the node's GatewaySizes.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <list>

#include "../frames.hpp"
#include "gateway/gateway.hpp"

namespace relay::test {

inline constexpr Duration latency = 1ms;
inline constexpr Duration round_trip = 2 * latency;
inline constexpr std::size_t rig_block_bytes = 4096;
inline constexpr int items_per_block = 4;
inline constexpr std::size_t rig_item_bytes = rig_block_bytes / items_per_block;
inline constexpr std::uint64_t endless = UINT64_MAX;

/// A host's own link, which sends one packet after another.
struct Uplink {
  Duration time_per_block{};
  Time free_at{};
};

/// One direction of a connection. It reads the headers that pass.
class Path {
 public:
  explicit Path(const Time& now) : now_(now) {}

  void put(std::span<const std::byte> bytes) {
    Time departure = now_;
    if (uplink != nullptr) {
      departure = uplink->free_at = std::max(uplink->free_at, now_) + uplink->time_per_block *
                                                                          std::ssize(bytes) /
                                                                          long{rig_block_bytes};
      queued_.emplace_back(departure, bytes.size());
    }
    packets_.push_back({departure + latency, {bytes.begin(), bytes.end()}});
    originals_.emplace_back();
    unacknowledged_.emplace_back(departure + round_trip + acknowledgement_delay, bytes.size());
    while (!bytes.empty()) {
      const std::size_t heard = overhear(bytes);
      bytes = bytes.subspan(heard);
      put_bytes_ += heard;
    }
  }

  void lend(std::span<const std::byte> bytes) {
    put(bytes);
    originals_.back() = bytes;
    lent_bytes += bytes.size();
  }

  bool has_arrivals() const {
    return !is_cut && !packets_.empty() && packets_.front().first <= now_;
  }

  std::size_t take(std::span<std::byte> room) {
    std::size_t moved = 0;
    while (moved < room.size() && has_arrivals()) {
      Bytes& packet = packets_.front().second;
      const auto bytes = static_cast<long>(std::min(packet.size(), room.size() - moved));
      std::copy_n(packet.begin(), bytes, &room[moved]);
      if (const std::span<const std::byte> original = originals_.front(); !original.empty()) {
        EXPECT_TRUE(std::ranges::equal(original.last(packet.size()), packet)) << "a loan changed";
      }
      packet.erase(packet.begin(), packet.begin() + bytes);
      if (packet.empty()) {
        packets_.pop_front();
        originals_.pop_front();
      }
      moved += bytes;
    }
    taken_bytes_ += moved;
    return moved;
  }

  /// A packet that confirms blocks also acknowledges their bytes.
  void hear_confirmations_on(Path& back) {
    if (back.greeting_) confirmed_ = *std::exchange(back.greeting_, std::nullopt);
    for (auto& heard = back.confirmations_;
         !heard.empty() && heard.front().first <= back.taken_bytes_; heard.pop_front()) {
      for (; !block_ends_.empty() && confirmed_ != heard.front().second; ++confirmed_) {
        const std::size_t later_bytes = put_bytes_ - std::min(put_bytes_, block_ends_.front());
        block_ends_.pop_front();
        while (unacknowledged_bytes() > later_bytes) unacknowledged_.pop_front();
      }
    }
  }

  std::size_t unacknowledged_bytes() {
    if (!is_cut) std::erase_if(unacknowledged_, [&](auto& packet) { return packet.first <= now_; });
    std::size_t bytes = 0;
    for (const auto& packet : unacknowledged_) bytes += packet.second;
    return bytes;
  }

  std::size_t queued_bytes() {
    while (!queued_.empty() && queued_.front().first <= now_) queued_.pop_front();
    std::size_t bytes = 0;
    for (const auto& packet : queued_) bytes += packet.second;
    return bytes;
  }

  /// Of all that has arrived.
  void acknowledge() {
    for (auto& [due, bytes] : unacknowledged_) {
      if (due - acknowledgement_delay <= now_ + latency) due = std::min(due, now_ + latency);
    }
  }

  bool has_room() { return most_unacknowledged_bytes > unacknowledged_bytes(); }

  Uplink* uplink = nullptr;
  Duration acknowledgement_delay{};
  bool is_acknowledged_by_replies = false;
  std::size_t most_unacknowledged_bytes = SIZE_MAX;
  /// A write has been turned away, so its node is woken once there is room.
  bool is_awaited = false;
  /// Nothing arrives and nothing is acknowledged.
  bool is_cut = false;
  std::uint64_t lost_bytes = 0;
  std::size_t packet_bytes = 0;
  std::size_t lent_bytes = 0;
  bool retries_sooner = false;
  // Sums over all headers.
  long blocks = 0;
  long credit = 0;
  long returned_credit = 0;
  long empty_frames = 0;
  long writes = 0;

 private:
  /// Returns how many bytes it has dealt with.
  std::size_t overhear(std::span<const std::byte> bytes) {
    if (payload_left_bytes_ > 0) {
      const std::size_t skipped = std::min(payload_left_bytes_, bytes.size());
      payload_left_bytes_ -= skipped;
      return skipped;
    }
    header_.push_back(bytes.front());
    if (header_.size() == frame_header_bytes) {
      const FrameHeader header = header_of(std::exchange(header_, {}));
      blocks += header.blocks;
      empty_frames += header.blocks == 0 ? 1 : 0;
      if (header.is_greeting) {
        greeting_ = header.confirmed;
      } else {
        confirmations_.emplace_back(put_bytes_ + 1, header.confirmed);
        credit += static_cast<RunningTotal>(header.news.credit - credit);
        returned_credit += static_cast<RunningTotal>(header.news.returned_credit - returned_credit);
      }
      for (const std::uint32_t block_bytes : header.block_bytes) {
        payload_left_bytes_ += block_bytes;
        if (block_bytes > 0) block_ends_.push_back(put_bytes_ + 1 + payload_left_bytes_);
      }
    }
    return 1;
  }

  const Time& now_;
  std::deque<std::pair<Time, Bytes>> packets_;
  /// By packet: where its bytes lie, if they were lent.
  std::deque<std::span<const std::byte>> originals_;
  std::deque<std::pair<Time, std::size_t>> unacknowledged_;
  std::deque<std::pair<Time, std::size_t>> queued_;
  std::size_t put_bytes_ = 0;
  std::size_t taken_bytes_ = 0;
  // Both by their place in the stream.
  std::deque<std::size_t> block_ends_;
  std::deque<std::pair<std::size_t, RunningTotal>> confirmations_;
  RunningTotal confirmed_ = 0;
  std::optional<RunningTotal> greeting_;
  Bytes header_;
  std::size_t payload_left_bytes_ = 0;
};

class MemoryStream final : public Stream {
 public:
  MemoryStream(Path& out, Path& in) : out_(out), in_(in) {}

  std::size_t write(std::span<const std::span<std::byte>> parts) override {
    std::size_t bytes = 0;
    ++out_.writes;
    if (in_.is_acknowledged_by_replies) in_.acknowledge();
    for (const std::span<std::byte> part : parts) {
      out_.is_awaited = !out_.has_room();
      if (out_.is_awaited) break;
      out_.put(part);
      bytes += part.size();
    }
    return bytes;
  }
  std::size_t lend(std::span<const std::span<std::byte>> parts) override {
    const std::size_t before = out_.lent_bytes;
    for (const std::span<std::byte> part : parts) out_.lend(part);
    return out_.lent_bytes - before;
  }
  void retry_sooner() override { out_.retries_sooner = true; }
  std::size_t queued_bytes() override { return out_.queued_bytes(); }
  bool is_readable() const override { return in_.has_arrivals(); }
  std::size_t read(std::span<const std::span<std::byte>> parts) override {
    std::size_t bytes = 0;
    for (const std::span<std::byte> room : parts) bytes += in_.take(room);
    out_.hear_confirmations_on(in_);
    return bytes;
  }
  std::size_t unacknowledged_bytes() override { return out_.unacknowledged_bytes(); }
  void acknowledge() override { in_.acknowledge(); }
  std::uint64_t lost_bytes() override { return out_.lost_bytes; }
  std::size_t packet_bytes() override { return out_.packet_bytes; }

 private:
  Path& out_;
  Path& in_;
};

/// One end of a link, with a program that sends numbered items on it and checks those that come.
struct End {
  /// Sends what there is room for, and ends the stream after the last item.
  void push() {
    while (pushed < to_push) {
      const std::span<std::byte> room = link->reserve();
      if (room.empty()) return;
      std::size_t bytes = 0;
      for (; bytes < room.size() && pushed < to_push; bytes += rig_item_bytes, ++pushed) {
        std::memcpy(&room[bytes], &pushed, sizeof pushed);
      }
      link->send(bytes, pushed < to_push ? SendReason::full : final_reason);
    }
  }

  void pull(Time now) {
    while (now >= next_pull) {
      const std::span<const std::byte> records = link->peek();
      if (records.empty()) return;
      for (std::size_t at = 0; at < records.size(); at += rig_item_bytes, ++pulled) {
        ASSERT_EQ(std::memcmp(&records[at], &pulled, sizeof pulled), 0) << "item " << pulled;
      }
      link->release(records.size());
      ++released_blocks;
      longest_gap = std::max(longest_gap, now - std::min(std::exchange(pulled_at, now), now));
      next_pull = now + time_per_block;
    }
  }

  /// What this end has promised to find room for, beyond the first credit.
  long granted_blocks() const { return out.credit - in.returned_credit - released_blocks; }

  Path& out;
  Path& in;
  std::unique_ptr<Link> link;
  /// Only for a link that has more connections than those paths. Whether its node is woken.
  std::function<bool()> stirs;

  std::uint64_t to_push = 0;
  std::uint64_t pushed = 0;
  SendReason final_reason = SendReason::last;

  Time next_pull{};
  Duration time_per_block{};
  std::uint64_t pulled = 0;
  int released_blocks = 0;
  Time pulled_at = never;
  Duration longest_gap{};
};

class Node {
 public:
  explicit Node(const Gateway::Settings& settings)
      : sizes(settings.sizes),
        examination_interval_(settings.examination_interval),
        gateway_(settings) {}

  End& add_end(Path& out, Path& in) {
    return add_end(out, in, std::make_unique<MemoryStream>(out, in), {}, nullptr);
  }

  End& add_end(Path& out, Path& in, std::unique_ptr<Stream> stream, const FrameSequences& sequences,
               std::unique_ptr<StreamSource> source) {
    End& end = ends_.emplace_back(End{out, in});
    can_mend_ = source != nullptr;
    end.link = gateway_.add_link(std::move(stream), sequences, std::move(source));
    end.link->set_needed(true);
    end.link->begin({1, rig_item_bytes, rig_item_bytes});
    return end;
  }

  void wake() { deadline_ = {}; }
  const Gateway& gateway() const { return gateway_; }

  void take_turn_if_due(Time now) {
    const auto stirs = [](const End& end) {
      if (end.stirs) return end.stirs();
      return end.in.has_arrivals() || (end.out.is_awaited && end.out.has_room());
    };
    if (is_paused || (now < deadline_ && std::ranges::none_of(ends_, stirs))) return;
    const std::uint64_t activity_before = activity();
    gateway_.set_time(now);
    for (End& end : ends_) end.push();
    deadline_ = gateway_.serve();
    for (End& end : ends_) {
      end.pull(now);
      if (end.next_pull > now) deadline_ = std::min(deadline_, end.next_pull);
    }
    if (can_mend_) {
      if (gateway_.mend(now)) deadline_ = std::min(deadline_, gateway_.serve());
      deadline_ = std::min(deadline_, now + examination_interval_);
    }
    if (activity() != activity_before) wake();
    check_bounds();
  }

  /// A page for each link is allowed for frames without blocks.
  std::size_t most_kernel_bytes() const {
    return sizes.total_credit() * (sizes.block_bytes + frame_header_bytes) + sizes.links * 4096;
  }

  const GatewaySizes sizes;
  bool is_paused = false;

 private:
  std::uint64_t activity() const {
    std::uint64_t count = gateway_.activity();
    for (const End& end : ends_) count += end.pushed + end.pulled;
    return count;
  }

  void check_bounds() {
    if (can_mend_) return;
    long granted = 0;
    std::size_t unacknowledged_bytes = 0;
    for (End& end : ends_) {
      ASSERT_LE(end.out.blocks + end.out.returned_credit, sizes.first_credit + end.in.credit)
          << "it sent without credit";
      ASSERT_LE(sizes.first_credit + end.granted_blocks(), sizes.link_credit());
      granted += sizes.first_credit + end.granted_blocks();
      unacknowledged_bytes += end.out.unacknowledged_bytes();
    }
    ASSERT_LE(granted, sizes.total_credit());
    ASSERT_LE(unacknowledged_bytes, most_kernel_bytes());
  }

  Duration examination_interval_;
  bool can_mend_ = false;
  Gateway gateway_;
  std::list<End> ends_;
  Time deadline_{};
};

class Rig {
 public:
  struct Connection {
    End& near;
    End& far;
  };

  Node& add_node(const Gateway::Settings& settings) { return nodes_.emplace_back(settings); }

  Connection connect(Node& near, Node& far) {
    Path& there = paths_.emplace_back(now_);
    Path& back = paths_.emplace_back(now_);
    return {near.add_end(there, back), far.add_end(back, there)};
  }

  Time now() const { return now_; }
  const Time& clock() const { return now_; }

  /// Starts with a turn for each node, since its program may have been given something to do.
  [[nodiscard]] bool run_until(auto is_over, Duration limit) {
    for (Node& node : nodes_) node.wake();
    for (const Time end = now_ + limit; !is_over(); now_ += latency / 4) {
      if (now_ >= end || testing::Test::HasFatalFailure()) return false;
      for (Node& node : nodes_) node.take_turn_if_due(now_);
    }
    return true;
  }

  void run_for(Duration time) {
    static_cast<void>(run_until([] { return false; }, time));
  }

 private:
  Time now_{1h};
  std::list<Path> paths_;
  std::list<Node> nodes_;
};

}  // namespace relay::test
