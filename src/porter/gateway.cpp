#include "porter/gateway.hpp"

#include <algorithm>

namespace relay {
namespace {

constexpr int frames_per_turn = 16;

}  // namespace

Gateway::Gateway(std::vector<Trunk> trunks, std::size_t ring_bytes, std::size_t frame_bytes,
                 int crowding)
    : ring_bytes_(ring_bytes), max_frame_bytes_(frame_bytes), flush_timer_(crowding) {
  for (Trunk& trunk : trunks) outlets_.push_back({.trunk = std::move(trunk)});
}

void Gateway::begin(const Cargo& cargo) {
  full_frame_bytes_ = max_frame_bytes_ / cargo.record_bytes * cargo.record_bytes;
}

Time Gateway::pump(Time now, Haste haste) {
  std::uint64_t seen_bytes = sent_bytes_;
  for (Outlet& outlet : outlets_) {
    survey(outlet);
    seen_bytes += outlet.waiting_bytes;
  }
  flush_timer_.observe(now, seen_bytes);
  Time due = never;
  for (Outlet& outlet : outlets_) due = std::min(due, pump(outlet, now, haste));
  return due;
}

bool Gateway::holds_items() const {
  return std::ranges::any_of(outlets_, [](const Outlet& outlet) { return outlet.waiting_bytes; });
}

Time Gateway::pump(Outlet& outlet, Time now, Haste haste) {
  for (int frame = 0; frame < frames_per_turn; ++frame) {
    if (!settle_loans(outlet) || outlet.waiting_bytes == 0) return never;
    outlet.waiting_since = std::min(outlet.waiting_since, now);
    const Time due = flush_timer_.due(outlet.waiting_since, haste);
    const bool is_full = outlet.waiting_bytes >= full_frame_bytes_ || outlet.is_a_lane_crowded;
    if (!is_full && due > now) return due;
    send_frame(outlet);
  }
  return now;
}

bool Gateway::settle_loans(Outlet& outlet) {
  if (outlet.loans.empty()) return true;
  if (!outlet.trunk.wire->drain_blocks()) return false;
  for (const Loan& loan : outlet.loans) {
    loan.lane->release(loan.bytes);
    sent_bytes_ += loan.bytes;
  }
  outlet.loans.clear();
  survey(outlet);
  return true;
}

void Gateway::survey(Outlet& outlet) const {
  outlet.waiting_bytes = 0;
  outlet.is_a_lane_crowded = false;
  for (const auto& lane : outlet.trunk.lanes) {
    const auto [older, newer] = lane->peek_all();
    const std::size_t bytes = older.size() + newer.size();
    outlet.waiting_bytes += bytes;
    outlet.is_a_lane_crowded |= 2 * bytes > ring_bytes_;
  }
}

void Gateway::send_frame(Outlet& outlet) {
  const auto& lanes = outlet.trunk.lanes;
  std::size_t room = full_frame_bytes_;
  parts_.clear();
  for (std::size_t visited = 0; visited < lanes.size() && room > 0; ++visited) {
    RingLink& lane = *lanes[outlet.next_lane];
    outlet.next_lane = (outlet.next_lane + 1) % lanes.size();
    for (const std::span<const std::byte> records : lane.peek_all()) {
      const std::size_t bytes = std::min(records.size(), room);
      if (bytes == 0) continue;
      parts_.push_back(records.first(bytes));
      outlet.loans.push_back({&lane, bytes});
      room -= bytes;
    }
  }
  outlet.trunk.wire->send_blocks(parts_);
  outlet.waiting_since = never;
}

}  // namespace relay
