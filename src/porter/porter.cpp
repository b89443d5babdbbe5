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

}  // namespace

Porter::Porter(HopRoutes routes, LinkSet links, const FlushPolicy& policy)
    : routes_(std::move(routes)),
      gateway_(std::move(links.gateway)),
      pool_(std::move(links.pool)),
      links_(std::move(links.links)),
      policy_(policy),
      may_narrow_(links.may_narrow),
      windows_(links_.size()),
      outgoing_(links_.size()),
      loads_(links_.size()),
      forwarding_order_(links_.size()),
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
  tails_due_ = never;
  sent_in_turn_bytes_ = 0;
  std::ranges::fill(windows_, detail::WriteWindow{});
  // A promise that is still open must be taken back in this epoch.
  for (Outgoing& outgoing : outgoing_) outgoing = {.has_promised_more = outgoing.has_promised_more};
  for (const auto& link : links_) link->begin(cargo_);
}

void Porter::set_time(Time now) {
  now_ = now;
  if (gateway_) gateway_->set_time(now);
}

bool Porter::renew_window(std::size_t link) {
  if (refill_window(link)) return true;
  if (outgoing_[link].window_start != nullptr) send_window(link, SendReason::full);
  links_[link]->prefer(chooser_.form());
  const std::span<std::byte> room = links_[link]->reserve();
  loads_[link].is_full = room.empty();
  if (room.empty()) return false;

  const Form& form = links_[link]->room_form();
  const std::size_t record_bytes = cargo_.in(form).record_bytes;
  outgoing_[link].window_start = room.data();
  outgoing_[link].form = form;
  move_window(link, room);
  if (stages_[link] && Stage::suits(room.size(), record_bytes)) {
    outgoing_[link].stage = stages_[link].get();
    move_window(link, stages_[link]->open(room, record_bytes));
  }
  ++open_windows_;
  is_flushed_ = false;
  return true;
}

void Porter::write_pair(detail::Turn turn, detail::WordPair item) {
  if (may_narrow_ && filled_bytes(turn.link) == 0) chooser_.note_sample(item.second);
  detail::WriteWindow& window = windows_[turn.link];
  if (detail::try_write(window, &item, sizeof item, turn.tag, cargo_.record_bytes)) return;
  write_escape(window, item, turn.tag, cargo_.record_bytes - detail::word_bytes);
  ++outgoing_[turn.link].escapes;
}

bool Porter::has_had_its_turn() const {
  constexpr std::size_t fewest_links = 8;
  return !policy_.moves_in_batches &&
         sent_in_turn_bytes_ >= std::max(links_.size(), fewest_links) * turn_sending_bytes;
}

Time Porter::flush(bool is_more_coming) {
  Time next_flush = never;
  if (is_more_coming) {
    next_flush = send_overdue_windows();
  } else if (!std::exchange(is_flushed_, true)) {
    for (std::size_t link = 0; link < links_.size(); ++link) {
      if (filled_bytes(link) > 0 || outgoing_[link].has_promised_more) {
        send_window(link, SendReason::last);
        if (outgoing_[link].held_since != never) {
          tails_due_ = std::min(tails_due_, now_ + policy_.wait_for_one_of(links_.size()));
        }
      }
    }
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
  for (std::size_t link = 0; link < links_.size(); ++link) {
    const Outgoing& outgoing = outgoing_[link];
    if (outgoing.held_since != never && !outgoing.has_promised_more) {
      send_window(link, SendReason::last);
    }
  }
}

Time Porter::serve() {
  const Time next_waking = pool_ ? wake_writers() : never;
  return std::min(next_waking, gateway_ ? gateway_->serve() : never);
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
  const Duration longest_wait = policy_.wait_for_one_of(open_windows_);
  Time next_due = never;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    Outgoing& outgoing = outgoing_[link];
    Time due = outgoing.held_since == never ? never : outgoing.held_since + policy_.batch_wait;
    if (filled_bytes(link) > 0) {
      outgoing.waiting_since = std::min(outgoing.waiting_since, now_);
      due = std::min(due, outgoing.waiting_since + longest_wait);
    }
    if (due <= now_) {
      send_window(link, SendReason::overdue);
    } else {
      next_due = std::min(next_due, due);
    }
  }
  return next_due;
}

std::uint64_t Porter::taken() const {
  if (open_windows_ == 0) return sent_items_;
  // Wide windows share one division, since this runs several times a turn.
  std::uint64_t items = sent_items_;
  std::size_t wide_bytes = 0;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (outgoing_[link].form.is_narrow) {
      items += filled_items(link);
    } else {
      wide_bytes += filled_bytes(link);
    }
  }
  return items + wide_bytes / cargo_.record_bytes;
}

std::uint64_t Porter::activity() const {
  // Sent items count too, since a window that leaves for this very process rings no doorbell.
  return passed_on_ + sent_items_ + (gateway_ ? gateway_->activity() : 0);
}

void Porter::forward_to(Porter& next) {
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
  const auto own = std::ranges::find(routes_.peers, self);
  if (own == routes_.peers.end()) return;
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
      if (!std::exchange(keeps_its_turn_, false)) reading_link_ = link_after(reading_link_);
      const std::span<const std::byte> records = peek(reading_link_);
      if (records.empty()) continue;
      read_ahead(records);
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
  return static_cast<std::size_t>(pull.next - arrivals_start_) / cargo_.record_bytes;
}

Time Porter::expects_more_until() const {
  return links_with_more_ == 0 ? Time{} : std::ranges::max(more_until_);
}

bool Porter::has_arrivals() {
  has_peeked_ = true;
  return !widened_.empty() ||
         std::ranges::any_of(links_, [](const auto& link) { return !link->peek().empty(); });
}

bool Porter::holds_items() {
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (filled_bytes(link) > 0 || !links_[link]->drain()) return true;
  }
  return has_arrivals();
}

std::optional<FaultyLink> Porter::find_fault() {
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
  if (is_reading_ || !policy_.moves_in_batches) return true;
  // The links of a pool all give the same answer.
  const std::size_t to_ask = pool_ && !gateway_ ? 1 : links_.size();
  is_reading_ = std::ranges::any_of(std::span{links_}.first(to_ask), &Link::is_pressing);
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
    more_until = now_ + policy_.batch_wait + policy_.longest_wait;
  }
  return records;
}

std::size_t Porter::filled_bytes(std::size_t link) const {
  if (const Stage* const stage = outgoing_[link].stage) {
    return stage->filled_bytes(windows_[link].next);
  }
  return static_cast<std::size_t>(windows_[link].next - outgoing_[link].window_start);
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
  const Holding holding = links_[link]->send(bytes, reason);
  count_sent(link, bytes, items);
  close_window(link, reason, holding);
}

void Porter::count_sent(std::size_t link, std::size_t bytes, std::size_t items) {
  sent_in_turn_bytes_ += bytes;
  sent_items_ += items;
  loads_[link].sent_bytes += bytes;
}

void Porter::close_window(std::size_t link, SendReason reason, Holding holding) {
  if (outgoing_[link].window_start != nullptr) --open_windows_;
  windows_[link] = {};
  const Time held_since = holding == Holding::nothing ? never
                          : holding == Holding::begun ? now_
                                                      : std::min(outgoing_[link].held_since, now_);
  outgoing_[link] = {.held_since = held_since, .has_promised_more = reason != SendReason::last};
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

bool Porter::forward_link(std::size_t link, Porter& next) {
  const std::uint64_t passed_on_before = passed_on_;
  std::size_t moved_bytes = 0;
  for (auto records = peek(link); !records.empty(); records = peek(link)) {
    Moved moved;
    if (moved_bytes < turn_forwarding_bytes) {
      read_ahead(records);
      moved = sort_onto(next, records, cargo_, links_[link]->peeked_form(), routes_.turns[link]);
    }
    release(link, moved);
    passed_on_ += moved.items;
    moved_bytes += moved.bytes;
    if (moved.bytes < records.size()) {
      has_left_some_ = true;
      break;
    }
  }
  return passed_on_ != passed_on_before;
}

}  // namespace relay
