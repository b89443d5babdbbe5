#include "porter/porter.hpp"

#include <algorithm>
#include <numeric>

#include "link/footprint.hpp"
#include "porter/sorting.hpp"

namespace relay {
namespace {

// For each link, how much is written and how much is read before the caller gets its turn again.
constexpr std::size_t turn_sending_bytes = 32 << 10;
constexpr std::size_t turn_forwarding_bytes = 512 << 10;
constexpr std::size_t turn_pulling_bytes = 128 << 10;

/// Starts on the lines that the reader's own prefetch, some way ahead of it, will not ask for.
void read_ahead(std::span<const std::byte> records) {
  const std::size_t bytes = std::min(records.size(), detail::read_ahead_bytes);
  for (std::size_t offset = 0; offset < bytes; offset += Stage::line_bytes) {
    __builtin_prefetch(&records[offset]);
  }
}

std::uintptr_t address_of(const std::byte* byte) {
  return reinterpret_cast<std::uintptr_t>(byte);
}

}  // namespace

Porter::Porter(HopRoutes routes, LinkSet links, const FlushPolicy& policy)
    : routes_(std::move(routes)),
      gateway_(std::move(links.gateway)),
      pool_(std::move(links.pool)),
      intake_(std::move(links.intake)),
      links_(std::move(links.links)),
      policy_(policy),
      windows_(links_.size()),
      origins_(links_.size()),
      outgoing_(links_.size()),
      loads_(routes_.peers.size()),
      busy_links_(links_.size()),
      newly_opened_(links_.size()),
      forwarding_order_(links_.size()),
      awaited_links_(links_.size()),
      moved_links_(links_.size()),
      more_until_(links_.size()),
      widening_buffer_(routes_.senders.empty() ? 0 : widening_buffer_bytes) {
  std::iota(forwarding_order_.begin(), forwarding_order_.end(), std::size_t{0});
  for (const auto& link : links_) {
    stages_.push_back(link->outlasts_the_cache() ? std::make_unique<Stage>() : nullptr);
  }
}

void Porter::begin(std::uint64_t epoch, std::size_t item_bytes) {
  sent_items_ = taken();
  // A peer that began earlier may have pressed already.
  is_reading_ = true;
  cargo_ = {epoch, item_bytes, item_bytes + routes_.tag_bytes};
  open_windows_ = 0;
  open_escapes_ = 0;
  first_waiting_since_ = first_held_since_ = never;
  tails_due_ = never;
  sent_in_turn_bytes_ = 0;
  busy_links_.for_each([&](std::size_t link) {
    windows_[link] = {};
    origins_[link] = 0;
    newly_opened_.erase(link);
    // A promise that is still open must be taken back in this epoch.
    outgoing_[link] = {.has_promised_more = outgoing_[link].has_promised_more};
    if (!outgoing_[link].has_promised_more) busy_links_.erase(link);
  });
  // There may be hundreds of lanes, so each begins only when it is asked for room.
  if (has_lanes()) {
    if (intake_) intake_->begin(cargo_);
  } else if (pool_ && !gateway_ && is_flushed_ && links_with_more_ == 0) {
    have_links_begun_ = false;
    pool_->settle();
  } else {
    begin_links();
  }
}

void Porter::begin_links() {
  have_links_begun_ = true;
  for (const auto& link : links_) link->begin(cargo_);
}

bool Porter::is_dormant() {
  if (!have_links_begun_ && pool_->is_stirred()) begin_links();
  return !have_links_begun_;
}

void Porter::take_windows_back() {
  taken_ = taken();
  are_windows_lent_ = false;
}

void Porter::set_packing(bool is_on) {
  is_packing_ = is_on;
  if (!is_on) chooser_ = {};
  if (gateway_) gateway_->set_packing(is_on);
}

void Porter::set_time(Time now) {
  now_ = now;
  if (gateway_) gateway_->set_time(now);
}

bool Porter::renew_window(std::size_t link) {
  if (refill_window(link)) return true;
  if (outgoing_[link].window_start != nullptr) send_window(link, SendReason::full);
  if (has_lanes()) links_[link]->begin(cargo_);
  if (!have_links_begun_) begin_links();
  links_[link]->prefer(chooser_.form());
  const std::span<std::byte> room = links_[link]->reserve();
  load_of(link).is_full = room.empty();
  if (room.empty()) {
    refused_link_ = static_cast<std::uint16_t>(link);
    return false;
  }

  const Form& form = links_[link]->room_form();
  const std::size_t record_bytes = cargo_.in(form).record_bytes;
  outgoing_[link].window_start = room.data();
  outgoing_[link].form = form;
  move_window(link, room);
  if (stages_[link] && Stage::suits(room.size(), record_bytes)) {
    outgoing_[link].stage = stages_[link].get();
    move_window(link, stages_[link]->open(room, record_bytes));
  }
  note_opened(link);
  return true;
}

void Porter::note_opened(std::size_t link) {
  ++open_windows_;
  is_flushed_ = false;
  busy_links_.insert(link);
  newly_opened_.insert(link);
}

void Porter::write_pair(detail::Turn turn, detail::WordPair item) {
  if (is_packing_ && filled_bytes(turn.link) == 0) chooser_.note_sample(item.second);
  detail::WriteWindow& window = windows_[turn.link];
  if (detail::try_write(window, &item, sizeof item, turn.tag, cargo_.record_bytes)) return;
  write_escape(window, item, turn.tag, cargo_.record_bytes - detail::word_bytes);
  ++outgoing_[turn.link].escapes;
  ++open_escapes_;
}

bool Porter::has_had_its_turn() const {
  constexpr std::size_t fewest_links = 8;
  return !policy_.moves_in_batches &&
         sent_in_turn_bytes_ >= std::max(routes_.peers.size(), fewest_links) * turn_sending_bytes;
}

Time Porter::flush(bool is_more_coming) {
  Time next_flush = never;
  if (is_more_coming) {
    next_flush = send_overdue_windows();
  } else if (!std::exchange(is_flushed_, true)) {
    busy_links_.for_each([&](std::size_t link) {
      if (!has_unsent(link) && !outgoing_[link].has_promised_more) return;
      send_window(link, SendReason::last);
      if (outgoing_[link].held_since != never) {
        tails_due_ =
            std::min(tails_due_, now_ + policy_.wait_for_one_of(links_.size(), has_lanes()));
      }
    });
    first_waiting_since_ = never;
  }
  if (now_ >= tails_due_) press_held_tails();
  sent_in_turn_bytes_ = 0;
  pulled_in_turn_bytes_ = 0;
  return std::min(next_flush, tails_due_);
}

void Porter::flush_now() {
  flush(/*is_more_coming=*/false);
  press_held_tails();
}

void Porter::press_held_tails() {
  tails_due_ = never;
  busy_links_.for_each([&](std::size_t link) {
    const Outgoing& outgoing = outgoing_[link];
    if (outgoing.held_since != never && !outgoing.has_promised_more) {
      send_window(link, SendReason::last);
    }
  });
}

Time Porter::serve() {
  const Time next_waking = pool_ ? wake_writers() : never;
  const Time next_serving = gateway_ ? gateway_->serve() : never;
  if (intake_ && has_lanes()) intake_->wake_gateways();
  // The blocks of lanes come back from the hop after them.
  const bool returns_blocks = intake_ && !has_lanes();
  return std::min(
      {next_waking, next_serving, returns_blocks ? intake_->wake_writers(now_) : never});
}

Time Porter::mend(Time now) {
  if (!gateway_ || !gateway_->mend(now)) return never;
  set_time(now);
  return serve();
}

Time Porter::wake_writers() {
  pool_->wake_writers();
  if (now_ >= passed_over_due_) pool_->wake_passed_over();
  passed_over_due_ =
      pool_->has_passed_over() ? std::min(passed_over_due_, now_ + policy_.longest_wait) : never;
  return passed_over_due_;
}

Time Porter::send_overdue_windows() {
  if (is_flushed_) return never;
  newly_opened_.for_each([&](std::size_t link) {
    if (!has_unsent(link)) return;
    newly_opened_.erase(link);
    outgoing_[link].waiting_since = now_;
    first_waiting_since_ = std::min(first_waiting_since_, now_);
  });
  const Duration window_wait = policy_.wait_for_one_of(open_windows_, intake_ != nullptr);
  if (due_time(first_waiting_since_, first_held_since_, window_wait) <= now_) {
    first_waiting_since_ = first_held_since_ = never;
    busy_links_.for_each([&](std::size_t link) {
      const Outgoing& outgoing = outgoing_[link];
      if (due_time(outgoing.waiting_since, outgoing.held_since, window_wait) <= now_) {
        send_window(link, SendReason::overdue);
      }
      first_waiting_since_ = std::min(first_waiting_since_, outgoing.waiting_since);
      first_held_since_ = std::min(first_held_since_, outgoing.held_since);
    });
  }
  return due_time(first_waiting_since_, first_held_since_, window_wait);
}

Time Porter::due_time(Time waiting_since, Time held_since, Duration window_wait) const {
  return std::min(waiting_since == never ? never : waiting_since + window_wait,
                  held_since == never ? never : held_since + policy_.batch_wait);
}

std::uint64_t Porter::count_taken() const {
  if (open_windows_ == 0) return sent_items_;
  // The windows of each form share one division.
  std::size_t wide_bytes = 0;
  std::size_t narrow_bytes = 0;
  busy_links_.for_each([&](std::size_t link) {
    const bool is_narrow = windows_[link].narrow_end > windows_[link].end;
    narrow_bytes += is_narrow ? filled_bytes(link) : 0;
    wide_bytes += is_narrow ? 0 : filled_bytes(link);
  });
  const std::size_t narrow_records =
      narrow_bytes == 0 ? 0 : narrow_bytes / (cargo_.record_bytes - detail::word_bytes);
  return sent_items_ + wide_bytes / cargo_.record_bytes + narrow_records -
         open_escapes_ * Form::escape_extra_records;
}

std::uint64_t Porter::activity() const {
  // Sent items count too, since a window that leaves for this very process rings no doorbell.
  return passed_on_ + sent_items_ + (gateway_ ? gateway_->activity() : 0);
}

void Porter::forward_to(Porter& next) {
  if (has_lanes()) return forward_blocks(next);
  if (!has_left_some_ && !is_time_to_read()) return;
  is_reading_ = false;
  has_left_some_ = false;
  std::size_t unmoved = 0;
  std::size_t moved = 0;
  for (const std::size_t link : forwarding_order_) {
    if (forward_link(link, next)) {
      moved_links_[moved++] = link;
    } else {
      forwarding_order_[unmoved++] = link;
    }
  }
  std::copy_n(moved_links_.data(), moved, forwarding_order_.data() + unmoved);
}

void Porter::forward_now(Porter& next, Rank self) {
  if (has_lanes()) return forward_blocks(next);
  const auto own = std::ranges::find(routes_.peers, self);
  if (own == routes_.peers.end() || is_dormant()) return;
  const auto link = static_cast<std::size_t>(own - routes_.peers.begin());
  if (peek(link).empty()) return;
  // In the usual order first, or a caller that keeps flushing would starve those who wait for room.
  is_reading_ = true;
  forward_to(next);
  while (has_left_some_ && forward_link(link, next)) {
  }
}

bool Porter::next_arrivals(detail::PullState& pull) {
  release_arrivals(pull);
  const std::span<const std::byte> records = widened_.empty() ? find_arrivals() : widened_;
  if (records.empty()) return false;
  const std::vector<Rank>& senders = routes_.senders[reading_link_];
  pulled_in_turn_bytes_ += records.size();
  arrivals_start_ = records.data();
  pull = {.next = records.data(),
          .end = records.data() + records.size(),
          .senders = senders.data(),
          .record_bytes = cargo_.record_bytes,
          .tag_mask = static_cast<detail::Tag>(senders.size() - 1)};
  return true;
}

std::span<const std::byte> Porter::find_arrivals() {
  if (!is_time_to_read()) return {};
  if (pulled_in_turn_bytes_ < turn_pulling_bytes * links_.size()) {
    for (std::size_t visited = 0; visited < links_.size(); ++visited) {
      const bool goes_on = std::exchange(keeps_its_turn_, false);
      if (!goes_on) reading_link_ = link_after(reading_link_);
      const std::span<const std::byte> records = peek(reading_link_);
      if (records.empty()) continue;
      if (!goes_on) read_ahead(records);
      return links_[reading_link_]->peeked_form().is_narrow ? take_widened(records) : records;
    }
    is_reading_ = false;
  }
  pulled_in_turn_bytes_ = 0;
  return {};
}

void Porter::release_arrivals(detail::PullState& pull) {
  const std::size_t records = pulled_from(pull);
  passed_on_ += records;
  if (!widened_.empty()) {
    widened_ = widened_.subspan(records * cargo_.record_bytes);
  } else if (arrivals_start_ != nullptr) {
    if (records > 0) links_[reading_link_]->release(records * cargo_.record_bytes);
    // An item that was put back must be the next one pulled.
    keeps_its_turn_ = pull.next != pull.end;
  }
  arrivals_start_ = pull.next = pull.end = nullptr;
}

std::size_t Porter::pulled_from(const detail::PullState& pull) const {
  // An idle turn asks several times, and a division is slow.
  if (pull.next == arrivals_start_) return 0;
  return static_cast<std::size_t>(pull.next - arrivals_start_) / cargo_.record_bytes;
}

Time Porter::expects_more_until() const {
  if (has_lanes()) return intake_ ? intake_->expects_more_until() : Time{};
  return links_with_more_ == 0 ? Time{} : std::ranges::max(more_until_);
}

bool Porter::has_arrivals() {
  if (has_lanes()) return intake_ && intake_->has_arrivals();
  if (is_dormant()) return false;
  has_peeked_ = true;
  return !widened_.empty() ||
         std::ranges::any_of(links_, [](const auto& link) { return !link->peek().empty(); });
}

bool Porter::has_arrivals(std::size_t link) {
  has_peeked_ = true;
  return !is_dormant() && !links_[link]->peek().empty();
}

bool Porter::holds_items() {
  if (taken() != sent_items_) return true;
  if (is_dormant()) return false;
  // What a lane has sent is with its gateway.
  return (!has_lanes() && !std::ranges::all_of(links_, &Link::drain)) || has_arrivals();
}

std::optional<FaultyLink> Porter::find_fault() {
  // A neighbour that has let go shows on the last hop, which has the same peers.
  if (has_lanes()) {
    const auto writer = intake_ ? intake_->mismatched_writer() : std::nullopt;
    if (!writer) return std::nullopt;
    return FaultyLink{routes_.peers[*writer], LinkFault::mismatched};
  }
  // A link within the node finds a fault only when it is read.
  if (!gateway_ && !std::exchange(has_peeked_, false)) return std::nullopt;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    const LinkFault fault = links_[link]->fault();
    if (fault != LinkFault::none) return FaultyLink{routes_.peers[link], fault};
  }
  return std::nullopt;
}

/// On a shared core each turn starts with cold caches, so items are left to pile up for a long one.
bool Porter::is_time_to_read() {
  if (is_dormant()) {
    is_reading_ = false;
    return false;
  }
  if (is_reading_ || !policy_.moves_in_batches) return true;
  // The links of a pool all give the same answer.
  is_reading_ =
      pool_ && !gateway_ ? pool_->take_pressing() : std::ranges::any_of(links_, &Link::is_pressing);
  return is_reading_;
}

std::span<const std::byte> Porter::peek(std::size_t link) {
  const std::span<const std::byte> records = links_[link]->peek();
  has_peeked_ = true;
  Time& more_until = more_until_[link];
  const bool had_more = more_until != Time{};
  // Only a shared core gains from hearing of a stream before its first items.
  const bool has_more =
      !records.empty() || ((had_more || policy_.moves_in_batches) && links_[link]->has_more());
  if (!has_more && !had_more) return records;
  links_with_more_ += static_cast<int>(has_more) - static_cast<int>(had_more);
  if (!has_more) {
    more_until = {};
  } else if (!had_more || !records.empty()) {
    more_until = now_ + policy_.promise_lasts();
  }
  return records;
}

std::size_t Porter::filled_bytes(std::size_t link) const {
  return address_of(windows_[link].next) - origins_[link];
}

std::size_t Porter::filled_items(std::size_t link) const {
  const Outgoing& outgoing = outgoing_[link];
  const std::size_t records = filled_bytes(link) / cargo_.in(outgoing.form).record_bytes;
  return records - outgoing.escapes * Form::escape_extra_records;
}

void Porter::move_window(std::size_t link, std::span<std::byte> room) {
  const Form& form = outgoing_[link].form;
  detail::WriteWindow& window = windows_[link];
  window.next = window.end = window.narrow_end = room.data();
  (form.is_narrow ? window.narrow_end : window.end) += room.size();
  window.constant = form.constant;
  const Stage* const stage = outgoing_[link].stage;
  origins_[link] =
      address_of(room.data()) - (stage != nullptr ? stage->filled_bytes(room.data()) : 0);
}

bool Porter::refill_window(std::size_t link) {
  if (outgoing_[link].stage == nullptr) return false;
  const std::span<std::byte> room = outgoing_[link].stage->refill(windows_[link].next);
  move_window(link, room);
  return !room.empty();
}

void Porter::send_window(std::size_t link, SendReason reason) {
  const std::size_t bytes = filled_bytes(link);
  const std::size_t items = filled_items(link);
  chooser_.note_window(outgoing_[link].form, items, outgoing_[link].escapes);
  if (Stage* const stage = outgoing_[link].stage) stage->close(windows_[link].next);
  links_[link]->note_escapes(outgoing_[link].escapes);
  const Holding holding = links_[link]->send(bytes, reason);
  count_sent(link, bytes, items);
  close_window(link, reason, holding);
}

void Porter::count_sent(std::size_t link, std::size_t bytes, std::size_t items) {
  sent_in_turn_bytes_ += bytes;
  sent_items_ += items;
  load_of(link).sent_bytes += bytes;
}

void Porter::close_window(std::size_t link, SendReason reason, Holding holding) {
  if (outgoing_[link].window_start != nullptr || outgoing_[link].has_adopted) --open_windows_;
  windows_[link] = {};
  origins_[link] = 0;
  open_escapes_ -= outgoing_[link].escapes;
  newly_opened_.erase(link);
  const Time held_since = holding == Holding::nothing ? never
                          : holding == Holding::begun ? now_
                                                      : std::min(outgoing_[link].held_since, now_);
  outgoing_[link] = {.held_since = held_since, .has_promised_more = reason != SendReason::last};
  first_held_since_ = std::min(first_held_since_, held_since);
  if (held_since == never && reason == SendReason::last) {
    busy_links_.erase(link);
  } else {
    busy_links_.insert(link);
  }
}

std::span<const std::byte> Porter::take_widened(std::span<const std::byte> records) {
  const Moved moved =
      widen(records, cargo_, links_[reading_link_]->peeked_form(), widening_buffer_);
  release(reading_link_, moved);
  keeps_its_turn_ = moved.bytes < records.size();
  widened_ = std::span{widening_buffer_}.first(moved.items * cargo_.record_bytes);
  return widened_;
}

void Porter::release(std::size_t link, const Moved& moved) {
  if (moved.bytes > 0) links_[link]->release(moved.bytes);
  if (moved.is_cut_short) links_[link]->note_damage();
}

void Porter::forward_blocks(Porter& next) {
  if (!intake_) return;
  intake_->look(now_);
  const std::vector<std::uint16_t>& exits = routes_.by_lanes.exits;
  while (const auto delivery = intake_->next()) {
    next.load_of(exits[delivery->exit]).is_full = intake_->is_awaited(delivery->exit);
    next.adopt(exits[delivery->exit], *delivery);
    passed_on_ += delivery->items;
  }
}

void Porter::adopt(std::size_t link, const LaneIntake::Delivery& delivery) {
  count_sent(link, delivery.block->payload.size(), delivery.items);
  taken_ += delivery.items;
  is_flushed_ = false;
  const Holding holding =
      static_cast<LaneExit&>(*links_[link]).adopt(*delivery.block, delivery.is_full);
  if (delivery.is_full) {
    close_window(link, SendReason::full, holding);
  } else if (!std::exchange(outgoing_[link].has_adopted, true)) {
    note_opened(link);
  }
}

bool Porter::forward_link(std::size_t link, Porter& next) {
  const std::uint64_t passed_on_before = passed_on_;
  std::size_t moved_bytes = 0;
  next.refused_link_.reset();
  for (auto records = peek(link); !records.empty(); records = peek(link)) {
    Moved moved;
    if (moved_bytes < turn_forwarding_bytes) {
      read_ahead(records);
      moved = sort_onto(next, records, cargo_, links_[link]->peeked_form(), routes_.turns[link]);
    }
    release(link, moved);
    passed_on_ += moved.items;
    next.taken_ += moved.items;
    moved_bytes += moved.bytes;
    if (moved.bytes < records.size()) {
      has_left_some_ = true;
      break;
    }
  }
  awaited_links_[link] = next.refused_link_;
  return passed_on_ != passed_on_before;
}

}  // namespace relay
