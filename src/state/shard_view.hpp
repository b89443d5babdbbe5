// A shard that may lie in several places, read piece by piece.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

class ShardView {
 public:
  explicit ShardView(std::vector<std::string_view> segments);

  std::size_t size() const { return size_; }
  /// It is valid until the next call, and empty past the end.
  std::string_view next_piece();
  /// Of the pieces so far. That of all is a stripe's checksum of its member.
  std::uint64_t checksum() const { return checksum_; }

 private:
  std::string_view take(std::size_t most_bytes);

  /// What is left of them, the last first.
  std::vector<std::string_view> segments_;
  std::size_t size_ = 0;
  std::uint64_t checksum_ = 0;
  detail::Bytes joined_;
};

std::uint64_t checksum_by_pieces(std::string_view shard);

}  // namespace relay::state
