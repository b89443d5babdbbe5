// A container whose unsigned integers hold the bits of any dtype that fits.
#pragma once

#include <string>
#include <string_view>

#include "container_handle.hpp"
#include "relay/updates/detail/stored_type.hpp"
#include "relay/updates/updates.hpp"

namespace relay::python {

/// A commit records the dtype and the operation, and so opens for no other.
template <typename Container>
class OfDtype : public Container {
 public:
  OfDtype(Updates& updates, const StoredNames& names, const auto&... arguments)
      : Container(updates, arguments...) {
    auto& stored_type = this->kept_part().stored_type;
    stored_type = [of_bits = stored_type, names] {
      constexpr std::string_view unsigned_name = "uint";
      detail::StoredType type = of_bits();
      if (type.operation.empty()) type.operation = names.operation;
      if (!names.description.empty()) {
        return detail::StoredType{.description = names.description, .operation = names.operation};
      }
      if (names.kind == 'u') return type;
      // The values come last. No older format has such a container.
      type.description.replace(type.description.rfind(unsigned_name), unsigned_name.size(),
                               names.kind == 'f' ? "float" : "int");
      type.old = detail::StoredType{}.old;
      return type;
    };
  }
};

}  // namespace relay::python
