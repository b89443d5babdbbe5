// Bytes that never change, and that stay as long as anyone holds their owner.
#pragma once

#include <memory>
#include <string_view>

namespace relay::detail {

struct SharedBytes {
  std::shared_ptr<const void> owner;
  std::string_view bytes;
};

}  // namespace relay::detail
