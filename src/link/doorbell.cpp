#include "link/doorbell.hpp"

#include "link/footprint.hpp"

namespace relay {

Doorbell::Doorbell()
    : memory_(os::make_shared_memory(page_bytes)),
      mapping_(os::Mapping::shared(memory_, page_bytes)) {}

Doorbell::Doorbell(const os::Descriptor& memory, os::Descriptor bell)
    : mapping_(os::Mapping::shared(memory, page_bytes)), bell_(std::move(bell)) {}

}  // namespace relay
