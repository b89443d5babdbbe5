// A conveyor whose item size is chosen at each begin(). Otherwise it is like Conveyor<T>.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "relay/conveyor.hpp"

namespace relay {

class ByteConveyor : public ConveyorBase {
 public:
  static constexpr std::size_t default_max_item_bytes = 8192;

  explicit ByteConveyor(const Job& job, const ConveyorOptions& options = {},
                        std::size_t max_item_bytes = default_max_item_bytes)
      : ConveyorBase(job, max_item_bytes, options) {}

  /// From 1 to max_item_bytes, and the same in every process.
  void begin(std::size_t item_bytes, Ending ending = Ending::when_closed) {
    begin_epoch(item_bytes, ending);
    item_bytes_ = item_bytes;
  }

  std::size_t item_bytes() const { return item_bytes_; }

  [[nodiscard]] bool push(Rank target, std::span<const std::byte> item) {
    if (item.size() != item_bytes_) [[unlikely]] {
      reject_size(item.size());
    }
    if (push_quickly(target, item.data(), item.size())) [[likely]] {
      return true;
    }
    const Entry entry = enter();
    return entry && push_item(target, item.data(), item.size());
  }

  /// The bytes are unaligned, and valid until the next pull() or advance().
  [[nodiscard]] std::optional<Arrival<std::span<const std::byte>>> pull() {
    std::optional<Arrival<std::span<const std::byte>>> arrival;
    pull_guarded([&](const std::byte* record) {
      arrival = {{record, item_bytes_}, sender_of(record, item_bytes_)};
    });
    return arrival;
  }

  [[nodiscard]] Arrivals<std::span<const std::byte>> pull_batch(std::size_t max_items = SIZE_MAX) {
    return Arrivals<std::span<const std::byte>>{pull_records(item_bytes_, max_items)};
  }

  [[nodiscard]] Arrivals<std::span<const std::byte>> peek_batch() {
    return Arrivals<std::span<const std::byte>>{peek_records(item_bytes_)};
  }

  /// Pushes items that lie end to end until one is refused, and returns how many were accepted.
  [[nodiscard]] std::size_t push_many(Rank target, std::span<const std::byte> items);
  [[nodiscard]] std::size_t push_many(std::span<const Rank> targets,
                                      std::span<const std::byte> items);

  /// Copies whole items to the front of `items`, and their senders to `senders` unless that is
  /// empty, and returns how many.
  [[nodiscard]] std::size_t pull_many(std::span<std::byte> items, std::span<Rank> senders = {});

 private:
  std::size_t count_items(std::size_t bytes) const;
  [[noreturn]] void reject_size(std::size_t bytes) const;

  std::size_t item_bytes_ = 0;
};

}  // namespace relay
