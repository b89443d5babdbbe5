#include "porter/porter.hpp"

#include <algorithm>

namespace relay {
namespace {

/// How many buffers one link may supply before the caller gets its turn again: about a ring's
/// worth.
constexpr std::size_t buffers_per_turn = 4;

/// Starts on the lines that the reader's own prefetch, some way ahead of it, will not ask for.
void read_ahead(std::span<const std::byte> records) {
  const std::size_t bytes = std::min(records.size(), detail::read_ahead_bytes);
  for (std::size_t offset = 0; offset < bytes; offset += Stage::line_bytes) {
    __builtin_prefetch(&records[offset]);
  }
}

}  // namespace

Porter::Porter(HopRoutes routes, std::vector<std::unique_ptr<Link>> links)
    : routes_(std::move(routes)),
      links_(std::move(links)),
      windows_(links_.size()),
      outgoing_(links_.size()),
      loads_(links_.size()),
      promises_(links_.size()) {
  for (const auto& link : links_) {
    stages_.push_back(link->outlasts_the_cache() ? std::make_unique<Stage>() : nullptr);
  }
}

void Porter::begin(std::uint64_t epoch, std::size_t item_bytes) {
  taken_in_earlier_epochs_ = taken();
  sent_bytes_ = 0;
  cargo_ = {epoch, item_bytes, item_bytes + routes_.tag_bytes};
  flush_timer_ = FlushTimer{crowding_};
  if (expects_more()) promises_ = Promises{links_.size()};
  open_windows_ = 0;
  windows_sent_ = 0;
  std::ranges::fill(windows_, detail::WriteWindow{});
  std::ranges::fill(outgoing_, Outgoing{});
  for (const auto& link : links_) link->begin(cargo_);
}

bool Porter::renew_window(std::size_t link) {
  if (refill_window(link)) return true;
  send_window(link, /*has_more=*/true);
  const std::span<std::byte> room = links_[link]->reserve();
  loads_[link].is_full = room.empty();
  if (room.empty()) return false;
  outgoing_[link].window_start = room.data();
  windows_[link] = {room.data(), room.data() + room.size()};
  if (stages_[link] && Stage::suits(room.size(), cargo_.record_bytes)) {
    outgoing_[link].stage = stages_[link].get();
    windows_[link] = stages_[link]->open(room, cargo_.record_bytes);
  }
  ++open_windows_;
  return true;
}

bool Porter::has_had_its_turn() const {
  constexpr std::size_t fewest_windows = 8;
  return crowding_ == 1 && windows_sent_ >= std::max(links_.size(), fewest_windows);
}

Time Porter::flush(Time now, Haste haste) {
  flush_timer_.observe(now, (taken() - taken_in_earlier_epochs_) * cargo_.record_bytes);
  promises_.review(now, flush_timer_.patience());
  Time next_flush = never;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (filled_bytes(link) == 0) {
      links_[link]->drain();
      continue;
    }
    Time& waiting_since = outgoing_[link].waiting_since;
    waiting_since = std::min(waiting_since, now);
    const Time due = flush_timer_.due(waiting_since, haste);
    if (due <= now) {
      send_window(link, /*has_more=*/false);
    } else {
      next_flush = std::min(next_flush, due);
    }
  }
  windows_sent_ = 0;
  arrivals_in_a_row_ = 0;
  return next_flush;
}

std::uint64_t Porter::taken() const {
  std::uint64_t bytes = sent_bytes_;
  if (open_windows_ > 0) {
    for (std::size_t link = 0; link < links_.size(); ++link) bytes += filled_bytes(link);
  }
  return taken_in_earlier_epochs_ + bytes / cargo_.record_bytes;
}

void Porter::forward_to(Porter& next) {
  if (!is_time_to_read()) return;
  is_reading_ = false;
  std::size_t link = reading_link_;
  for (std::size_t visited = 0; visited < links_.size(); ++visited) {
    const bool has_moved = forward_link(link, next);
    link = link_after(link);
    if (has_moved) reading_link_ = link;
  }
}

bool Porter::next_arrivals(detail::PullState& pull) {
  release_arrivals(pull);
  if (!is_time_to_read()) return false;
  if (++arrivals_in_a_row_ <= buffers_per_turn * links_.size()) {
    for (std::size_t visited = 0; visited < links_.size(); ++visited) {
      reading_link_ = link_after(reading_link_);
      const std::span<const std::byte> records = links_[reading_link_]->peek();
      if (records.empty()) continue;
      const std::vector<Rank>& senders = routes_.senders[reading_link_];
      read_ahead(records);
      promises_.note(reading_link_, links_[reading_link_]->has_more());
      arrivals_start_ = records.data();
      pull = {.next = records.data(),
              .end = records.data() + records.size(),
              .senders = senders.data(),
              .record_bytes = cargo_.record_bytes,
              .tag_mask = static_cast<detail::Tag>(senders.size() - 1)};
      return true;
    }
    is_reading_ = false;
  }
  arrivals_in_a_row_ = 0;
  return false;
}

void Porter::release_arrivals(detail::PullState& pull) {
  if (const std::size_t records = pulled_from(pull); records > 0) {
    links_[reading_link_]->release(records * cargo_.record_bytes);
    passed_on_ += records;
  }
  // An item that was put back must be the next one pulled, so its link keeps the turn.
  if (pull.next != pull.end) reading_link_ = (reading_link_ + links_.size() - 1) % links_.size();
  arrivals_start_ = pull.next = pull.end = nullptr;
}

std::size_t Porter::pulled_from(const detail::PullState& pull) const {
  return static_cast<std::size_t>(pull.next - arrivals_start_) / cargo_.record_bytes;
}

bool Porter::holds_items() {
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (filled_bytes(link) > 0 || !links_[link]->drain() || !links_[link]->peek().empty()) {
      return true;
    }
  }
  return false;
}

std::optional<FaultyLink> Porter::find_fault() const {
  for (std::size_t link = 0; link < links_.size(); ++link) {
    const LinkFault fault = links_[link]->fault();
    if (fault != LinkFault::none) return FaultyLink{routes_.peers[link], fault};
  }
  return std::nullopt;
}

/// On a shared core each turn starts with cold caches, so items are left to pile up for a long one.
bool Porter::is_time_to_read() {
  is_reading_ = is_reading_ || crowding_ == 1 || std::ranges::any_of(links_, &Link::is_pressing);
  return is_reading_;
}

std::size_t Porter::filled_bytes(std::size_t link) const {
  if (const Stage* const stage = outgoing_[link].stage) {
    return stage->filled_bytes(windows_[link].next);
  }
  return static_cast<std::size_t>(windows_[link].next - outgoing_[link].window_start);
}

bool Porter::refill_window(std::size_t link) {
  if (outgoing_[link].stage == nullptr) return false;
  windows_[link] = outgoing_[link].stage->refill(windows_[link]);
  return windows_[link].next != windows_[link].end;
}

void Porter::send_window(std::size_t link, bool has_more) {
  if (outgoing_[link].window_start == nullptr) return;
  --open_windows_;
  if (const std::size_t bytes = filled_bytes(link); bytes > 0) {
    if (Stage* const stage = outgoing_[link].stage) stage->close(windows_[link].next);
    has_more ? links_[link]->send_with_more(bytes) : links_[link]->send(bytes);
    ++windows_sent_;
    sent_bytes_ += bytes;
    loads_[link].sent_bytes += bytes;
  }
  windows_[link] = {};
  // What the link holds back leaves with the next window, which must therefore inherit its age.
  const bool is_held = links_[link]->is_holding_back();
  outgoing_[link] = {.waiting_since = is_held ? outgoing_[link].waiting_since : never};
}

template <std::size_t ItemBytes>
std::size_t Porter::sort_onto(Porter& next, std::span<const std::byte> records,
                              std::span<const detail::Turn> turns) const {
  // In locals, because the compiler must assume that every byte written could change a member.
  const std::size_t item_bytes = ItemBytes != 0 ? ItemBytes : cargo_.item_bytes;
  const std::size_t in_bytes = cargo_.record_bytes;
  const std::size_t out_bytes = next.record_bytes();
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  detail::WriteWindow* const windows = next.windows();

  const std::byte* record = records.data();
  for (const std::byte* const end = record + records.size(); record != end; record += in_bytes) {
    __builtin_prefetch(record + detail::read_ahead_bytes);
    const detail::Turn turn = turns[detail::read_tag(record, item_bytes, tag_mask)];
    detail::WriteWindow& window = windows[turn.link];
    if (window.next == window.end && !next.renew_window(turn.link)) [[unlikely]] {
      break;
    }
    detail::write_record(window, record, item_bytes, turn.tag, out_bytes);
  }
  return static_cast<std::size_t>(record - records.data());
}

bool Porter::forward_link(std::size_t link, Porter& next) {
  const auto sort = [&](std::span<const std::byte> records) {
    switch (cargo_.item_bytes) {
      case 8:
        return sort_onto<8>(next, records, routes_.turns[link]);
      case 16:
        return sort_onto<16>(next, records, routes_.turns[link]);
      case 32:
        return sort_onto<32>(next, records, routes_.turns[link]);
      default:
        return sort_onto<0>(next, records, routes_.turns[link]);
    }
  };

  const std::uint64_t passed_on_before = passed_on_;
  for (std::size_t buffer = 0; buffer < buffers_per_turn; ++buffer) {
    const std::span<const std::byte> records = links_[link]->peek();
    if (records.empty()) break;
    read_ahead(records);
    promises_.note(link, links_[link]->has_more());
    const std::size_t moved = sort(records);
    if (moved == 0) break;
    links_[link]->release(moved);
    passed_on_ += moved / cargo_.record_bytes;
    if (moved < records.size()) break;
  }
  return passed_on_ != passed_on_before;
}

}  // namespace relay
