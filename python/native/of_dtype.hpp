// A container whose unsigned integers hold the bits of any dtype of their width.
#pragma once

#include <string>
#include <string_view>

#include "relay/updates/detail/stored_type.hpp"
#include "relay/updates/updates.hpp"

namespace relay::python {

/// A commit records the dtype and the operation, and so opens for no other.
template <typename Container>
class OfDtype : public Container {
 public:
  /// `kind` is NumPy's letter: i, u or f. `operation` names one that is chosen at run time.
  OfDtype(Updates& updates, char kind, const std::string& operation, const auto&... arguments)
      : Container(updates, arguments...) {
    auto& stored_type = this->kept_part().stored_type;
    stored_type = [of_bits = stored_type, kind, operation] {
      constexpr std::string_view unsigned_name = "uint";
      detail::StoredType type = of_bits();
      if (type.operation.empty()) type.operation = operation;
      if (kind == 'u') return type;
      // The values come last. No older format has such a container.
      type.description.replace(type.description.rfind(unsigned_name), unsigned_name.size(),
                               kind == 'f' ? "float" : "int");
      type.old = detail::StoredType{}.old;
      return type;
    };
  }
};

}  // namespace relay::python
