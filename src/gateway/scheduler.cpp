#include "gateway/scheduler.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "gateway/network_link.hpp"
#include "gateway/turns.hpp"

namespace relay {
namespace {

constexpr Duration sample_interval = 1ms;
constexpr Duration shortest_look_interval = 50us;
constexpr Duration longest_first_look_interval = 5ms;
constexpr Duration longest_look_interval = 100ms;
/// Twice as long as a kernel holds back an acknowledgement.
constexpr Duration shortage_lasts = 80ms;

}  // namespace

// The others on a shared core keep the wire busy while this one waits.
Scheduler::Scheduler(const GatewaySizes& sizes, const CongestionWindow::Path& path,
                     Duration patience, int processes_per_core)
    : sizes_(sizes.for_sending()),
      packet_bytes_(path.packet_bytes),
      patience_(patience),
      shortest_wait_(shortest_look_interval * processes_per_core),
      quota_(sizes_, patience),
      window_(sizes_, path),
      queue_(path.gateways) {}

void Scheduler::resize(const GatewaySizes& sizes) {
  sizes_ = sizes.for_sending();
  quota_.resize(sizes_);
}

void Scheduler::note_written(std::size_t bytes) {
  queue_.note_written(bytes);
  written_at_ = never;
}

void Scheduler::set_time(Links links, Time now) {
  now_ = now;
  if (written_at_ == never) {
    written_at_ = now;
    for (NetworkLink* const link : links) link->queued_since_ = std::min(link->queued_since_, now);
  }
  if (now < next_sample_ || now >= written_at_ + patience_) return;
  next_sample_ = now + sample_interval;
  look_at_queue(links);
  queue_.note_sample(now, std::ranges::any_of(links, [&](const NetworkLink* link) {
                       return link->may_be_queued_ &&
                              now >= link->queued_since_ + InterfaceQueue::standing_time;
                     }));
}

std::size_t Scheduler::look_at_queue(Links links) const {
  std::size_t bytes = 0;
  for (NetworkLink* const link : links) bytes += link->look_at_queue(patience_);
  return bytes;
}

Time Scheduler::send(Links links, int turn) {
  int ready = 0;
  int unacknowledged = 0;
  for (const NetworkLink* const link : links) {
    ready += link->blocks_ready();
    unacknowledged += link->unacknowledged_.blocks;
  }
  const Time waiting_since = std::exchange(waiting_since_, never);
  if (ready == 0) return never;
  if (now_ < next_turn_) return next_turn_;
  const auto next_turn = [&] { return now_ < next_turn_ ? next_turn_ : never; };

  // Looking at acknowledgements costs system calls, so it waits until they stand in the way.
  const std::uint64_t writes_before = writes_;
  const bool may_suffice =
      ready + unacknowledged <= std::min(window_.blocks(), sizes_.link_credit());
  if (may_suffice && send_within_quota(links, turn)) return next_turn();
  if (waiting_since != never && now_ < next_look_) {
    waiting_since_ = waiting_since;
    return next_look_;
  }
  for (std::optional<std::uint64_t> seen; std::exchange(seen, writes_) != writes_;) {
    look_at_acknowledgements(links);
    if (send_within_quota(links, turn)) {
      last_wait_ = {};
      return next_turn();
    }
  }
  return plan_next_look(waiting_since, /*has_sent=*/writes_ != writes_before);
}

/// Each look is a wake-up, and a wait is likely to last as long as the one before it did.
Time Scheduler::plan_next_look(Time waiting_since, bool has_sent) {
  short_until_ = now_ + shortage_lasts;
  waiting_since_ = std::min(waiting_since, now_);
  if (has_sent) last_wait_ = now_ - std::exchange(waiting_since_, now_);
  const Duration first_wait =
      std::max(std::min(last_wait_ / 2, longest_first_look_interval), shortest_wait_);
  const Duration wait = std::max((now_ - waiting_since_) / 2, first_wait);
  next_look_ = now_ + std::min(wait, longest_look_interval);
  return next_look_;
}

/// A link that is within its standing blocks is in no other's way, unless the window is the limit.
void Scheduler::look_at_acknowledgements(Links links) const {
  for (NetworkLink* const link : links) {
    if (window_.is_congested() || link->unacknowledged_.blocks > sizes_.standing ||
        link->blocks_ready() > 0) {
      link->look_at_acknowledgements();
    }
  }
}

bool Scheduler::send_within_quota(Links links, int turn) {
  quota_.start_count(now_, window_.blocks(), window_.blocks() / 2);
  for (NetworkLink* const link : links) quota_.count(link->unacknowledged_);
  for (std::size_t passed = 0; passed < links.size();) {
    NetworkLink& link = *links[next_];
    int wanted = std::min(link.blocks_ready(), turn > 0 ? turn : sizes_.write);
    if (link.has_more_) wanted = in_whole_packets(wanted, sizes_.block_bytes, packet_bytes_);
    if (wanted > 0 && !has_room_in_queue(links, turn)) return true;
    const auto [blocks, keeps_its_turn] =
        wanted > 0 ? quota_.admit(link.unacknowledged_, wanted) : Quota::Answer{};
    if (keeps_its_turn) return false;
    if (blocks > 0) {
      link.transmit(blocks);
      ++writes_;
    }
    passed = blocks > 0 ? 0 : passed + 1;
    if (blocks == 0 || turn > 0) next_ = (next_ + 1) % links.size();
  }
  return std::ranges::none_of(links, &NetworkLink::blocks_ready);
}

bool Scheduler::has_room_in_queue(Links links, int turn) {
  if (turn == 0 || queue_.admits(look_at_queue(links), turn * sizes_.block_bytes)) return true;
  next_turn_ = now_ + queue_.time_to_drain();
  return false;
}

}  // namespace relay
