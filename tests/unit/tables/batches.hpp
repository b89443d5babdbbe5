// What the tests of tables share: arrivals without a conveyor, and a log that starts early.
#pragma once

#include <cstddef>
#include <span>

#include "relay/arrivals.hpp"
#include "relay/updates/detail/bulk_apply.hpp"

namespace relay::detail {

/// Stands for Arrivals.
template <typename Key, typename Argument>
struct Batch {
  struct Update {
    Key local_key;
    Argument argument;
  };

  std::size_t size() const { return updates.size(); }
  Arrival<Update> operator[](std::size_t index) const { return {updates[index], 0}; }

  std::span<const Update> updates;
};

/// Its updates wait from the first on, and in a small table too, which keeps tests short.
template <typename Bulk>
struct Eager : Bulk {
  using Bulk::Bulk;
  static std::size_t least_arrivals(const auto& /*table*/) { return 0; }
};

}  // namespace relay::detail
