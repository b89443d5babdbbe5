#include "relay/byte_conveyor.hpp"

#include <algorithm>
#include <cstring>

#include "os/text.hpp"

namespace relay {

std::size_t ByteConveyor::push_many(Rank target, std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  std::size_t accepted = 0;
  while (accepted < count && push_item(target, &items[accepted * item_bytes_], item_bytes_)) {
    ++accepted;
  }
  return accepted;
}

std::size_t ByteConveyor::push_many(std::span<const Rank> targets,
                                    std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  if (targets.size() != count) throw MisuseError("push_many: give one target for each item");
  std::size_t accepted = 0;
  while (accepted < count &&
         push_item(targets[accepted], &items[accepted * item_bytes_], item_bytes_)) {
    ++accepted;
  }
  return accepted;
}

std::size_t ByteConveyor::pull_many(std::span<std::byte> items, std::span<Rank> senders) {
  if (item_bytes_ == 0) reject_size(items.size());
  const std::size_t room = items.size() / item_bytes_;
  if (!senders.empty() && senders.size() < room) {
    throw MisuseError("pull_many: give room for as many senders as items, or for none");
  }
  std::size_t count = 0;
  for (; count < room; ++count) {
    const std::byte* const record = pull_record();
    if (record == nullptr) break;
    std::memcpy(&items[count * item_bytes_], record, item_bytes_);
    if (!senders.empty()) senders[count] = sender_of(record, item_bytes_);
  }
  return count;
}

std::size_t ByteConveyor::count_items(std::size_t bytes) const {
  if (item_bytes_ == 0 || bytes % item_bytes_ != 0) reject_size(bytes);
  return bytes / item_bytes_;
}

void ByteConveyor::reject_size(std::size_t bytes) const {
  if (item_bytes_ == 0) throw MisuseError("no epoch has begun. Call begin() first");
  throw MisuseError(
      concat("push: given ", bytes, " bytes, but this epoch's items have ", item_bytes_));
}

}  // namespace relay
