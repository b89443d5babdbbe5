// A container whose unsigned integers hold the bits of any dtype of their width.
#pragma once

#include <string_view>

#include "relay/updates/detail/stored_type.hpp"
#include "relay/updates/updates.hpp"

namespace relay::python {

/// A commit records the dtype, and so opens for no other.
template <typename Container>
class OfDtype : public Container {
 public:
  /// `kind` is NumPy's letter: i, u or f.
  OfDtype(Updates& updates, char kind, const auto&... arguments)
      : Container(updates, arguments...) {
    if (kind == 'u') return;
    auto& stored_type = this->kept_part().stored_type;
    stored_type = [of_bits = stored_type, kind] {
      constexpr std::string_view unsigned_name = "uint";
      detail::StoredType type = of_bits();
      // The values come last. No older format has such a container.
      type.description.replace(type.description.rfind(unsigned_name), unsigned_name.size(),
                               kind == 'f' ? "float" : "int");
      type.old = {};
      return type;
    };
  }
};

}  // namespace relay::python
