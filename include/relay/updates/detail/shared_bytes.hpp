// Bytes that never change, and that stay as long as anyone holds their owner.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "relay/updates/detail/encoding.hpp"

namespace relay::detail {

struct SharedBytes {
  std::shared_ptr<const void> owner;
  std::string_view bytes;
};

inline Bytes joined(std::span<const SharedBytes> pieces, const Allocate& allocate) {
  std::size_t bytes = 0;
  for (const SharedBytes& piece : pieces) bytes += piece.bytes.size();
  Bytes whole = allocate(bytes);
  for (const SharedBytes& piece : pieces) whole.append(piece.bytes);
  return whole;
}

}  // namespace relay::detail
