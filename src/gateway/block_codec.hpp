// Turns a block of records into what crosses the network, and back: without tags, packed, and
// with a narrow block's constant at its end. Both work in the block's own memory.
#pragma once

#include <optional>
#include <span>

#include "gateway/block_pool.hpp"

namespace relay {

class BlockEncoder {
 public:
  struct Choices {
    bool sorts = false;
    bool may_pack = false;
    /// For small blocks, where trying to pack each would cost random items a nanosecond.
    bool tries_seldom = false;
  };

  void encode(Block& block, const Cargo& cargo, const Choices& choices);

 private:
  bool should_try_packing(const Choices& choices) const;

  /// In a row.
  std::uint64_t unpacked_blocks_ = 0;
};

/// Reads one block at a time.
class BlockDecoder {
 public:
  /// Says where so many bytes are to arrive in a block whose form and flags are set.
  static std::span<std::byte> room_for(const Block& block, std::size_t bytes);
  /// Moves a narrow block's constant from its payload to its form. False if nothing else is there.
  static bool take_constant(Block& block);

  /// The block's next records, or nothing if it is malformed.
  std::span<const std::byte> decode(const Block& block, const Cargo& cargo,
                                    std::size_t block_bytes);
  /// Once those have been read: whether the block is used up. The next call then begins another.
  bool finish();

 private:
  std::optional<Unpacker> unpacker_;
};

}  // namespace relay
