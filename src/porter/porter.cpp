#include "porter/porter.hpp"

#include <algorithm>

namespace relay {
namespace {

/// How many buffers one link may supply before the caller gets its turn again: about a ring's
/// worth.
constexpr std::size_t buffers_per_turn = 4;

}  // namespace

Porter::Porter(HopRoutes routes, std::vector<std::unique_ptr<Link>> links)
    : routes_(std::move(routes)),
      links_(std::move(links)),
      windows_(links_.size()),
      outgoing_(links_.size()),
      loads_(links_.size()) {}

void Porter::begin(std::uint64_t epoch, std::size_t item_bytes) {
  taken_in_earlier_epochs_ = taken();
  sent_bytes_ = 0;
  cargo_ = {epoch, item_bytes, item_bytes + routes_.tag_bytes};
  flush_timer_ = FlushTimer{crowding_};
  open_windows_ = 0;
  std::ranges::fill(windows_, detail::WriteWindow{});
  std::ranges::fill(outgoing_, Outgoing{});
  for (const auto& link : links_) link->begin(cargo_);
}

detail::WriteFormat Porter::write_format() const {
  // The fewer the windows, the faster each fills, and the further ahead a request must go to be in
  // time.
  constexpr std::size_t ahead_in_all_bytes = 8192;
  return {cargo_.record_bytes,
          std::clamp<std::size_t>(ahead_in_all_bytes / links_.size(), 256, 1024)};
}

bool Porter::renew_window(std::size_t link) {
  send_window(link);
  const std::span<std::byte> room = links_[link]->reserve();
  loads_[link].is_full = room.empty();
  if (room.empty()) return false;
  outgoing_[link].window_start = room.data();
  windows_[link] = {room.data(), room.data() + room.size()};
  ++open_windows_;
  return true;
}

Time Porter::flush(Time now, Haste haste) {
  flush_timer_.observe(now, (taken() - taken_in_earlier_epochs_) * cargo_.record_bytes);
  Time next_flush = never;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (filled_bytes(link) == 0) {
      links_[link]->drain();
      continue;
    }
    Time& waiting_since = outgoing_[link].waiting_since;
    waiting_since = std::min(waiting_since, now);
    const Time due = flush_timer_.due(waiting_since, haste);
    if (due <= now || windows_[link].next == windows_[link].end) {
      send_window(link);
    } else {
      next_flush = std::min(next_flush, due);
    }
  }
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
  std::size_t link = reading_link_;
  for (std::size_t visited = 0; visited < links_.size(); ++visited) {
    const bool has_moved = forward_link(link, next);
    link = link_after(link);
    if (has_moved) reading_link_ = link;
  }
}

bool Porter::next_arrivals(detail::PullState& pull) {
  release_arrivals(pull);
  if (++arrivals_in_a_row_ <= buffers_per_turn * links_.size()) {
    for (std::size_t visited = 0; visited < links_.size(); ++visited) {
      reading_link_ = link_after(reading_link_);
      const std::span<const std::byte> records = links_[reading_link_]->peek();
      if (records.empty()) continue;
      const std::vector<Rank>& senders = routes_.senders[reading_link_];
      arrivals_start_ = records.data();
      pull = {.next = records.data(),
              .end = records.data() + records.size(),
              .senders = senders.data(),
              .record_bytes = cargo_.record_bytes,
              .tag_mask = static_cast<detail::Tag>(senders.size() - 1)};
      return true;
    }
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

std::size_t Porter::filled_bytes(std::size_t link) const {
  return static_cast<std::size_t>(windows_[link].next - outgoing_[link].window_start);
}

void Porter::send_window(std::size_t link) {
  if (outgoing_[link].window_start == nullptr) return;
  --open_windows_;
  if (const std::size_t bytes = filled_bytes(link); bytes > 0) {
    links_[link]->send(bytes);
    sent_bytes_ += bytes;
    loads_[link].sent_bytes += bytes;
  }
  windows_[link] = {};
  outgoing_[link] = {};
}

template <std::size_t ItemBytes>
std::size_t Porter::sort_onto(Porter& next, std::span<const std::byte> records,
                              std::span<const detail::Turn> turns) const {
  // In locals, because the compiler must assume that every byte written could change a member.
  const std::size_t item_bytes = ItemBytes != 0 ? ItemBytes : cargo_.item_bytes;
  const std::size_t in_bytes = cargo_.record_bytes;
  const detail::WriteFormat out_format = next.write_format();
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  detail::WriteWindow* const windows = next.windows();

  const std::byte* record = records.data();
  for (const std::byte* const end = record + records.size(); record != end; record += in_bytes) {
    const detail::Turn turn = turns[detail::read_tag(record, item_bytes, tag_mask)];
    detail::WriteWindow& window = windows[turn.link];
    if (window.next == window.end && !next.renew_window(turn.link)) [[unlikely]] {
      break;
    }
    detail::write_record(window, record, item_bytes, turn.tag, out_format);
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
    const std::size_t moved = records.empty() ? 0 : sort(records);
    if (moved == 0) break;
    links_[link]->release(moved);
    passed_on_ += moved / cargo_.record_bytes;
    if (moved < records.size()) break;
  }
  return passed_on_ != passed_on_before;
}

}  // namespace relay
