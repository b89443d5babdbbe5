// The buffer sizes that a conveyor may have, from the smallest to the largest, along one number:
// the unit of tuning.hpp.
#pragma once

#include <cstddef>
#include <optional>

#include "plan/demand.hpp"
#include "relay/base/options.hpp"

namespace relay {

class BufferScale {
 public:
  /// Non-zero `overrides` hold at every unit, raised only as far as the largest item needs.
  BufferScale(std::size_t bound_bytes, std::size_t max_item_bytes, const BufferSizes& overrides,
              std::size_t least_socket_bytes);

  BufferSizes at(std::size_t unit_bytes) const;
  BufferSizes smallest() const { return at(0); }
  /// The largest unit at which every process stays within the bound, if any does.
  std::optional<std::size_t> largest_unit_for(const PeakDemand& demand) const;

 private:
  std::size_t bound_bytes_;
  std::size_t record_bytes_;
  BufferSizes overrides_;
  std::size_t min_socket_bytes_;
  std::size_t max_ring_bytes_;
  std::size_t max_socket_bytes_;
};

}  // namespace relay
