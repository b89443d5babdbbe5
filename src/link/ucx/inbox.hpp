// The receiving half of a stream that comes in messages, and the credit that keeps it from
// overflowing. A sender may be at most the inbox's size ahead of what it has heard was read. So
// whatever arrives has a place waiting for it, and UCX never holds a message back. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace relay::ucx {

class Inbox {
 public:
  explicit Inbox(std::size_t bytes) : ring_(bytes) {}

  /// Returns false, and takes nothing, unless these are the stream's next bytes and have credit.
  bool put(std::uint64_t offset, std::span<const std::byte> bytes);
  std::size_t unread_bytes() const { return arrived_ - read_; }
  bool is_empty() const { return read_ == arrived_; }
  /// Returns how much of the room it filled.
  std::size_t read(std::span<std::byte> room);

  /// Whether enough has been read to be worth a message of its own. A sender without credit is
  /// always owed some once the inbox is empty.
  bool owes_credit() const { return read_ - announced_ > ring_.size() / 4; }
  /// How many bytes have ever been read, for the sender to hear.
  std::uint64_t announce() { return announced_ = read_; }

 private:
  std::vector<std::byte> ring_;
  // Places in the stream, from the earliest.
  std::uint64_t announced_ = 0;
  std::uint64_t read_ = 0;
  std::uint64_t arrived_ = 0;
};

}  // namespace relay::ucx
