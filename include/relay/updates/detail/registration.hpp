// Processes match their containers by the order in which they make them, and check the types and
// the label. Two that had the same of both could trade places unnoticed, so a second is refused.
#pragma once

#include <cstdint>
#include <string>
#include <typeinfo>
#include <utility>

#include "relay/updates/options.hpp"
#include "relay/updates/updates.hpp"

namespace relay::detail {

/// Holds a container's types and label in its Updates, for as long as the container lives.
class Registration {
 public:
  /// Throws MisuseError if another has them. Make it before the chute, so that nothing is begun.
  Registration(Updates& updates, const std::type_info& type, const UpdateOptions& options);
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;
  ~Registration();

 private:
  Updates& updates_;
  std::pair<std::string, std::uint64_t> type_and_label_;
};

/// For messages.
std::string demangled(const std::string& name);

inline constexpr const char* advice_on_labels =
    "Give each a label of its own: the option {.conveyor = {.label = 1}} in C++, or "
    "label=\"name\" in Python";

}  // namespace relay::detail
