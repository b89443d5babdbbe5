#include "relay/byte_conveyor.hpp"

#include <type_traits>

#include "os/text.hpp"

namespace relay {
namespace {

/// Calls loop(item_bytes), with the usual sizes as constants, so that a copy takes no call.
std::size_t with_size_known(std::size_t item_bytes, auto loop) {
  switch (item_bytes) {
    case 8:
      return loop(std::integral_constant<std::size_t, 8>{});
    case 16:
      return loop(std::integral_constant<std::size_t, 16>{});
    default:
      return loop(item_bytes);
  }
}

}  // namespace

std::size_t ByteConveyor::push_many(Rank target, std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  return with_size_known(item_bytes_, [&](auto item_bytes) {
    return push_each(items.data(), item_bytes, count, target);
  });
}

std::size_t ByteConveyor::push_many(std::span<const Rank> targets,
                                    std::span<const std::byte> items) {
  const std::size_t count = count_items(items.size());
  if (targets.size() != count) throw MisuseError("push_many: give one target for each item");
  return with_size_known(
      item_bytes_, [&](auto item_bytes) { return push_each(items.data(), item_bytes, targets); });
}

std::size_t ByteConveyor::pull_many(std::span<std::byte> items, std::span<Rank> senders) {
  if (item_bytes_ == 0) reject_size(items.size());
  const std::size_t room = items.size() / item_bytes_;
  if (!senders.empty() && senders.size() < room) {
    throw MisuseError("pull_many: give room for as many senders as items, or for none");
  }
  return with_size_known(item_bytes_, [&](auto item_bytes) {
    return pull_each(items.data(), room, item_bytes, senders);
  });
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
