#include "relay/updates/detail/label.hpp"

#include <span>

#include "channel/checksum.hpp"

namespace relay::detail {

std::uint64_t own_label(const UpdateOptions& options) {
  if (options.name.empty()) return options.conveyor.label;
  return checksum(std::as_bytes(std::span{options.name}), /*seed=*/options.conveyor.label);
}

}  // namespace relay::detail
