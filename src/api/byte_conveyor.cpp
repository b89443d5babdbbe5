#include "relay/byte_conveyor.hpp"

#include "os/text.hpp"

namespace relay {

std::size_t ByteConveyor::push_many(Rank target, std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  return push_each(items.data(), count, item_bytes_, [=](std::size_t) { return target; });
}

std::size_t ByteConveyor::push_many(std::span<const Rank> targets,
                                    std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  if (targets.size() != count) throw MisuseError("push_many: give one target for each item");
  return push_each(items.data(), count, item_bytes_,
                   [=](std::size_t index) { return targets[index]; });
}

std::size_t ByteConveyor::pull_many(std::span<std::byte> items, std::span<Rank> senders) {
  if (item_bytes_ == 0) reject_size(items.size());
  const std::size_t room = items.size() / item_bytes_;
  if (!senders.empty() && senders.size() < room) {
    throw MisuseError("pull_many: give room for as many senders as items, or for none");
  }
  return pull_each(items.data(), room, item_bytes_, senders);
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
