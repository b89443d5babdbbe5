#include "relay/updates/detail/arrival_queue.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "updates/merged_updates.hpp"

namespace relay::detail {

ArrivalQueue::ArrivalQueue(std::optional<std::size_t> cap_bytes)
    : cap_bytes_(cap_bytes),
      spool_(cap_bytes ? Spool::small_block_bytes : Spool::usual_block_bytes) {}
ArrivalQueue::~ArrivalQueue() = default;

void ArrivalQueue::start_merging() {
  if (!merged_) merged_ = std::make_unique<MergedUpdates>(merge_rule_.value());
}

std::size_t ArrivalQueue::merged_bytes() const {
  return merged_ ? merged_->memory_bytes() : 0;
}

bool ArrivalQueue::push(Entry entry, std::size_t most_memory_bytes) {
  bytes_.in += entry.item.size();
  most_memory_bytes = std::min(most_memory_bytes, cap_bytes_.value_or(SIZE_MAX));
  if (!merged_) return spool_.push(entry.target, entry.item, most_memory_bytes);
  const std::size_t item_bytes = merge_rule_.value().item_bytes;
  for (std::size_t at = 0; at < entry.item.size(); at += item_bytes) {
    const bool is_new = merged_->add(entry.item.subspan(at, item_bytes));
    if (!is_new) bytes_.out += item_bytes;
  }
  return true;
}

std::optional<Error> ArrivalQueue::pop(const std::function<void(Entry)>& handle) {
  if (spool_.empty()) {
    pop_merged(handle);
    return std::nullopt;
  }
  Entry entry{};
  try {
    entry = spool_.front();
  } catch (const Error& error) {
    return error;
  }
  handle(entry);
  bytes_.out += entry.item.size();
  spool_.pop();
  return std::nullopt;
}

void ArrivalQueue::pop_merged(const std::function<void(Entry)>& handle) {
  constexpr std::size_t items_in_an_entry = 512;
  std::vector<std::byte> items(items_in_an_entry * merge_rule_.value().item_bytes +
                               window_slack_bytes);
  std::size_t filled = 0;
  const auto hand_on = [&] {
    if (filled > 0) handle({0, std::span{items}.first(filled)});
    bytes_.out += std::exchange(filled, 0);
  };
  std::exchange(merged_, nullptr)->for_each([&](std::span<const std::byte> item) {
    std::ranges::copy(item, &items[filled]);
    filled += item.size();
    if (filled + window_slack_bytes == items.size()) hand_on();
  });
  hand_on();
}

void ArrivalQueue::clear() {
  spool_.clear();
  merged_.reset();
}

}  // namespace relay::detail
