// Which job to run, and the step from that choice to the types that a timed loop is compiled for.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "workload/patterns.hpp"
#include "workload/stream.hpp"
#include "workload/works.hpp"

namespace bench {

struct Workload {
  std::uint64_t items = 1'000'000;  ///< For each sender and epoch.
  std::uint64_t epochs = 1;
  PatternKind pattern = PatternKind::uniform;
  WorkKind work = WorkKind::table;
  std::size_t item_bytes = 16;
  std::optional<std::uint64_t> seed;
};

// In the order of the enumerators.
inline const std::vector<std::string> pattern_names{"uniform", "hot", "zipf", "hot-keys"};
inline const std::vector<std::string> work_names{"table", "count", "append"};

inline std::string_view name_of(PatternKind pattern) {
  return pattern_names[static_cast<std::size_t>(pattern)];
}

inline std::string_view name_of(WorkKind work) {
  return work_names[static_cast<std::size_t>(work)];
}

/// Returns visitor.operator()<Item, Work>() for the workload's item size and work.
auto visit_item_and_work(const Workload& workload, auto visitor) {
  if (workload.work == WorkKind::count) return visitor.template operator()<Update<16>, CountWork>();
  if (workload.work == WorkKind::append) {
    return visitor.template operator()<Update<16>, AppendWork>();
  }
  switch (workload.item_bytes) {
    case 8:
      return visitor.template operator()<Update<8>, TableWork>();
    case 32:
      return visitor.template operator()<Update<32>, TableWork>();
    case 128:
      return visitor.template operator()<Update<128>, TableWork>();
    default:
      return visitor.template operator()<Update<16>, TableWork>();
  }
}

}  // namespace bench
