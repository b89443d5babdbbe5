#include "updates/label_of_sets.hpp"

#include "relay/updates/detail/label.hpp"

namespace relay::detail {
namespace {

constexpr std::uint64_t mark = 0x5e75'0000'0000'0000;

}  // namespace

UpdateOptions with_label_of_sets(UpdateOptions options) {
  options.conveyor.label ^= mark;
  return options;
}

bool is_label_of_sets(std::uint64_t recorded, const std::string& name) {
  if (name.empty()) return (recorded ^ mark) <= UINT32_MAX;
  // The label was hashed with the name, so each must be tried.
  constexpr std::uint64_t labels_tried = 1 << 20;
  UpdateOptions options{.name = name};
  for (std::uint64_t label = 0; label < labels_tried; ++label) {
    for (const bool is_of_sets : {false, true}) {
      options.conveyor.label = is_of_sets ? label ^ mark : label;
      if (own_label(options) == recorded) return is_of_sets;
    }
  }
  return false;
}

}  // namespace relay::detail
