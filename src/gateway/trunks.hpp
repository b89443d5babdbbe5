// A throwaway trial: cells for one target each, which the far gateway receives straight into that
// target's ring. It stands in for the network links of a plan of one hop, on equal nodes. It has no
// congestion window, narrowing or faults, and part-filled cells travel whole.
#pragma once

#include <atomic>
#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "channel/checksum.hpp"
#include "gateway/block_pool.hpp"
#include "link/footprint.hpp"
#include "link/stream.hpp"
#include "os/mapping.hpp"
#include "os/streaming_copy.hpp"
#include "os/trial.hpp"

namespace relay {

struct Trunks {
  struct Cell {
    std::uint64_t sum;
    std::uint16_t sender, epoch;
    std::uint32_t bytes;
    std::byte* records() { return reinterpret_cast<std::byte*>(this + 1); }
    std::uint64_t summed() { return TRIAL(SUM, 1) ? checksum({records() - 8, bytes + 8}, 7) : 0; }
  };
  struct Burst {
    std::uint32_t read = 0;
    std::uint16_t cells = 0, presses = 0;
    std::uint8_t targets[120]{};
  };
  struct Marks {
    alignas(128) std::atomic<std::uint32_t> written;
    alignas(128) std::atomic<std::uint32_t> freed;
    std::atomic<bool> is_awaited;
  };
  struct Ring {
    Marks* marks;
    std::byte* cells;
    std::uint32_t at = 0, seen = 0, taken = 0, published = 0;
    Cell* first = nullptr;
    int first_sender = -1;
    std::vector<char> is_whole = std::vector<char>(ring_cells());
  };
  struct Trunk {
    std::unique_ptr<Stream> stream;
    std::byte* cells;
    Burst* bursts;
    std::vector<std::uint8_t> targets = std::vector<std::uint8_t>(credit());
    std::uint32_t filled = 0, sent = 0, acknowledged = 0, burst_count = 0, read = 0, told = 0;
    bool is_due = false;
    Burst lone, in, next;
    std::vector<std::span<std::byte>> unwritten, unread;
    std::uint32_t slots[120];
    int placed = 0, whole = 0;
    bool is_header_placed = false;
  };

  static std::size_t cell_bytes() { return TRIAL(CELL, 4) << 10; }
  static std::uint32_t ring_cells() { return (TRIAL(IN, 256) << 10) / cell_bytes(); }
  static std::uint32_t credit() { return (TRIAL(OUT, 256) << 10) / cell_bytes(); }
  static std::size_t inbox_bytes(int width) { return 8192 + width * ring_cells() * cell_bytes(); }
  static Ring ring_in(std::span<std::byte> memory, int width, int gateway) {
    std::byte* const start = memory.last(inbox_bytes(width)).data();
    return {reinterpret_cast<Marks*>(start) + gateway,
            start + 8192 + gateway * ring_cells() * cell_bytes()};
  }

  Trunks(int count, int width)
      : memory(os::Mapping::anonymous(round_up(
            count * ((credit() + width) * (cell + 128) + 8192), os::huge_page_bytes))),
        spare(memory.bytes().data()) {}

  std::byte* take(std::size_t bytes, std::size_t unit) {
    spare += -reinterpret_cast<std::uintptr_t>(spare) % unit;
    return std::exchange(spare, spare + bytes);
  }
  Trunk& add(std::unique_ptr<Stream> stream) {
    return *trunks.emplace_back(new Trunk{std::move(stream), take(credit() * cell, 4096),
                                          reinterpret_cast<Burst*>(take(credit() * 128, 128))});
  }

  static std::size_t skip(std::vector<std::span<std::byte>>& parts, std::size_t bytes) {
    std::size_t whole = 0;
    for (; whole < parts.size() && bytes >= parts[whole].size(); ++whole) bytes -= parts[whole].size();
    parts.erase(parts.begin(), parts.begin() + whole);
    if (bytes > 0) parts[0] = parts[0].subspan(bytes);
    return whole;
  }

  void send(Trunk& t) {
    while (true) {
      while (!t.unwritten.empty()) {
        const std::size_t bytes = t.stream->write(t.unwritten);
        if (bytes == 0) return;
        skip(t.unwritten, bytes);
      }
      if (t.filled - t.sent < burst && !t.is_due && t.read - t.told <= out - burst) return;
      const std::uint32_t count = std::min(t.filled - t.sent, burst);
      Burst& header = count > 0 ? t.bursts[t.burst_count++ % out] : t.lone;
      header.read = t.told = t.read;
      header.cells = count;
      header.presses = t.sent + count == t.filled && std::exchange(t.is_due, false);
      for (std::uint32_t i = 0; i < count; ++i) header.targets[i] = t.targets[(t.sent + i) % out];
      t.unwritten.push_back(std::as_writable_bytes(std::span{&header, 1}));
      const std::uint32_t first = t.sent % out, run = std::min(count, out - first);
      if (run > 0) t.unwritten.push_back({t.cells + first * cell, run * cell});
      if (run < count) t.unwritten.push_back({t.cells, (count - run) * cell});
      t.sent += count;
      ++activity;
      os::order_copies();
      if (count > 0) skip(t.unwritten, t.stream->lend(t.unwritten));
    }
  }

  void receive(Trunk& t) {
    while (true) {
      for (; t.placed < t.in.cells; ++t.placed) {
        const int target = t.in.targets[t.placed];
        Ring& ring = outs[target];
        if (ring.taken - ring.seen == in && ring.taken - (ring.seen = ring.marks->freed) == in) {
          if (!ring.marks->is_awaited && !ring.marks->is_awaited.exchange(true)) press[target]();
          if (ring.taken - (ring.seen = ring.marks->freed) == in) break;
        }
        t.slots[t.placed] = ring.taken++ % in;
        t.unread.push_back({ring.cells + t.slots[t.placed] * cell, cell});
      }
      if (t.placed == t.in.cells && !std::exchange(t.is_header_placed, true)) {
        t.unread.push_back(std::as_writable_bytes(std::span{&t.next, 1}));
      }
      if (t.unread.empty() || !t.stream->is_readable() || t.stream->fault() != LinkFault::none) return;
      const std::size_t bytes = TRIAL(BOUNCE, 0) ? bounce(t) : t.stream->read(t.unread);
      if (bytes == 0) return;
      ++activity;
      for (std::size_t whole = skip(t.unread, bytes); whole > 0 && t.whole < t.in.cells; --whole) {
        Ring& ring = outs[t.in.targets[t.whole]];
        const std::uint32_t slot = t.slots[t.whole++];
        Cell* const arrived = reinterpret_cast<Cell*>(ring.cells + slot * cell);
        if (TRIAL(VG, 1) && arrived->sum != arrived->summed()) std::abort();
        ring.is_whole[slot] = 1;
        ++t.read;
      }
      is_ending = is_ending || t.in.presses;
      for (std::size_t target = 0; target < outs.size(); ++target) {
        Ring& ring = outs[target];
        while (std::exchange(ring.is_whole[ring.at % in], 0)) ++ring.at;
        const bool is_new = std::exchange(ring.published, ring.at) != ring.at;
        if (is_new) ring.marks->written = ring.at;
        if (is_ending || (is_new && (!is_crowded || (ring.at - ring.marks->freed) * 100 >= in * TRIAL(WAKE, 70)))) press[target]();
      }
      if (t.is_header_placed && t.unread.empty()) {
        t.in = t.next;
        t.acknowledged = t.in.read;
        t.placed = t.whole = 0;
        t.is_header_placed = false;
        if (t.in.presses) {
          is_ending = true;
          for (const auto& each : press) each();
        }
      }
    }
  }

  /// Reads into the cache, and copies from there past it.
  std::size_t bounce(Trunk& t) {
    std::size_t room = 0;
    for (const auto part : t.unread) room += part.size();
    const std::span<std::byte> all{buffer + reinterpret_cast<std::uintptr_t>(t.unread[0].data()) % 64, room};
    const std::size_t bytes = t.stream->read({&all, 1});
    std::size_t at = 0;
    for (const auto part : t.unread) {
      const std::size_t count = std::min(part.size(), bytes - at);
      if (count == cell) os::copy_past_cache(part.data(), all.data() + at, cell);
      else std::memcpy(part.data(), all.data() + at, count);
      at += count;
    }
    os::order_copies();
    return bytes;
  }

  void serve() {
    for (std::size_t i = 0; i < trunks.size(); ++i) {
      Trunk& t = *trunks[(i + turns) % trunks.size()];
      receive(t);
      send(t);
    }
    ++turns;
  }

  const std::size_t cell = cell_bytes();
  const std::uint32_t in = ring_cells(), out = credit(), burst = (TRIAL(BURST, 60) << 10) / cell;
  os::Mapping memory;
  std::byte* spare;
  bool is_crowded = false, is_ending = false;
  Rank self = 0;
  std::vector<std::unique_ptr<Trunk>> trunks;
  std::vector<Ring> outs, ins;
  std::vector<std::function<void()>> press;
  std::uint64_t activity = 0, turns = 0;
  alignas(64) std::byte buffer[260 << 10];
};

class TrunkLink final : public Link {
 public:
  TrunkLink(Trunks& all, Trunks::Trunk& trunk, Rank peer, int member)
      : all_(all), trunk_(trunk), ring_(all.ins[member]), peer_(peer), member_(member),
        open_(reinterpret_cast<Trunks::Cell*>(all.take(all.cell + 64, 64))) {}

  void begin(const Cargo& cargo) override {
    cargo_ = cargo;
    all_.is_ending = false;
    room_ = (all_.cell - 32) / cargo.record_bytes * cargo.record_bytes;
  }
  std::span<std::byte> reserve() override {
    if (!seal()) return {};
    return {open_->records(), room_};
  }
  Holding send(std::size_t bytes, SendReason reason) override {
    if (bytes > 0) open_->bytes = bytes;
    is_due_ = is_due_ || reason != SendReason::full;
    seal();
    return Holding::nothing;
  }
  bool drain() override {
    if (open_->bytes > 0) is_due_ = true, seal();
    return open_->bytes == 0 && trunk_.sent == trunk_.filled && trunk_.unwritten.empty();
  }
  std::span<const std::byte> peek() override {
    if (ring_.first == nullptr) {
      if (ring_.at == ring_.seen && ring_.at == (ring_.seen = ring_.marks->written)) return {};
      ring_.first = reinterpret_cast<Trunks::Cell*>(ring_.cells + ring_.at % all_.in * all_.cell);
      ring_.first_sender = ring_.first->sender;
      if (!TRIAL(VG, 1) && ring_.first->sum != ring_.first->summed()) std::abort();
    }
    if (ring_.first_sender != peer_ || ring_.first->epoch != static_cast<std::uint16_t>(cargo_.epoch)) return {};
    return {ring_.first->records() + released_, ring_.first->bytes - released_};
  }
  void release(std::size_t bytes) override {
    if ((released_ += bytes) < ring_.first->bytes) return;
    released_ = 0;
    ring_.first = nullptr;
    if (++ring_.at % 8 == 0 || ring_.at == ring_.seen) ring_.marks->freed = ring_.at;
    if (ring_.at == ring_.seen && ring_.marks->is_awaited && ring_.marks->is_awaited.exchange(false)) all_.press[member_]();
  }
  /// Cells are read in the ring's order, so that the reader's prefetch runs on into the next.
  int next_to_read() override {
    if (ring_.at == ring_.seen) return -1;
    peek();
    return ring_.first_sender;
  }

  bool seal() {
    if (open_->bytes > 0) {
      if (trunk_.filled - trunk_.acknowledged == all_.out) return false;
      open_->sender = all_.self;
      open_->epoch = cargo_.epoch;
      open_->sum = open_->summed();
      const std::uint32_t slot = trunk_.filled++ % all_.out;
      os::copy_past_cache(trunk_.cells + slot * all_.cell, open_, all_.cell);
      trunk_.targets[slot] = member_;
      open_->bytes = 0;
      ++all_.activity;
      if (trunk_.filled - trunk_.sent >= all_.burst) all_.send(trunk_);
    }
    if (std::exchange(is_due_, false)) trunk_.is_due = true;
    return true;
  }
  bool is_due_ = false;

 private:
  Trunks& all_;
  Trunks::Trunk& trunk_;
  Trunks::Ring& ring_;
  Rank peer_;
  int member_;
  Trunks::Cell* open_;
  Cargo cargo_;
  std::size_t room_ = 0, released_ = 0;
};

}  // namespace relay
